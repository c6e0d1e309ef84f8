package delegation

// While two regions are lost, the previous terms of their any-peer leases cannot be retired: the two may still
// renew each other. Those leases must nevertheless follow the other regions' changes of members.
//
// The current terms can stand for the previous ones once every set that differs has left those. Each remaining
// quorum is then one of the current terms, and a promise spans epochs. That is no retirement, because an earlier epoch may
// still be renewed, as by a voter's predecessor. So the lease keeps previous terms. spec/advance.pml is the model.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/protocol"
)

// termsAdvanceVersion is the first global format version with Command.advance_terms.
const termsAdvanceVersion = 6

func (s *State) mayAdvanceTerms(lease *meridianv1.Lease) bool {
	return s.Version >= termsAdvanceVersion && lease.PreviousTerms != nil && !lease.Revoked &&
		(!lease.PreviousTerms.EqualVT(lease.Terms) || !lease.Terms.EqualVT(computeTerms(s.Directory, lease.Policy)))
}

// isAdvanceDue leaves a lease that is being renewed to the retirement of its previous terms.
func (p *planner) isAdvanceDue(group *meridianv1.Group, lease *meridianv1.Lease) bool {
	id := LeaseID{group.Name, lease.Policy}
	// A rebuilt voter relies on a group's report between any two changes of epoch (acceptor/reopening.go).
	isReportedByGroup := slices.ContainsFunc(quorum.ListAcceptors(lease.Terms), func(sender quorum.AcceptorID) bool {
		return sender.Group != "" && p.reports.findPromise(sender, id, protocol.LeaseEpoch(lease.Epoch)) != nil
	})
	return p.HasCollectedReports(p.now) && !p.hasRenewalQuorum(group, lease, p.now) &&
		isReportedByGroup && // Guard ADVANCE_REPORTED.
		lease.Terms.DurationMs >= lease.PreviousTerms.DurationMs && // Guard ADVANCE_DURATION.
		quorum.CoversPreviousQuorums(lease, func(sender quorum.AcceptorID) bool { return p.hasLeftPreviousTerms(sender, id, lease) })
}

func (t *transition) advanceTerms(target *LeaseEpoch) *Rejection {
	group, lease, rejection := t.resolveLeaseEpoch(target)
	if rejection != nil {
		return rejection
	}
	if !t.mayAdvanceTerms(lease) {
		return rejectPrecondition("the terms of epoch %d of the lease of group %q cannot advance", lease.Epoch, group.Name)
	}
	lease.Epoch++
	lease.Terms, lease.PreviousTerms = computeTerms(t.Directory, lease.Policy), lease.Terms
	return nil
}
