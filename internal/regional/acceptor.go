package regional

import (
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// acceptorHost runs the replica's lease acceptor on the group's applied directory.
type acceptorHost struct {
	*acceptor.Acceptor
	// globalLeader is the sender of the last announcement, which arrived at announcedAt.
	globalLeader    string
	announcedAt     clock.Instant
	reportChallenge uint64
	// coveredBarrier is the start of the history barrier at which the acceptor last promised every lease.
	coveredBarrier clock.Instant
}

func (r *Replica) startAcceptor() {
	id := quorum.AcceptorID{Node: r.environment.Node().Name, Group: r.group}
	getDrift := func() clock.Drift { return r.environment.Config().Timing.MaxClockDrift }
	r.acceptor.Acceptor = acceptor.New(r.environment, r.member, acceptor.NewPromises(id, getDrift, r.environment.Now()))
}

// refreshAcceptor precedes each use of the acceptor.
func (r *Replica) refreshAcceptor(now clock.Instant) {
	r.acceptor.SetDirectory(r.state.View(), now)
	r.coverEarlierHistory(now) // Guard HISTORY_PROMISE
	// Guard ACK_CURRENT_LOG: a new or rolled-back log may lack a revocation that
	// this acceptor has confirmed. The directory that registers it does not. Nor does
	// that of a history with an age, which the global group has confirmed since its start.
	// Guard FROZEN_UNRESPONSIVE: the global log may lack it too, until every group has reported to its recovery.
	isGlobalLogFrozen := len(directory.ListAwaitedGroups(r.state.View().Recovery)) > 0
	if r.isRegistered() && r.member.IsHistoryProven() || !isGlobalLogFrozen && r.getHistoryAge(now) > 0 {
		r.acceptor.RequestCatchUp()
	} else {
		r.acceptor.RequireCatchUp()
	}
}

// coverEarlierHistory keeps a new history from confirming an expiry until the promises of the registered one have ended.
// Other machines may run that history under the same names, and acknowledge leases until the barrier starts.
func (r *Replica) coverEarlierHistory(now clock.Instant) {
	if r.member.IsHistoryProven() && !r.isReplacingHistory() {
		return
	}
	if r.refreshHistoryBarrier(now); r.barrier.since == 0 || r.barrier.since != r.acceptor.coveredBarrier {
		r.acceptor.coveredBarrier = r.barrier.since
		r.acceptor.RestartPromises(now)
	}
}

func (r *Replica) tickAcceptor(now clock.Instant) {
	r.refreshAcceptor(now)
	host := &r.acceptor
	host.QueryPromises(r.leases.bootID, now)
	switch {
	case !host.IsReportDue(host.globalLeader, now):
	case r.member.HasLostMajority():
		// It can confirm nothing new, and a report would block the attestation that a rebuild needs.
	case r.state.Group().GetLogId() != r.state.LogID():
		// The terms name the replicas of another log, which may still run and renew leases.
	case r.leadership != nil && r.isRegistered(): // Guard RECORD_REGISTERED
		host.SendReport(host.globalLeader, &peerpb.AcceptorReport{
			Members: r.describeMembers(), RoundTrips: r.leases.roundTrips.listRoundTrips(), RecoveryBarrier: r.describeRecoveryBarrier(now),
			SupportsFastLease: r.supportsFastLease(), RenewedLeases: r.listRenewedLeases(),
		}, now)
	case host.IsNamed():
		host.SendReport(host.globalLeader, &peerpb.AcceptorReport{RecoveryBarrier: r.describeRecoveryBarrier(now)}, now)
	}
}

func (r *Replica) receiveAnnouncement(envelope *peerpb.Envelope) {
	if envelope.FromRole == meridianv1.Role_ROLE_VOTER {
		r.acceptor.globalLeader, r.acceptor.announcedAt = envelope.From, r.environment.Now()
		r.acceptor.reportChallenge = envelope.GetLeaderInfo().GetReportChallenge()
	} else if group := actor.GetSenderGroup(r.environment.Config(), envelope); group != "" {
		r.spread.recordClaim(group, envelope.From, r.environment.Now())
	}
}

// checkMemberRemoval rejects a removal that would leave an acceptor set unable to
// confirm an expiry, because a removed replica applies no more directories.
func (r *Replica) checkMemberRemoval(removedNode string) error {
	members := r.member.Membership().GetNodes()
	if slices.Contains(members, removedNode) && slices.Contains(r.member.ListVoters(), removedNode) && !r.mayChangeVoters(removedNode) {
		return fmt.Errorf("replica %q cannot be removed until the global group has recorded the log and the latest members of group %q", removedNode, r.group)
	}
	if err := r.checkRemainingVoters(removedNode); err != nil {
		return err
	}
	for id, lease := range directory.IterateLeases(r.state.View()) {
		canConfirm := func(id quorum.AcceptorID) bool {
			if id.Group == r.group {
				return slices.Contains(members, id.Node) // The directory may not have the last change yet.
			}
			return id.Group == "" || quorum.CanReplicaConfirm(lease, directory.FindGroup(r.state.View(), id.Group), id.Node)
		}
		canConfirmAfterRemoval := func(id quorum.AcceptorID) bool {
			return canConfirm(id) && id != quorum.AcceptorID{Node: removedNode, Group: r.group}
		}
		for _, set := range slices.Concat(quorum.ListSets(lease.Terms), quorum.ListSets(lease.PreviousTerms)) {
			if set.IntersectsEveryMajority(canConfirm) && !set.IntersectsEveryMajority(canConfirmAfterRemoval) {
				return fmt.Errorf("replica %q is still needed as an acceptor for the leases of group %q: "+
					"retry when the previous change of members has completed, which takes the global group at most about one delegation duration", removedNode, id.Group)
			}
		}
	}
	return nil
}
