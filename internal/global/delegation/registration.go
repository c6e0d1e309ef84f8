package delegation

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// memberRecordVersion is the first format version in which a registration voids the
// reports of members that the replaced history has sent.
const memberRecordVersion = 3

// CheckLogRegistration rejects a registration that is stale or cannot take
// effect yet. A new log knows nothing of its predecessor's grants and tokens, and
// the predecessor may still run, so the group's namespaces must first be taken
// over, with the proof of expiry. A new history of the same log replaces its
// predecessor, so it needs only to be older than every grant.
func (s *State) CheckLogRegistration(registration *peerpb.LogRegistration) *Rejection {
	group, rejection := s.resolveGroup(registration.GetGroup())
	switch {
	case rejection != nil:
		return rejection
	case group.LogId != registration.ReplacedLogId || group.HistoryId != registration.ReplacedHistoryId:
		return rejectPrecondition("group %q has log %016x with history %016x, expected %016x with %016x",
			group.Name, group.LogId, group.HistoryId, registration.ReplacedLogId, registration.ReplacedHistoryId)
	case s.isSuccession(registration):
		return s.checkSuccession(group, registration)
	case s.isNewHistory(registration) && lacksMachineQuorum(group, registration):
		return rejectPrecondition("the new history of group %q lacks a majority of the recorded machines", group.Name)
	case s.isNewHistory(registration) && !s.mayReplaceRanges() && ownsNamespace(s.Directory, group.Name):
		return s.rejectDuringRecovery() // Its empty tables need new ranges.
	case s.isNewHistory(registration) && registration.HistoryAgeMs > s.Directory.LongestDurationMs:
	case group.LogId != 0 && slices.ContainsFunc(policies, func(policy meridianv1.Policy) bool { return s.isLeaseUsed(LeaseID{group.Name, policy}) }):
		return rejectPrecondition("log %016x of group %q still has namespaces", group.LogId, group.Name)
	case isReplacement(registration):
		return s.checkGroupRemoval(group.Name)
	}
	return nil
}

func isReplacement(registration *peerpb.LogRegistration) bool {
	return registration.ReplacedLogId != 0 && registration.LogId != registration.ReplacedLogId
}

// IsGroupRecorded reports whether the group called name may register. One that was added to
// a running cluster waits until an earlier group has applied that addition. If the voters
// lose the entry, that group contradicts them, so no group can serve unknown to a verifying round.
func (c *Coordinator) IsGroupRecorded(state *State, name string) bool {
	isAdded := func(group *meridianv1.Group) bool { return group.GetLogId() == 0 && group.GetStartIndex() != 0 }
	isEarlier := func(group *meridianv1.Group) bool { return group != nil && !isAdded(group) && !group.Destroyed }
	group := directory.FindGroup(state.Directory, name)
	if !isAdded(group) || !slices.ContainsFunc(state.Directory.Groups, isEarlier) {
		return true
	}
	epoch := protocol.LeaseEpoch(directory.FindLease(group, policyPinned).GetEpoch())
	for sender := range c.reports.reports {
		if isEarlier(directory.FindGroup(state.Directory, sender.Group)) && c.reports.findPromise(sender, LeaseID{name, policyPinned}, epoch) != nil {
			return true
		}
	}
	return false
}

// IsReplacedHistoryRunning reports whether the history that registration replaces has renewed a
// lease during the wait. That happens if a copy of a running replica's disk has joined the new one.
func (c *Coordinator) IsReplacedHistoryRunning(state *State, registration *peerpb.LogRegistration, drift clock.Drift, now clock.Instant) bool {
	if !state.isNewHistory(registration) {
		return false
	}
	reportedAt, isReported := c.reports.renewingAt[registration.Group]
	reportDuration := directory.GetLeaseTiming(state.Directory, policyMajority).GetRenewingPeriod()
	return !c.HasCollectedReports(now) || c.reports.hasValidRenewal(registration.Group, now) ||
		isReported && now.Sub(reportedAt)+reportDuration < state.getLongestWait(drift)
}

// hasHistoryIDs is false for format version 1, whose rules ignore them.
func (s *State) hasHistoryIDs() bool { return s.Version >= tokenRangeVersion }

func (s *State) isNewHistory(registration *peerpb.LogRegistration) bool {
	return s.hasHistoryIDs() && registration.LogId == registration.ReplacedLogId && registration.HistoryId != registration.ReplacedHistoryId
}

func (t *transition) registerLog(registration *peerpb.LogRegistration) *Rejection {
	if rejection := t.CheckLogRegistration(registration); rejection != nil {
		return rejection
	}
	group := directory.FindGroup(t.Directory, registration.Group)
	group.LogId, group.Founders = registration.LogId, nil
	t.endSecondaries(group.Name) // Guard HISTORY_ENDS_SECONDARY.
	t.dropSuspendedTables(group.Name)
	if t.hasHistoryIDs() {
		group.HistoryId = registration.HistoryId
	}
	if members := group.Members; members != nil && t.Version >= memberRecordVersion {
		members.LogId, members.Index = group.LogId, members.Index+1 // Guard RECORD_CURRENT.
	}
	if isReplacement(registration) {
		eraseMachines(group)
		t.startAcceptors(group)
	}
	if t.isSuccession(registration) {
		t.startAcceptors(group) // Guard SUCCESSION_TERMS.
	}
	if t.isNewHistory(registration) {
		return t.replaceTables(group.Name)
	}
	return nil
}

// replaceTables gives each namespace of group an empty table and a new epoch, or no owner during its residual validity. It
// aborts the group's moves, whose freezes and imports may be lost. A deletion starts
// again with a new ID, because an ownership release of the old table says nothing about the new one.
func (t *transition) replaceTables(group string) *Rejection {
	for _, namespace := range t.Directory.Namespaces {
		if namespace.Move.GetDestinationGroup() == group || namespace.Group == group && !isDeleting(namespace) {
			t.recordAbort(namespace, meridianv1.AbortCause_ABORT_CAUSE_HISTORY_REPLACED)
		}
		if namespace.Group != group {
			continue
		}
		if t.recordLeaseEnd(namespace); namespace.ResidualValidity != nil {
			cancelConditionalDeletion(namespace)
			clearOwner(namespace)
			continue
		}
		if isDeleting(namespace) {
			namespace.Move.Id = uint64(t.index)
		}
		if rejection := t.assignEmptyTable(namespace, group); rejection != nil {
			return rejection
		}
	}
	return nil
}

func ownsNamespace(current *meridianv1.Directory, group string) bool {
	return slices.ContainsFunc(current.Namespaces, func(namespace *meridianv1.Namespace) bool { return namespace.Group == group })
}
