package delegation

// The owner of a fast namespace copies its remote sessions to a secondary group, and shows no change to one
// before that group has it. So a takeover can give the secondary the namespace at once, with those holders.
//
// Invariant: while Namespace.secondary is complete, its copy has every session whose deadline may outlast the owner's lease.
//
// A secondary is therefore assigned only once no deadline of an earlier owner remains, and it ends with every entry after
// which the owner may stop copying, or either group may have lost entries. spec/secondary.pml is the model.

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// needsSecondary reports whether namespace may be assigned a secondary now.
func (s *State) needsSecondary(namespace *meridianv1.Namespace) bool {
	return namespace.Group != "" && namespace.Move == nil && !s.Restoring && directory.GetSecondaryOverrun(s.Directory, namespace) > 0 &&
		namespace.ResidualValidity == nil // Guard SECONDARY_WAITS.
}

// mayBeSecondary reports whether group, which may be nil, can be assigned as the secondary of namespace, which has an owner.
func (s *State) mayBeSecondary(namespace *meridianv1.Namespace, group *meridianv1.Group) bool {
	return acceptsNamespaces(group) && group.Region != directory.FindGroup(s.Directory, namespace.Group).GetRegion() && s.isFailoverGroup(namespace, group) &&
		directory.FindLease(group, policyFast) != nil // Guard SECONDARY_UPGRADED.
}

func (s *State) mayGetSecondary(namespace *meridianv1.Namespace) bool {
	return slices.ContainsFunc(s.Directory.Groups, func(group *meridianv1.Group) bool { return s.mayBeSecondary(namespace, group) })
}

func (s *State) isFailoverGroup(namespace *meridianv1.Namespace, group *meridianv1.Group) bool {
	return len(namespace.FailoverRegions) == 0 || slices.Contains(namespace.FailoverRegions, group.Region) || group.Name == namespace.HomeGroup
}

// setSecondaries leaves the secondary of a revoked lease, because its copy is about to be activated.
func (t *transition) setSecondaries(command *SetSecondariesCommand) {
	for _, change := range command.GetChanges() {
		namespace := directory.FindNamespace(t.Directory, change.Namespace)
		if namespace.GetGroup() == "" || namespace.Secondary.GetId() != change.ReplacedId || t.findLease(getOwnerLease(namespace)).GetRevoked() {
			continue
		}
		namespace.Secondary = nil
		if t.needsSecondary(namespace) && t.mayBeSecondary(namespace, directory.FindGroup(t.Directory, change.Group)) {
			// A log that is rolled back uses an index again, but not a branch ID.
			namespace.Secondary = &meridianv1.Secondary{Group: change.Group, Id: cmp.Or(t.BranchId+uint64(t.index), 1)}
			t.raiseSecondaryOverrun(namespace)
		}
	}
}

// raiseSecondaryOverrun lets the remote sessions of a fast namespace outlast its lease. Guard SECONDARY_OVERRUN.
func (t *transition) raiseSecondaryOverrun(namespace *meridianv1.Namespace) {
	namespace.LeaseOverrunMs = max(namespace.LeaseOverrunMs, clock.ToMilliseconds(directory.GetSecondaryOverrun(t.Directory, namespace)))
}

func checkCopyCompletion(namespace *meridianv1.Namespace, report *peerpb.NamespaceReport) *Rejection {
	secondary := namespace.GetSecondary()
	if secondary == nil || secondary.IsComplete || secondary.Group != report.Group || secondary.Id != report.SecondaryId { // Guard COMPLETION_ID.
		return rejectPrecondition("namespace %q does not await the copy %016x of group %q", report.Namespace, report.SecondaryId, report.Group)
	}
	return nil
}

// mayActivateSecondary reports whether the secondary of namespace, which has no owner, can take it now.
// After the residual validity no holder is left, and an empty table serves sooner than one with their sessions.
func (p *placement) mayActivateSecondary(namespace *meridianv1.Namespace) bool {
	if !namespace.Secondary.GetIsComplete() { // Guard ACTIVATE_COMPLETE.
		return false
	}
	group := directory.FindGroup(p.state.Directory, namespace.Secondary.Group)
	return namespace.ResidualValidity != nil && p.hasRunningLease(group, policyFast) && p.state.isFailoverGroup(namespace, group) &&
		p.state.checkEpochAvailable(namespace) == nil
}

// activateSecondary keeps the residual validity, which covers the deadlines of the sessions in the copy.
// It keeps the overrun too, so that remote holders outlast a stall before the next secondary, and a takeover right after it.
func (t *transition) activateSecondary(namespace *meridianv1.Namespace) *Rejection {
	if rejection := t.startTokenRange(namespace); rejection != nil {
		return rejection
	}
	namespace.Group, namespace.SuspendedGroup = namespace.Secondary.Group, ""
	namespace.TableId, namespace.Imported = uint64(t.index), true
	namespace.ActivatedSecondaryId, namespace.Secondary = namespace.Secondary.Id, nil
	t.completeTakeoverRecord(namespace)
	return nil
}

// endSecondaries ends every copy that group sends or keeps.
func (t *transition) endSecondaries(group string) {
	for _, namespace := range t.Directory.Namespaces {
		if namespace.Secondary != nil && (namespace.Secondary.Group == group || directory.GetTableGroup(namespace) == group) {
			namespace.Secondary = nil
		}
	}
}

// endAllSecondaries starts a round of recovery. A lost entry may have ended any of them, and a frozen log can replace none.
func (t *transition) endAllSecondaries() {
	for _, namespace := range t.Directory.Namespaces {
		namespace.Secondary = nil
	}
}

// describeSecondaryViolation is part of assertInvariants. after may be nil.
func describeSecondaryViolation(before, after *meridianv1.Namespace) string {
	secondary := after.GetSecondary()
	isActivated := after.GetActivatedSecondaryId() != 0 && after.TableId != before.TableId
	switch {
	case isActivated && (!before.Secondary.GetIsComplete() || before.Secondary.Id != after.ActivatedSecondaryId || before.Secondary.Group != after.Group):
		return "activated a copy that was not its complete secondary"
	case secondary == nil:
	case after.Policy != policyFast || after.TableId != before.TableId || directory.GetTableGroup(after) != directory.GetTableGroup(before):
		return "kept its secondary for another policy, table or owner"
	case secondary.Id != before.Secondary.GetId() && (secondary.IsComplete || before.ResidualValidity != nil):
		return "got a secondary that may lack a holder"
	}
	return ""
}
