package delegation

import (
	"cmp"
	"iter"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	policyAnyPeer  = meridianv1.Policy_POLICY_ANY_PEER
	policyMajority = meridianv1.Policy_POLICY_MAJORITY
	policyPinned   = meridianv1.Policy_POLICY_PINNED
	policyFast     = meridianv1.Policy_POLICY_FAST
)

var (
	// initialPolicies lists the leases that a group has from its addition.
	initialPolicies = []meridianv1.Policy{policyAnyPeer, policyMajority, policyPinned}
	// policies lists every lease that a group can have.
	policies = append(slices.Clone(initialPolicies), policyFast)
)

// LeaseID identifies a lease across its epochs.
type LeaseID directory.LeaseID

func (s *State) findLease(id LeaseID) *meridianv1.Lease {
	return directory.LeaseID(id).FindIn(s.Directory)
}

// iterateLeases yields every lease in directory order. A nil state has none.
func (s *State) iterateLeases() iter.Seq2[LeaseID, *meridianv1.Lease] {
	return func(yield func(LeaseID, *meridianv1.Lease) bool) {
		directory.IterateLeases(s.GetDirectory())(func(id directory.LeaseID, lease *meridianv1.Lease) bool { return yield(LeaseID(id), lease) })
	}
}

func (s *State) getLongestWait(drift clock.Drift) time.Duration {
	return directory.GetLongestWait(s.Directory, drift)
}

func (t *transition) addLease(group *meridianv1.Group, policy meridianv1.Policy) {
	group.Leases = append(group.Leases, &meridianv1.Lease{Policy: policy, Epoch: t.LeaseEpochFloor + 1, Terms: computeTerms(t.Directory, policy)})
}

// isLeaseUsed reports whether the lease has a namespace or an incoming move, or may renew the sessions of a completed move.
func (s *State) isLeaseUsed(id LeaseID) bool {
	return slices.ContainsFunc(s.Directory.Namespaces, func(namespace *meridianv1.Namespace) bool {
		return getOwnerLease(namespace) == id || getDestinationLease(namespace) == id || getSourceLease(namespace) == id
	})
}

func getOwnerLease(namespace *meridianv1.Namespace) LeaseID {
	return LeaseID{namespace.Group, namespace.Policy}
}

// getDestinationLease has an empty Group for a deletion, and if no move is pending.
func getDestinationLease(namespace *meridianv1.Namespace) LeaseID {
	return LeaseID{namespace.Move.GetDestinationGroup(), namespace.Move.GetPolicy()}
}

// resolveLeaseEpoch rejects a command that was decided for another lease epoch.
func (t *transition) resolveLeaseEpoch(target *LeaseEpoch) (*meridianv1.Group, *meridianv1.Lease, *Rejection) {
	group := directory.FindGroup(t.Directory, target.GetGroup())
	lease := directory.FindLease(group, target.GetPolicy())
	if lease == nil || lease.Epoch != target.Epoch { // Guard CONFIRM_EPOCH.
		return nil, nil, rejectPrecondition("lease of group %q is at epoch %d, expected %d", target.GetGroup(), lease.GetEpoch(), target.GetEpoch())
	}
	return group, lease, nil
}

func (t *transition) revokeLease(target *LeaseEpoch) *Rejection {
	group, lease, rejection := t.resolveLeaseEpoch(target)
	switch {
	case rejection != nil:
		return rejection
	case lease.Policy == policyPinned && !group.Destroyed:
		return rejectPrecondition("lease of group %q is pinned, and the group is not attested destroyed", group.Name)
	case !t.isLeaseUsed(LeaseID{group.Name, lease.Policy}):
		return rejectPrecondition("lease of group %q has no namespace and no incoming move", group.Name)
	}
	lease.Revoked = true
	return nil
}

// reinstateLease undoes a revocation like a change of terms, so the owner keeps its
// deadline and its tables, and no confirmation of the revoked epoch counts any more.
func (t *transition) reinstateLease(target *LeaseEpoch) *Rejection {
	group, lease, rejection := t.resolveLeaseEpoch(target)
	if rejection != nil {
		return rejection
	}
	if !t.mayReinstateLease(group, lease) {
		return rejectPrecondition("epoch %d of the lease of group %q cannot be reinstated", lease.Epoch, group.Name)
	}
	lease.Revoked, lease.Epoch = false, lease.Epoch+1              // Guard REINSTATE_EPOCH.
	lease.PreviousTerms = cmp.Or(lease.PreviousTerms, lease.Terms) // Guard REINSTATE_TERMS.
	return nil
}

func (s *State) mayReinstateLease(group *meridianv1.Group, lease *meridianv1.Lease) bool {
	return s.Version >= directory.ReinstatementVersion && lease.Revoked && lease.Terms != nil && !group.Destroyed
}

func (t *transition) expireLease(command *ExpireCommand) *Rejection {
	group, lease, rejection := t.resolveLeaseEpoch(command.GetLease())
	if rejection != nil {
		return rejection
	}
	if !lease.Revoked {
		return rejectPrecondition("epoch %d of the lease of group %q is not revoked", lease.Epoch, group.Name)
	}
	// The proof covers the current and the previous terms, so the next epoch
	// takes the latest terms with no transition.
	lease.Epoch++
	lease.Revoked = false
	lease.Terms, lease.PreviousTerms = computeTerms(t.Directory, lease.Policy), nil
	group.LapseCount = max(group.LapseCount, command.LapseCount)

	id := LeaseID{group.Name, lease.Policy}
	for _, namespace := range t.Directory.Namespaces {
		if getSourceLease(namespace) == id {
			t.endSourceRenewals(namespace, namespace.ResidualValidity.SourceOverrunMs) // Guard SOURCE_END_OVERRUN.
		}
		switch id {
		case getOwnerLease(namespace):
			t.endOwnership(namespace)
		case getDestinationLease(namespace):
			t.recordAbort(namespace, meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_NOT_RENEWING)
		}
	}
	t.pruneTombstones()
	t.assignUnownedNamespaces(command.Renewing)
	return nil
}
