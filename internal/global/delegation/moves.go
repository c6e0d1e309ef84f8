package delegation

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// abortCauseVersion is the first global format version with Namespace.last_abort.
const abortCauseVersion = 3

func checkNoMovePending(namespace *meridianv1.Namespace) *Rejection {
	switch {
	case namespace.Move == nil:
		return nil
	case isDeleting(namespace):
		return rejectPrecondition("namespace %q is being deleted", namespace.Name)
	default:
		return rejectPrecondition("namespace %q is moving to group %q", namespace.Name, namespace.Move.DestinationGroup)
	}
}

func (s *State) checkUnrevoked(leases ...LeaseID) *Rejection {
	for _, id := range leases {
		if rejection := s.checkLeaseExists(id); rejection != nil {
			return rejection
		}
		if s.findLease(id).Revoked {
			return rejectPrecondition("the %s lease of group %q is revoked", protocol.FormatPolicy(id.Policy), id.Group)
		}
	}
	return nil
}

// moveNamespace applies an operator's move. A repetition of a pending or
// completed move succeeds.
func (t *transition) moveNamespace(request *meridianv1.MoveNamespace, p *placement) *Rejection {
	namespace, rejection := t.resolveNamespace(request.Name)
	if rejection != nil {
		return rejection
	}
	destination := LeaseID{namespace.Group, cmp.Or(request.Policy, namespace.Policy)}
	namespace.UsesDefaultPolicy = namespace.UsesDefaultPolicy && request.Policy == meridianv1.Policy_POLICY_UNSPECIFIED
	setsHomeGroup := request.Region != "" || request.Group != ""
	if setsHomeGroup {
		// A region stands for the group that has or is receiving the namespace, if any.
		p.loads[cmp.Or(namespace.Move.GetDestinationGroup(), namespace.Group)] = -1
		if destination.Group, rejection = p.selectRequestedGroup(request.Region, request.Group, destination.Policy); rejection != nil {
			return rejection
		}
	}
	maxTTLMilliseconds := namespace.MaxTtlMs
	if request.MaxTtlMs != nil && t.HasResidualValidity() {
		maxTTLMilliseconds = *request.MaxTtlMs
	} else if destination == getDestinationLease(namespace) {
		maxTTLMilliseconds = namespace.Move.GetMaxTtlMs()
	}
	if rejection := checkMaxTTL(namespace.Name, destination.Policy, maxTTLMilliseconds); rejection != nil {
		return rejection
	}
	if rejection := t.startRequestedMove(namespace, destination, maxTTLMilliseconds, p); rejection != nil || !setsHomeGroup {
		return rejection
	}
	// An aborted move must leave the home group, or failback would repeat the move.
	if namespace.Move != nil {
		namespace.Move.SetsHomeGroup = true
	} else {
		namespace.HomeGroup = destination.Group
	}
	return nil
}

func (t *transition) startRequestedMove(namespace *meridianv1.Namespace, destination LeaseID, maxTTLMilliseconds uint32, p *placement) *Rejection {
	source := getOwnerLease(namespace)
	switch {
	case destination == getDestinationLease(namespace) && maxTTLMilliseconds == namespace.Move.GetMaxTtlMs():
		return nil
	case namespace.Move != nil:
		return checkNoMovePending(namespace)
	case destination == source && maxTTLMilliseconds == namespace.MaxTtlMs:
		namespace.LastAbort = nil
		return nil
	case needsOwner(namespace):
		if rejection := checkNoResidual(namespace); rejection != nil {
			return rejection
		}
		namespace.Policy, namespace.MaxTtlMs, namespace.SuspendedGroup, namespace.Secondary = destination.Policy, maxTTLMilliseconds, "", nil
		if destination.Group == "" {
			return nil
		}
		return t.assignEmptyTable(namespace, destination.Group)
	}
	for _, id := range []LeaseID{source, destination} {
		if !p.isRenewing[id] {
			rejection := rejectPrecondition("namespace %q cannot move: group %q is not renewing its %s lease", namespace.Name, id.Group, protocol.FormatPolicy(id.Policy))
			// The group may be new or just reconnected, with its first renewal not yet reported.
			rejection.RetryAfter = 2 * ReportInterval
			return rejection
		}
	}
	rejection := t.startMove(namespace, destination)
	if rejection == nil {
		namespace.Move.MaxTtlMs = maxTTLMilliseconds
	}
	return rejection
}

