package delegation

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

const (
	// maxTombstoneCount bounds the deleted namespaces that the directory lists.
	maxTombstoneCount = 256
	// creationIDVersion is the first global format version with Namespace.creation_id.
	creationIDVersion = 2
	// conditionalDeletionVersion is the first global format version with Move.requires_no_locks.
	conditionalDeletionVersion = 4
	// deferredDeletionVersion is the first global format version in which a deletion outlasts the wait of a recovery.
	deferredDeletionVersion = 4
)

// needsOwner reports whether namespace awaits an assignment.
//
// Invariant: no group can serve a namespace with no owner. Unless State.Restoring is set,
// it has no valid grant beyond its residual validity.
func needsOwner(namespace *meridianv1.Namespace) bool {
	return namespace.Group == "" && !namespace.Deleted
}

func isDeleting(namespace *meridianv1.Namespace) bool { return directory.IsBeingDeleted(namespace) }

func (s *State) resolveNamespace(name string) (*meridianv1.Namespace, *Rejection) {
	namespace := directory.FindNamespace(s.Directory, name)
	if namespace == nil {
		return nil, newRejection(meridianv1.Status_STATUS_NOT_FOUND, "namespace %q does not exist", name)
	}
	return namespace, nil
}

// assignEmptyTable gives a namespace that has no owner to group.
func (t *transition) assignEmptyTable(namespace *meridianv1.Namespace, group string) *Rejection {
	if rejection := t.checkLeaseExists(LeaseID{group, namespace.Policy}); rejection != nil {
		return rejection
	}
	if rejection := checkNoResidual(namespace); rejection != nil { // Guard RESIDUAL_BLOCKS_OWNER.
		return rejection
	}
	if rejection := t.startTokenRange(namespace); rejection != nil {
		return rejection
	}
	namespace.Group, namespace.SuspendedGroup, namespace.LeaseOverrunMs = group, "", 0
	namespace.HomeGroup, namespace.Secondary, namespace.ActivatedSecondaryId = cmp.Or(namespace.HomeGroup, group), nil, 0
	namespace.TableId, namespace.Imported = uint64(t.index), false // Guard TABLE_ID.
	t.completeTakeoverRecord(namespace)
	return nil
}

// clearOwner ends the ownership of a namespace that has no holder beyond its residual validity.
// That cancels its move, or completes its deletion if no holder is left.
func clearOwner(namespace *meridianv1.Namespace) {
	if isDeleting(namespace) {
		namespace.Secondary = nil                                                                  // Guard DELETION_ENDS_SECONDARY.
		if namespace.Group, namespace.SuspendedGroup = "", ""; namespace.ResidualValidity != nil { // Guard RESIDUAL_BLOCKS_DELETE.
			return
		}
		namespace.Deleted, namespace.HomeGroup, namespace.FailoverRegions, namespace.History = true, "", nil, nil
		namespace.LastTakeover = nil
	}
	namespace.Group, namespace.Move, namespace.LastAbort = "", nil, nil
}

// cancelConditionalDeletion precedes the loss of an owner, which alone can find that no lock is held.
func cancelConditionalDeletion(namespace *meridianv1.Namespace) {
	if namespace.Move.GetRequiresNoLocks() {
		namespace.Move = nil
	}
}

func (s *State) listTombstones() []*meridianv1.Namespace {
	return slices.DeleteFunc(slices.Clone(s.Directory.Namespaces), func(namespace *meridianv1.Namespace) bool { return !namespace.Deleted })
}

// pruneTombstones folds the excess tombstones into the token floor. It takes the
// lowest ranges, since every new name starts above the floor.
func (t *transition) pruneTombstones() {
	tombstones := t.listTombstones()
	if len(tombstones) <= maxTombstoneCount {
		return
	}
	slices.SortStableFunc(tombstones, func(a, b *meridianv1.Namespace) int { return cmp.Compare(getTokenLimit(a), getTokenLimit(b)) })
	isPruned := map[string]bool{}
	for _, tombstone := range tombstones[:len(tombstones)-maxTombstoneCount] {
		t.forgetTokenRange(tombstone)
		t.recordPrunedName(tombstone.Name)
		isPruned[tombstone.Name] = true
	}
	t.Directory.Namespaces = slices.DeleteFunc(t.Directory.Namespaces, func(namespace *meridianv1.Namespace) bool { return isPruned[namespace.Name] })
}

