package delegation

// A clone looks like its original after a reboot. So if a replica is silent, the history that a new one replaces may still run.
// The new one can then register only as a successor, like a new log. spec/succession.pml is the model.
//
// Invariant: the replaced history has no namespace left, and no lease's expiry rests on the successor's word about it.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (s *State) isSuccession(registration *peerpb.LogRegistration) bool {
	return s.Version >= directory.SuccessionVersion && s.isNewHistory(registration) && registration.MayHaveClone
}

func (s *State) checkSuccession(group *meridianv1.Group, registration *peerpb.LogRegistration) *Rejection {
	switch {
	case s.Restoring:
		return s.rejectDuringRecovery() // The replaced history may have a table that the log does not know of.
	case registration.MembersIndex != group.Members.GetIndex():
		return rejectPrecondition("the members of group %q have changed", group.Name)
	case slices.ContainsFunc(policies, func(policy meridianv1.Policy) bool { return s.isLeaseUsed(LeaseID{group.Name, policy}) }): // Guard SUCCESSION_UNUSED.
		return rejectPrecondition("the replaced history of group %q may still serve its namespaces", group.Name)
	default:
		return s.checkGroupRemoval(group.Name)
	}
}

// WouldSuccessionBlockTakeover reports whether another group could not renew under the terms that registration causes.
// Its takeover would then need the replaced acceptors, for which neither a returning replica nor `attest stopped` stands.
// A lease without namespaces needs no takeover. The groups that share a region's machines would otherwise block each other.
func (c *Coordinator) WouldSuccessionBlockTakeover(state *State, registration *peerpb.LogRegistration, now clock.Instant) bool {
	return state.isSuccession(registration) && slices.ContainsFunc(state.Directory.Groups, func(group *meridianv1.Group) bool {
		return group.Name != registration.Group && !group.Destroyed && slices.ContainsFunc(group.Leases, func(lease *meridianv1.Lease) bool {
			return lease.Terms != nil && state.isLeaseUsed(LeaseID{group.Name, lease.Policy}) && (lease.PreviousTerms != nil || !c.hasRenewalQuorum(group, lease, now))
		})
	})
}