// startAutomaticMove starts a failback, a drain or a balancing move, unless an entry that was
// committed after the proposal has removed its cause.
func (t *transition) startAutomaticMove(command *StartMoveCommand) *Rejection {
	namespace := directory.FindNamespace(t.Directory, command.Namespace)
	owner := directory.FindGroup(t.Directory, namespace.GetGroup())
	destination := directory.FindGroup(t.Directory, command.DestinationGroup)
	switch {
	case owner == nil || namespace.Epoch != command.Epoch:
		return rejectPrecondition("namespace %q has no owner at epoch %d", command.Namespace, command.Epoch)
	case command.BalancesLoad && acceptsNamespaces(destination) && destination != owner && destination.Region == owner.Region:
		return t.startBalancingMove(namespace, destination.Name)
	case destination == owner && hasOutdatedPolicy(namespace, t.getDefaultPolicy()):
		return t.startMove(namespace, LeaseID{owner.Name, t.getDefaultPolicy()})
	case !acceptsNamespaces(destination) || destination == owner || !owner.Draining && destination.Name != namespace.HomeGroup:
		return rejectPrecondition("group %q is not a destination for namespace %q", command.DestinationGroup, command.Namespace)
	}
	return t.startMove(namespace, LeaseID{destination.Name, namespace.Policy})
}

func (t *transition) startMove(namespace *meridianv1.Namespace, destination LeaseID) *Rejection {
	rejection := cmp.Or(checkNoMovePending(namespace), t.checkEpochAvailable(namespace), t.checkUnrevoked(getOwnerLease(namespace), destination))
	if rejection == nil {
		namespace.Move = &meridianv1.Move{
			Id: uint64(t.index), DestinationGroup: destination.Group, Policy: destination.Policy, MaxTtlMs: namespace.MaxTtlMs,
			RecordsSource: t.observesResidualValidity(destination.Group),
		}
	}
	return rejection
}

func checkMovePending(namespace *meridianv1.Namespace, moveID protocol.MoveID) *Rejection {
	if move := namespace.GetMove(); move == nil || protocol.MoveID(move.Id) != moveID {
		return rejectPrecondition("move %d is not pending", moveID)
	}
	return nil
}

func (t *transition) abortMove(command *AbortMoveCommand) *Rejection {
	namespace := directory.FindNamespace(t.Directory, command.Namespace)
	if rejection := checkMovePending(namespace, protocol.MoveID(command.MoveId)); rejection != nil {
		return rejection
	}
	if isDeleting(namespace) {
		return rejectPrecondition("the deletion of namespace %q cannot be aborted", namespace.Name)
	}
	t.recordAbort(namespace, command.Cause)
	return nil
}

// recordAbort ends the pending move of namespace.
func (t *transition) recordAbort(namespace *meridianv1.Namespace, cause meridianv1.AbortCause) {
	t.recordLocalOverrun(namespace)
	if move := namespace.Move; move != nil && t.Version >= abortCauseVersion {
		namespace.LastAbort = &meridianv1.MoveAbort{MoveId: move.Id, DestinationGroup: move.DestinationGroup, Cause: cause, Count: namespace.LastAbort.GetCount() + 1}
	}
	namespace.Move = nil
}

