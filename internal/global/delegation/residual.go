package delegation

// The end of an owner's lease does not end every deadline. Some are from the source of a move, and a namespace
// with its own maximum TTL lets others outlast the lease. Namespace.residual_validity bounds both kinds.
//
// Invariant: each deadline is within the owner's lease plus Namespace.lease_overrun_ms, or within the residual validity.
//
// So a namespace with a residual validity gets no empty table, and its deletion needs its owner's report. Its last
// owner may resume with the table that it has kept, because nobody else has granted anything. spec/residual.pml is the model.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// HasResidualValidity reports whether the log has that format. Before it, voters and the leader outwait transfers in memory.
func (s *State) HasResidualValidity() bool { return s.Version >= directory.ResidualValidityVersion }

// raiseResidual makes the residual validity of namespace cover the deadlines that end within validity from this entry.
func (t *transition) raiseResidual(namespace *meridianv1.Namespace, validity time.Duration) {
	if previous := namespace.ResidualValidity; validity > 0 && t.HasResidualValidity() {
		namespace.ResidualValidity = &meridianv1.ResidualValidity{
			Index:       uint64(t.index),
			DurationMs:  clock.ToMilliseconds(max(validity, directory.GetResidualRemainder(previous))), // Guard RESIDUAL_NEVER_FALLS.
			SourceGroup: previous.GetSourceGroup(), SourcePolicy: previous.GetSourcePolicy(), SourceOverrunMs: previous.GetSourceOverrunMs(),
		}
	}
}

// recordTransfer precedes the change of the owner, the policy and the maximum TTL of namespace.
func (t *transition) recordTransfer(namespace *meridianv1.Namespace) {
	t.recordSourceDeadlines(namespace)
	namespace.LeaseOverrunMs = 0
}

// recordSourceDeadlines covers the deadlines that the owner gives until it has the outcome of the pending move.
func (t *transition) recordSourceDeadlines(namespace *meridianv1.Namespace) {
	t.raiseResidual(namespace, directory.GetLongestValidity(t.Directory, namespace)) // Guard RESIDUAL_AT_TRANSFER.
	if residual := namespace.ResidualValidity; namespace.Move.RecordsSource {
		residual.SourceGroup, residual.SourcePolicy, residual.SourceOverrunMs = namespace.Group, namespace.Policy, namespace.LeaseOverrunMs
	}
}

// recordLocalOverrun precedes the abort of a move. No secondary and no short expiry may follow while a local session has the overrun.
func (t *transition) recordLocalOverrun(namespace *meridianv1.Namespace) {
	if directory.ExtendsLocalSessions(t.Directory, namespace) { // Guard RESIDUAL_AT_ABORT.
		t.recordSourceDeadlines(namespace)
	}
}

// recordEarlierTransfers follows the upgrade, which ends the waits that voters and the leader kept in memory.
func (t *transition) recordEarlierTransfers() {
	for _, namespace := range t.Directory.Namespaces {
		if namespace.Group != "" {
			t.raiseResidual(namespace, directory.GetLongestValidity(t.Directory, namespace)) // Guard RESIDUAL_AT_UPGRADE.
		}
	}
}

// recordLeaseEnd follows the proof that the owner of namespace has had no lease since before this entry.
func (t *transition) recordLeaseEnd(namespace *meridianv1.Namespace) {
	t.raiseResidual(namespace, clock.FromMilliseconds(namespace.LeaseOverrunMs)) // Guards RESIDUAL_AT_TAKEOVER and RESIDUAL_AT_HISTORY.
}

// endOwnership takes namespace from an owner whose lease has expired.
func (t *transition) endOwnership(namespace *meridianv1.Namespace) {
	t.recordLeaseEnd(namespace)
	t.startTakeoverRecord(namespace)
	cancelConditionalDeletion(namespace)
	if namespace.ResidualValidity != nil && !isDeleting(namespace) && t.observesResidualValidity(namespace.Group) { // Guard RESUME_UPGRADED.
		namespace.SuspendedGroup = namespace.Group
	}
	clearOwner(namespace)
}

// checkNoResidual rejects a change that would forget the holders of a namespace without an owner.
func checkNoResidual(namespace *meridianv1.Namespace) *Rejection {
	if namespace.ResidualValidity == nil {
		return nil
	}
	return rejectPrecondition("namespace %q has no owner, and its earlier holders may keep their locks for another %s plus drift",
		namespace.Name, directory.GetResidualRemainder(namespace.ResidualValidity).Round(time.Second))
}

func (s *State) checkResumption(namespace *meridianv1.Namespace, report *peerpb.NamespaceReport) *Rejection {
	group := directory.FindGroup(s.Directory, report.Group)
	if namespace.GetSuspendedGroup() != report.Group || // Guard RESUME_LAST_OWNER.
		namespace.GetEpoch() != report.Epoch || group == nil || group.Destroyed || group.Removing {
		return rejectPrecondition("group %q cannot resume namespace %q at epoch %d", report.Group, report.Namespace, report.Epoch)
	}
	return s.checkUnrevoked(LeaseID{report.Group, namespace.Policy})
}

func (t *transition) resumeNamespace(namespace *meridianv1.Namespace) *Rejection {
	rejection := t.passTokenRange(namespace)
	if rejection == nil {
		namespace.Group, namespace.SuspendedGroup, namespace.LastTakeover = namespace.SuspendedGroup, "", nil
	}
	return rejection
}

