package regional

// This file is the owner's side of delegation. The leader renews each of the
// group's leases at the acceptors, and counts every acknowledgement from when it
// sent the request. Followers copy the leader's deadlines, a new leader copies theirs,
// and clients get shares of them. Each counts its share from when it asked for it.
//
// Only the acceptors allow for drift: they promise a renewal of length L for as long as the slowest clock
// needs to count L. A share that passes through any number of clocks is counted no slower than that, so
//
//	client, follower and leader <= promises of a renewal quorum < takeover

import (
	"math"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// A new leader or lease epoch may find acceptors that have not caught up yet. For
// leaseRetryPeriod, a request without a quorum is repeated after leaseRetryInterval.
const (
	leaseRetryInterval = 200 * time.Millisecond
	leaseRetryPeriod   = 2 * time.Second
)

// renewalAnswerTimeout is how long a leader requests promises without an answer from a quorum.
// It is the most by which a region that can send but not receive delays its takeover.
const renewalAnswerTimeout = 2500 * time.Millisecond

// unansweredFastRenewalCount is that limit for a fast lease, in renewal intervals from the first unanswered request. Remote holders
// must outlast the delay. After a stall, the promises to those requests cover the additional round trip of a dry run.
const unansweredFastRenewalCount = 2.5

// directoryQueryInterval is the least time between queries to acceptors that have a newer directory.
const directoryQueryInterval = time.Second

// leaseTracker holds the group's delegation deadlines on this replica's clock.
type leaseTracker struct {
	bootID             uint64
	requestedAt        clock.Instant
	directoryQueriedAt clock.Instant
	// upgradedAt is when this process first knew that no replica of release 0.6.0 can lead, or 0.
	upgradedAt clock.Instant
	byPolicy   [lockstate.PolicyCount]leaseState
	roundTrips roundTripTable
	// hasNamespaces is by policy, and computed from inspectedView.
	hasNamespaces [lockstate.PolicyCount]bool
	inspectedView *meridianv1.Directory
}

type leaseState struct {
	deadline clock.Instant
	// quorumAt is the latest send time that a renewal quorum has answered, and answeredAt is when that answer arrived.
	// A follower estimates answeredAt from its copy of the deadline.
	quorumAt, answeredAt clock.Instant
	// dryRunsFrom is 0 unless this leader has requested a fast lease since answeredAt.
	dryRunsFrom clock.Instant
	// retryUntil ends the retry period. A quorum of promises clears it.
	retryUntil clock.Instant
	// promises and answers are for one epoch only: a quorum must come from one set of terms.
	globalLogID uint64
	epoch       protocol.LeaseEpoch
	promises    map[quorum.AcceptorID]acknowledgement
	answers     map[quorum.AcceptorID]clock.Instant
	// renewedAt is the latest send time that a renewal quorum has promised in that epoch.
	renewedAt clock.Instant
}

func (l *leaseTracker) startLeading(now clock.Instant) {
	l.requestedAt = 0
	for i := range l.byPolicy {
		l.byPolicy[i].retryUntil, l.byPolicy[i].dryRunsFrom = now.Add(leaseRetryPeriod), 0
	}
}

// getLeaseState returns the state of the applied epoch of lease. A deadline carries
// over only a change of terms, whose previous acceptors are still part of the proof
// of expiry. A group that was removed and added again may have other acceptors.
func (r *Replica) getLeaseState(lease *meridianv1.Lease) *leaseState {
	state, globalLogID, epoch := &r.leases.byPolicy[lease.Policy], r.state.View().LogId, protocol.LeaseEpoch(lease.Epoch)
	if state.epoch != epoch || state.globalLogID != globalLogID {
		if state.epoch+1 != epoch || lease.PreviousTerms == nil || state.globalLogID != globalLogID {
			state.deadline = 0
		}
		state.globalLogID, state.epoch, state.renewedAt = globalLogID, epoch, 0
		state.promises, state.answers = map[quorum.AcceptorID]acknowledgement{}, map[quorum.AcceptorID]clock.Instant{}
		state.retryUntil, r.leases.requestedAt = r.environment.Now().Add(leaseRetryPeriod), 0
	}
	return state
}

// getLeaseRemainder returns how long the group may serve namespaces of policy. A revocation
// does not shorten a renewable lease, because its expiry needs the end of the promises.
func (r *Replica) getLeaseRemainder(policy meridianv1.Policy, now clock.Instant) time.Duration {
	lease := directory.FindLease(r.state.Group(), policy)
	switch {
	case lease == nil || !r.isRegistered() || !r.hasRecordedVoters || lease.Revoked && lease.Terms == nil || r.state.Group().Destroyed:
		return 0
	case r.leadership == nil && r.member.HasLostMajority(): // It cannot learn that its group was attested as destroyed.
		return 0
	case policy == meridianv1.Policy_POLICY_PINNED:
		// A pinned lease never expires, but no client deadline may exceed the duration,
		// also for a session from before it was lowered.
		return directory.GetLeaseTiming(r.state.View(), policy).Duration
	default:
		return max(r.getLeaseState(lease).deadline.Sub(now), 0)
	}
}

// hasNamespaces reports whether the group owns or is receiving a namespace with policy.
func (r *Replica) hasNamespaces(policy meridianv1.Policy) bool {
	if view := r.state.View(); r.leases.inspectedView != view {
		r.leases.inspectedView, r.leases.hasNamespaces = view, [lockstate.PolicyCount]bool{}
		for _, namespace := range view.Namespaces {
			r.leases.hasNamespaces[namespace.Policy] = true
			r.leases.hasNamespaces[namespace.Move.GetPolicy()] = true
		}
	}
	return r.leases.hasNamespaces[policy]
}

func (r *Replica) tickLeases(now clock.Instant) {
	// A group that cannot commit grants nothing, so it must not prevent its takeover.
	if !r.isRegistered() || r.member.IsCommitDelayed() {
		return
	}
	interval, isRetrying := time.Duration(math.MaxInt64), false
	for _, lease := range r.state.Group().Leases {
		if lease.Terms == nil {
			continue
		}
		// The terms in force can be shorter than a duration that was raised since.
		timing, hasNamespaces := directory.GetLeaseTiming(r.state.View(), lease.Policy), r.hasNamespaces(lease.Policy)
		interval = min(interval, timing.GetRenewalInterval(hasNamespaces), timing.WithTerms(lease.Terms).GetRenewalInterval(hasNamespaces))
		if now < r.getLeaseState(lease).retryUntil {
			interval, isRetrying = min(interval, leaseRetryInterval), true
		}
	}
	if r.leases.requestedAt != 0 && now.Sub(r.leases.requestedAt) < interval {
		return
	}
	r.leases.requestedAt = now
	if r.leases.upgradedAt == 0 && r.supportsFastLease() {
		r.leases.upgradedAt = now
	}
	if r.leadership == nil {
		if leader := r.member.Leader(); leader != "" {
			r.requestDeadlines(leader)
		}
		return
	}
	if isRetrying {
		// A leader that has restarted has no deadlines, and may reach no renewal quorum.
		for _, node := range r.member.ListOtherNodes() {
			r.requestDeadlines(node)
		}
	}
	// A leader without a quorum must not keep the promises alive.
	r.member.ReadIndex(func(confirmed bool) {
		if confirmed && r.leadership != nil {
			r.renewLeases(now) // Guard RENEWAL_FROM_READ: the group may have applied the next epoch since.
		}
	})
}

// renewLeases sends only dry runs for a lease whose quorum has not answered recently.
// Otherwise a region that can send but not receive would block its takeover forever.
func (r *Replica) renewLeases(sentAt clock.Instant) {
	now := r.environment.Now()
	var renewed, dryRuns []*meridianv1.Lease
	for _, lease := range r.state.Group().GetLeases() {
		state := &r.leases.byPolicy[lease.Policy]
		if lease.Policy == meridianv1.Policy_POLICY_FAST && state.dryRunsFrom == 0 {
			interval := directory.GetLeaseTiming(r.state.View(), lease.Policy).GetRenewalInterval(true)
			state.dryRunsFrom = now.Add(time.Duration(unansweredFastRenewalCount * float64(interval)))
		}
		if state.needsDryRun(now) {
			dryRuns = append(dryRuns, lease)
		} else {
			renewed = append(renewed, lease)
		}
	}
	r.sendRenewal(renewed, sentAt, false)
	r.sendRenewal(dryRuns, sentAt, true)
}

func (s *leaseState) needsDryRun(now clock.Instant) bool {
	return s.answeredAt == 0 || now.Sub(s.answeredAt) > renewalAnswerTimeout || s.dryRunsFrom != 0 && now > s.dryRunsFrom
}

// sendRenewal sends one request for all of leases to each of their acceptors.
func (r *Replica) sendRenewal(leases []*meridianv1.Lease, sentAt clock.Instant, isDryRun bool) {
	request := r.newLeaseRequest(leases, sentAt)
	request.ForAcceptor, request.Probe = true, isDryRun
	isSent := map[quorum.AcceptorID]bool{}
	for _, lease := range leases {
		for _, id := range quorum.ListAcceptors(lease.Terms) {
			if !isSent[id] {
				isSent[id] = true
				r.environment.Send(&peerpb.Envelope{To: id.Node, ToRole: id.Role(), ToGroup: id.Group, Body: &peerpb.Envelope_LeaseRequest{LeaseRequest: request}})
			}
		}
	}
}

// requestDeadlines asks the group's replica on node for a copy of its deadlines.
func (r *Replica) requestDeadlines(node string) {
	request := r.newLeaseRequest(r.state.Group().Leases, r.environment.Now())
	r.environment.Send(&peerpb.Envelope{To: node, ToRole: meridianv1.Role_ROLE_REPLICA, Body: &peerpb.Envelope_LeaseRequest{LeaseRequest: request}})
}

func (r *Replica) newLeaseRequest(leases []*meridianv1.Lease, sentAt clock.Instant) *peerpb.LeaseRequest {
	request := &peerpb.LeaseRequest{Group: r.group, GlobalLogId: r.state.View().LogId, BootId: r.leases.bootID, SentAt: int64(sentAt)}
	for _, lease := range leases {
		if lease.Terms != nil {
			request.Leases = append(request.Leases, &peerpb.LeaseGrant{Policy: lease.Policy, Epoch: lease.Epoch})
		}
	}
	return request
}

func (r *Replica) receiveLeaseRequest(envelope *peerpb.Envelope, request *peerpb.LeaseRequest) {
	if request.ForAcceptor {
		r.refreshAcceptor(r.environment.Now())
		r.acceptor.AnswerLeaseRequest(envelope)
	} else {
		r.shareLeases(envelope.From, request)
	}
}

// findAppliedLease returns the renewable lease that grant names, if the group
// has applied exactly that epoch.
func (r *Replica) findAppliedLease(grant *peerpb.LeaseGrant) *meridianv1.Lease {
	if lease := directory.FindLease(r.state.Group(), grant.Policy); lease.GetTerms() != nil && lease.Epoch == grant.Epoch {
		return lease
	}
	return nil
}

// shareLeases gives another replica of the group copies of this one's deadlines,
// so that it can serve as soon as it is elected.
func (r *Replica) shareLeases(from string, request *peerpb.LeaseRequest) {
	if request.Group != r.group {
		return
	}
	reply, context := &peerpb.LeaseReply{BootId: request.BootId, SentAt: request.SentAt, GlobalLogId: r.state.View().LogId}, r.refreshContext()
	for _, grant := range request.Leases {
		if r.findAppliedLease(grant) != nil {
			reply.Leases = append(reply.Leases, &peerpb.LeaseGrant{
				Policy: grant.Policy, Epoch: grant.Epoch, DurationMs: context.LeaseMilliseconds[grant.Policy],
			})
		}
	}
	r.environment.Send(&peerpb.Envelope{To: from, ToRole: meridianv1.Role_ROLE_REPLICA, Body: &peerpb.Envelope_LeaseReply{LeaseReply: reply}})
}

func (r *Replica) receiveLeaseReply(envelope *peerpb.Envelope, reply *peerpb.LeaseReply) {
	sender, isKnown := acceptor.IdentifySender(r.environment.Config(), envelope)
	if !isKnown || reply.BootId != r.leases.bootID || reply.GlobalLogId != r.state.View().LogId {
		return
	}
	if reply.DirectoryIndex > max(r.directory.Current().GetIndex(), r.state.View().Index) {
		r.queryDirectory(sender)
	}
	sentAt := clock.Instant(reply.SentAt)
	if sender.Group != "" {
		r.leases.roundTrips.recordSample(r.environment.Config().FindNode(sender.Node).Region, r.environment.Now().Sub(sentAt))
	}
	now := r.environment.Now()
	for index, grant := range slices.Concat(reply.Leases, reply.RestrictedLeases, reply.ExtendedLeases) {
		lease := r.findAppliedLease(grant)
		if lease == nil {
			continue
		}
		state, duration := r.getLeaseState(lease), clock.FromMilliseconds(grant.DurationMs)
		answer := acknowledgement{DeadlineRange: quorum.DeadlineRange{Latest: sentAt.Add(duration)}, sentAt: sentAt, machineID: reply.MachineId}
		switch {
		case sender.Group == r.group && !reply.FromAcceptor:
			state.copyDeadline(lease.Terms, sentAt, duration)
			continue
		case index < len(reply.Leases):
		case index < len(reply.Leases)+len(reply.RestrictedLeases):
			answer.Earliest = now.Add(duration - clock.FromMilliseconds(grant.MaxRequestAgeMs))
		case !state.promises[sender].isExtendedBy(answer, now):
			continue
		}
		if state.recordAnswer(lease.Terms, sender, answer) {
			if state.needsDryRun(now) {
				r.leases.requestedAt = 0
			}
			state.answeredAt, state.dryRunsFrom = now, 0
		}
	}
}

// listRenewedLeases returns the epochs whose previous terms this group no longer needs. A leader of
// release 0.6.0 counted a renewal from after its read, so the renewal must follow the last such leader's.
func (r *Replica) listRenewedLeases() (renewed []*peerpb.LeaseGrant) {
	for _, lease := range r.state.Group().Leases {
		if lease.PreviousTerms != nil && r.leases.upgradedAt != 0 && r.getLeaseState(lease).renewedAt >= r.leases.upgradedAt {
			renewed = append(renewed, &peerpb.LeaseGrant{Policy: lease.Policy, Epoch: lease.Epoch})
		}
	}
	return renewed
}

// queryDirectory asks an acceptor for its newer directory. Without a reachable voter,
// this is how the regions on one side of a split come to agree on the lease epochs.
func (r *Replica) queryDirectory(id quorum.AcceptorID) {
	if now := r.environment.Now(); now.Sub(r.leases.directoryQueriedAt) >= directoryQueryInterval {
		r.leases.directoryQueriedAt = now
		r.directory.Query(id.Node, id.Role(), id.Group)
	}
}