// CheckNamespaceReport rejects a report that is stale or cannot take effect.
// Owners repeat their reports, so the leader also calls it before it proposes one.
func (s *State) CheckNamespaceReport(report *peerpb.NamespaceReport) *Rejection {
	namespace := directory.FindNamespace(s.Directory, report.GetNamespace())
	if report.GetKind() == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RESUMABLE && report.Group != "" {
		return s.checkResumption(namespace, report)
	}
	if report.GetKind() == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_COMPLETE {
		return checkCopyCompletion(namespace, report)
	}
	if report.GetGroup() == "" || namespace.GetGroup() != report.Group {
		return rejectPrecondition("group %q does not own namespace %q", report.GetGroup(), report.GetNamespace())
	}
	switch report.Kind {
	case peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RELEASED:
		// Guard TRANSFER_MOVE_ID: after an abort, the source serves again.
		if rejection := checkMovePending(namespace, protocol.MoveID(report.MoveId)); rejection != nil || isDeleting(namespace) {
			return rejection
		}
		if directory.AwaitsSource(namespace) { // Guard SOURCE_BLOCKS_MOVE.
			return rejectPrecondition("group %q may still renew the sessions of namespace %q", getSourceLease(namespace).Group, namespace.Name)
		}
		// Guard TRANSFER_UNREVOKED: a confirmation that a voter has already sent
		// does not cover the promise that it makes for this transfer.
		return s.checkUnrevoked(getOwnerLease(namespace), getDestinationLease(namespace))
	case peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_LOCAL_OVERRUN_NEEDED:
		if namespace.Secondary == nil || !directory.IsLeavingRegion(s.Directory, namespace) {
			return rejectPrecondition("namespace %q has no secondary, or is not leaving its region", namespace.Name)
		}
		return cmp.Or(checkMovePending(namespace, protocol.MoveID(report.MoveId)), s.checkUnrevoked(getOwnerLease(namespace)))
	case peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_EPOCH_NEEDED:
		if namespace.Epoch != report.Epoch {
			return rejectPrecondition("namespace %q is at epoch %d, expected %d", namespace.Name, namespace.Epoch, report.Epoch)
		}
		return cmp.Or(checkNoMovePending(namespace), s.checkEpochAvailable(namespace))
	case peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_IN_USE:
		if !namespace.Move.GetRequiresNoLocks() {
			return rejectPrecondition("namespace %q has no conditional deletion", namespace.Name)
		}
		return checkMovePending(namespace, protocol.MoveID(report.MoveId))
	default:
		return newRejection(meridianv1.Status_STATUS_INVALID_ARGUMENT, "report kind %d is unknown", report.Kind)
	}
}

func (t *transition) applyNamespaceReport(report *peerpb.NamespaceReport) *Rejection {
	if rejection := t.CheckNamespaceReport(report); rejection != nil {
		return rejection
	}
	switch namespace := directory.FindNamespace(t.Directory, report.Namespace); {
	case report.Kind == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_EPOCH_NEEDED:
		t.extendTokenRange(namespace)
		return nil
	case report.Kind == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_IN_USE:
		namespace.Move, namespace.LastAbort = nil, &meridianv1.MoveAbort{MoveId: report.MoveId, Cause: meridianv1.AbortCause_ABORT_CAUSE_NAMESPACE_IN_USE}
		return nil
	case report.Kind == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RESUMABLE:
		return t.resumeNamespace(namespace)
	case report.Kind == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_COMPLETE:
		namespace.Secondary.IsComplete = true
		return nil
	case report.Kind == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_LOCAL_OVERRUN_NEEDED:
		namespace.Secondary = nil
		return nil
	case isDeleting(namespace):
		namespace.ResidualValidity = nil // The owner has found no lock, or has outwaited it.
		t.completeDeletion(namespace)
		return nil
	default:
		return t.transferNamespace(namespace)
	}
}

func (t *transition) transferNamespace(namespace *meridianv1.Namespace) *Rejection {
	if rejection := t.passTokenRange(namespace); rejection != nil {
		return rejection
	}
	hasHadSecondary := namespace.Policy == policyFast && namespace.LeaseOverrunMs != 0
	t.recordTransfer(namespace)
	namespace.MaxTtlMs = namespace.Move.MaxTtlMs
	namespace.Secondary = nil // Guard TRANSFER_ENDS_SECONDARY.
	destination := getDestinationLease(namespace)
	if destination.Group != namespace.Group {
		namespace.TableId, namespace.Imported, namespace.ActivatedSecondaryId = namespace.Move.Id, true, 0
	}
	if namespace.Move.SetsHomeGroup {
		namespace.HomeGroup = destination.Group
	}
	namespace.Group, namespace.Policy, namespace.Move, namespace.LastAbort = destination.Group, destination.Policy, nil, nil
	if hasHadSecondary || t.Version >= directory.FastValidityVersion && t.mayGetSecondary(namespace) {
		t.raiseSecondaryOverrun(namespace)
	}
	if !slices.Contains(t.transferredTo, destination) {
		t.transferredTo = append(t.transferredTo, destination)
	}
	return nil
}
