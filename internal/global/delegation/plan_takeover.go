package delegation

import (
	"maps"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// outage makes the expiries of a group's leases count as one expiry.
type outage struct {
	lapseCount uint32
	// endsAt is the earliest instant at which a lease that was renewed after
	// the first expiry can have expired again.
	endsAt clock.Instant
}

func (p *planner) planTakeovers() {
	maps.DeleteFunc(p.outages, func(_ string, latest outage) bool { return p.now >= latest.endsAt })
	for _, group := range p.state.Directory.Groups {
		for _, lease := range group.Leases {
			p.planLease(group, lease)
		}
		if group.LapseCount > 0 && p.isStable(group) {
			p.addCommand(&Command_ResetLapseCount{group.Name})
		}
	}
}

func (p *planner) planLease(group *meridianv1.Group, lease *meridianv1.Lease) {
	id := LeaseID{group.Name, lease.Policy}
	newTarget := func() *LeaseEpoch { return &LeaseEpoch{Group: id.Group, Policy: id.Policy, Epoch: lease.Epoch} }
	switch {
	case lease.Revoked && p.hasProofOfExpiry(id, lease):
		p.addCommand(&Command_Expire{&ExpireCommand{Lease: newTarget(), Renewing: p.renewing, LapseCount: p.countExpiry(group)}})
	case p.state.mayReinstateLease(group, lease) && p.isRenewedDespiteRevocation(id, lease):
		p.addCommand(&Command_ReinstateLease{newTarget()})
	case !lease.Revoked && p.havePromisesExpired(group, lease) && p.census.isLeaseUsed(id):
		p.addCommand(&Command_Revoke{newTarget()})
	case lease.PreviousTerms != nil && (p.arePreviousPromisesCovered(id, lease) || p.havePreviousPromisesExpired(id, lease)):
		p.addCommand(&Command_RetireTerms{newTarget()})
	case p.state.mayReopenLease(lease) && p.needsNewEpoch(id, lease):
		p.addCommand(&Command_ReopenLease{newTarget()})
	case p.state.mayAdvanceTerms(lease) && p.isAdvanceDue(group, lease):
		p.addCommand(&Command_AdvanceTerms{newTarget()})
	}
}

// havePromisesExpired decides when to revoke. It needs the same acceptors as the proof of
// expiry, because a revoked lease cannot be renewed until that proof exists.
func (p *planner) havePromisesExpired(group *meridianv1.Group, lease *meridianv1.Lease) bool {
	if lease.Policy == policyPinned {
		return group.Destroyed
	}
	if p.isStarting(group, lease) {
		return false
	}
	// A fast lease is revoked during the allowance for drift, so that the acceptors confirm as soon as their promises expire.
	if lease.Policy == policyFast && p.hasLapsed(LeaseID{group.Name, lease.Policy}, lease) {
		return true
	}
	return quorum.IntersectsBothTerms(lease, func(sender quorum.AcceptorID) bool {
		return p.reports.isPromiseExpired(sender, LeaseID{group.Name, lease.Policy}, protocol.LeaseEpoch(lease.Epoch), p.now) || p.isAcceptorAttested(sender)
	})
}

// isRenewedDespiteRevocation decides when to reinstate: a renewal quorum has applied the revocation,
// and still acknowledges the lease. A revocation can commit long after its proposal.
func (p *planner) isRenewedDespiteRevocation(id LeaseID, lease *meridianv1.Lease) bool {
	return p.now <= quorum.GetQuorumInstant(lease.Terms, func(sender quorum.AcceptorID) clock.Instant {
		if !p.reports.findPromise(sender, id, protocol.LeaseEpoch(lease.Epoch)).GetRevoked() {
			return 0
		}
		return p.reports.getRenewingUntil(sender, id)
	})
}

// hasProofOfExpiry reports whether no grant under the revoked lease is valid or
// can become valid.
func (p *planner) hasProofOfExpiry(id LeaseID, lease *meridianv1.Lease) bool {
	// Guard CONFIRM_BY_VOTER: replicas and attestations cover renewals, but not
	// transfers. The confirmation of any one voter covers every transfer.
	if !slices.ContainsFunc(p.state.Directory.Voters, func(voter *meridianv1.Voter) bool {
		return p.reports.hasConfirmed(getAcceptorID(voter), id, protocol.LeaseEpoch(lease.Epoch))
	}) {
		return false
	}
	if lease.Policy == policyPinned {
		return p.isAttestationEffective(p.destroyedGroups, id.Group)
	}
	return quorum.IntersectsBothTerms(lease, func(sender quorum.AcceptorID) bool {
		return p.reports.hasConfirmed(sender, id, protocol.LeaseEpoch(lease.Epoch)) || p.isAcceptorAttested(sender)
	})
}

// arePreviousPromisesCovered reports whether promises under the current terms outlast every deadline from the previous
// ones. The owner counted those deadlines from before it applied the current epoch, and it has renewed since.
func (p *planner) arePreviousPromisesCovered(id LeaseID, lease *meridianv1.Lease) bool {
	return p.reports.renewedEpochs[id] == lease.Epoch && // Guard RETIRE_RENEWED.
		lease.Terms.GetDurationMs() >= lease.PreviousTerms.DurationMs // Guard RETIRE_DURATION.
}

// needsNewEpoch reports whether a voter has asked to exclude its predecessor from lease.
func (p *planner) needsNewEpoch(id LeaseID, lease *meridianv1.Lease) bool {
	return slices.ContainsFunc(p.state.Directory.Voters, func(voter *meridianv1.Voter) bool {
		return p.reports.findPromise(getAcceptorID(voter), id, protocol.LeaseEpoch(lease.Epoch)).GetNeedsNewEpoch()
	})
}

// havePreviousPromisesExpired reports whether every renewal quorum of the previous
// terms contains an acceptor that has left the previous epoch and outlasted its
// promises to it. Guard RETIRE_EXPIRED.
func (p *planner) havePreviousPromisesExpired(id LeaseID, lease *meridianv1.Lease) bool {
	return quorum.IntersectsEveryQuorum(lease.PreviousTerms, func(sender quorum.AcceptorID) bool { return p.hasLeftPreviousTerms(sender, id, lease) })
}

func (p *planner) hasLeftPreviousTerms(sender quorum.AcceptorID, id LeaseID, lease *meridianv1.Lease) bool {
	return p.reports.findPromise(sender, id, protocol.LeaseEpoch(lease.Epoch)).GetPreviousExpired() || p.isAcceptorAttested(sender)
}

func (p *planner) isAcceptorAttested(id quorum.AcceptorID) bool {
	if id.Group == "" {
		return p.isAttestationEffective(p.destroyedVoters, id.Node)
	}
	return p.isAttestationEffective(p.destroyedGroups, id.Group)
}

// isAttestationEffective reports whether everything that the voter or group
// called name granted before its destruction has expired.
func (p *planner) isAttestationEffective(destroyed conditionTimer[string], name string) bool {
	return destroyed.hasHeld(name, p.state.getLongestWait(p.timing.MaxClockDrift), p.now)
}

func (p *planner) countExpiry(group *meridianv1.Group) uint32 {
	if _, found := p.outages[group.Name]; !found {
		wait := p.timing.MaxClockDrift.AddMargin(clock.FromMilliseconds(p.state.Directory.DurationMs))
		p.outages[group.Name] = outage{lapseCount: group.LapseCount + 1, endsAt: p.now.Add(wait)}
	}
	return p.outages[group.Name].lapseCount
}