// dropSuspendedTables follows an entry after which group may lack the tables that it has reported. Guard RESUME_SAME_HISTORY.
func (t *transition) dropSuspendedTables(group string) {
	for _, namespace := range t.Directory.Namespaces {
		if namespace.SuspendedGroup == group {
			namespace.SuspendedGroup = ""
		}
	}
}

// observesResidualValidity reports whether group keeps a suspended table, and awaits the source of a move.
// A group has a fast lease once its format version is one that does both.
func (s *State) observesResidualValidity(group string) bool {
	return s.HasResidualValidity() && s.findLease(LeaseID{group, policyFast}) != nil
}

// getSourceLease has an empty Group unless the source of the last move may still renew sessions.
func getSourceLease(namespace *meridianv1.Namespace) LeaseID {
	return LeaseID{namespace.ResidualValidity.GetSourceGroup(), namespace.ResidualValidity.GetSourcePolicy()}
}

func (s *State) isAwaitedSource(group string) bool {
	return slices.ContainsFunc(s.Directory.Namespaces, func(namespace *meridianv1.Namespace) bool { return getSourceLease(namespace).Group == group })
}

// endSourceRenewals follows the last renewal by the source of namespace, whose deadlines end within validityMilliseconds.
func (t *transition) endSourceRenewals(namespace *meridianv1.Namespace, validityMilliseconds uint32) {
	previous := namespace.ResidualValidity
	namespace.ResidualValidity = &meridianv1.ResidualValidity{Index: previous.Index, DurationMs: previous.DurationMs}
	t.raiseResidual(namespace, clock.FromMilliseconds(validityMilliseconds))
}

func (t *transition) confirmSource(progress *SourceProgress) {
	for _, namespace := range t.Directory.Namespaces {
		if directory.AwaitsSource(namespace) && getSourceLease(namespace).Group == progress.GetGroup() && namespace.ResidualValidity.Index <= progress.Index {
			t.endSourceRenewals(t.editNamespace(namespace), namespace.ResidualValidity.DurationMs) // Guard SOURCE_END_VALIDITY.
		}
	}
}

// advanceResidual returns residual, which may be nil, after progress. It returns nil once that has ended.
func advanceResidual(residual *meridianv1.ResidualValidity, progress *ResidualProgress) *meridianv1.ResidualValidity {
	if residual == nil || residual.Index != progress.GetIndex() || residual.SourceGroup != "" { // Guard SOURCE_BLOCKS_RESIDUAL.
		return residual
	}
	if residual.ElapsedMs = max(residual.ElapsedMs, progress.ElapsedMs); residual.ElapsedMs >= residual.DurationMs {
		return nil
	}
	return residual
}

func (t *transition) advanceResiduals(progress *ResidualProgress) {
	t.Directory.LongPrefixValidity = advanceResidual(t.Directory.LongPrefixValidity, progress)
	for _, namespace := range t.Directory.Namespaces {
		if namespace.ResidualValidity != nil && namespace.ResidualValidity.Index == progress.GetIndex() {
			namespace = t.editNamespace(namespace)
			namespace.ResidualValidity = advanceResidual(namespace.ResidualValidity, progress)
		}
	}
	if !t.Restoring {
		t.completeDeferredDeletions()
	}
}

// updateLeaseOverruns follows every command. A lease plus the overrun lasts for the maximum TTL, so a takeover waits
// for no longer than that. The overrun falls only with a change of owner, because an owner may have any earlier directory.
func (t *transition) updateLeaseOverruns() {
	for _, namespace := range t.Directory.Namespaces {
		if overrunMilliseconds := t.computeOverrunMilliseconds(namespace); overrunMilliseconds > namespace.LeaseOverrunMs {
			t.editNamespace(namespace).LeaseOverrunMs = overrunMilliseconds
		}
	}
}

func (s *State) computeOverrunMilliseconds(namespace *meridianv1.Namespace) uint32 {
	switch {
	case namespace.Group == "":
		return 0
	case namespace.Policy != policyFast:
		return namespace.MaxTtlMs - min(s.Directory.DurationMs, clock.ToMilliseconds(protocol.MaxValidity), namespace.MaxTtlMs)
	case s.Version < directory.FastValidityVersion:
		return 0
	}
	overrun := directory.GetRoundTripOverrun(s.Directory, namespace)
	if namespace.LeaseOverrunMs != 0 { // Otherwise it may never get a secondary.
		overrun = max(overrun, directory.GetSecondaryOverrun(s.Directory, namespace))
	}
	return clock.ToMilliseconds(overrun)
}

// checkMaxTTL rejects a maximum TTL that a namespace with policy would not honor.
func checkMaxTTL(name string, policy meridianv1.Policy, maxTTLMilliseconds uint32) *Rejection {
	maxTTL := clock.FromMilliseconds(maxTTLMilliseconds)
	if err := protocol.ValidateMaxTTL(name, maxTTL); err != nil {
		return newRejection(meridianv1.Status_STATUS_INVALID_ARGUMENT, "%v", err)
	}
	if policy == policyFast && maxTTL > protocol.MaxValidity {
		return newRejection(meridianv1.Status_STATUS_INVALID_ARGUMENT,
			"the maximum TTL (%s) of namespace %q must not exceed %s under the policy fast", maxTTL, name, protocol.MaxValidity)
	}
	return nil
}