// insertNamespace adds a namespace with no owner, and with the last epoch and range
// of its name.
func (t *transition) insertNamespace(name string, policy meridianv1.Policy, failoverRegions []string) (*meridianv1.Namespace, *Rejection) {
	if directory.FindNamespace(t.Directory, name) != nil {
		return nil, newRejection(meridianv1.Status_STATUS_ALREADY_EXISTS, "namespace %q already exists", name)
	}
	namespace := &meridianv1.Namespace{
		Name: name, Policy: cmp.Or(policy, t.getDefaultPolicy()), Epoch: t.NamespaceEpochFloor, FailoverRegions: slices.Clone(failoverRegions),
		UsesDefaultPolicy: policy == meridianv1.Policy_POLICY_UNSPECIFIED && t.Version >= defaultPolicyVersion,
	}
	if index, hasTombstone := directory.SearchNamespace(t.Directory, name); hasTombstone {
		tombstone := t.Directory.Namespaces[index]
		namespace.Epoch, namespace.TokenFloor, namespace.TokenLimit = tombstone.Epoch, tombstone.TokenFloor, tombstone.TokenLimit
		t.Directory.Namespaces[index] = namespace
	} else {
		if !t.mayHavePrunedName(name) { // Guard PRUNED_NAME.
			namespace.InitialEpoch = namespace.Epoch
		}
		t.Directory.Namespaces = slices.Insert(t.Directory.Namespaces, index, namespace)
	}
	return namespace, nil
}

// placeNamespace adds a namespace with a home group and no owner.
func (t *transition) placeNamespace(name string, request *meridianv1.CreateNamespace, p *placement) (*meridianv1.Namespace, *Rejection) {
	if rejection := cmp.Or(t.checkRegionsExist(request.FailoverRegions), t.checkNamespaceLimit(name)); rejection != nil {
		return nil, rejection
	}
	namespace, rejection := t.insertNamespace(name, request.Policy, request.FailoverRegions)
	if rejection != nil {
		return nil, rejection
	}
	if t.HasResidualValidity() {
		namespace.MaxTtlMs = request.MaxTtlMs
	}
	if rejection := checkMaxTTL(namespace.Name, namespace.Policy, namespace.MaxTtlMs); rejection != nil {
		return nil, rejection
	}
	namespace.History = t.newHistorySettings(request.History, nil, true)
	if t.Version >= creationIDVersion {
		namespace.CreationId = request.CreationId
	}
	namespace.HomeGroup, rejection = p.selectRequestedGroup(request.Region, request.Group, namespace.Policy)
	return namespace, rejection
}

// deleteNamespace replaces a conditional deletion with a forced one under a new ID, because
// the owner may already have rejected the former.
func (t *transition) deleteNamespace(request *meridianv1.DeleteNamespace) *Rejection {
	namespace, rejection := t.resolveNamespace(request.Name)
	switch {
	case rejection != nil:
		return rejection
	case needsOwner(namespace) && namespace.ResidualValidity != nil && !request.Force && !isDeleting(namespace):
		return checkNoResidual(namespace)
	case namespace.Move == nil, namespace.Move.RequiresNoLocks && request.Force:
	case isDeleting(namespace):
		return nil
	default:
		return checkNoMovePending(namespace)
	}
	namespace.Move = &meridianv1.Move{Id: uint64(t.index), RequiresNoLocks: !request.Force && t.Version >= conditionalDeletionVersion}
	if needsOwner(namespace) {
		t.completeDeletion(namespace)
	}
	return nil
}

func (t *transition) completeDeletion(namespace *meridianv1.Namespace) {
	clearOwner(namespace)
	t.pruneTombstones()
}

// clearOwnerForRecovery is clearOwner for a namespace that may have holders until the recovery ends.
// The recovery awaits every group and outlasts every deadline, so it replaces the residual validity.
func (t *transition) clearOwnerForRecovery(namespace *meridianv1.Namespace) {
	namespace.ResidualValidity, namespace.SuspendedGroup = nil, ""
	cancelConditionalDeletion(namespace)
	if isDeleting(namespace) && t.Version >= deferredDeletionVersion {
		namespace.Group = ""
	} else {
		clearOwner(namespace)
	}
}

// completeDeferredDeletions follows the wait of a recovery, or the end of a residual validity.
func (t *transition) completeDeferredDeletions() {
	for _, namespace := range slices.Clone(t.Directory.Namespaces) {
		if isDeleting(namespace) && needsOwner(namespace) {
			t.completeDeletion(t.editNamespace(namespace))
		}
	}
}

func (s *State) checkRegionsExist(regions []string) *Rejection {
	for _, region := range regions {
		if _, rejection := s.resolveRegion(region); rejection != nil {
			return rejection
		}
	}
	return nil
}

func (t *transition) setFailoverRegions(request *meridianv1.SetFailoverRegions) *Rejection {
	namespace, rejection := t.resolveNamespace(request.Name)
	if rejection != nil {
		return rejection
	}
	namespace.FailoverRegions = slices.Clone(request.FailoverRegions)
	return t.checkRegionsExist(request.FailoverRegions)
}
