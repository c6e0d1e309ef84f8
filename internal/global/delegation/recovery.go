package delegation

// A global log that is new, or whose voters cannot prove that their disks are current,
// may coexist with grants that it knows nothing about. It recovers in rounds. In each,
// it publishes a directory and changes nothing until every group has applied that
// directory and reported, or is attested as destroyed. A group that has applied it
// accepts no directory of an earlier log or a lost branch. spec/restore.pml is the model.
//
// A verifying round follows an election with an unproven history. It also follows the
// upgrade from format version 1, under which a rollback may have gone unnoticed.
//
//   - If a group has applied an entry that the log lacks, the log starts again with a
//     new ID, like one that was just initialized.
//   - If every group is intact, no lost entry had any effect, and the log continues.
//     That includes a lost addition of a group: see Coordinator.IsGroupRecorded.
//   - Otherwise a group may have lost the same entries. A namespace keeps its owner
//     only if that group is intact and its lease is still running: the expiry of the
//     lease would have needed an acceptor that now contradicts the log or is unresponsive.
//
// A barrier round follows whenever namespaces have lost their owners. It also awaits the
// groups that only the configuration file lists. After the last report no unknown grant
// can be extended, so the leader waits for the longest validity (recovery_wait.go). It then
// assigns empty tables, with tokens from the wall clock.

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// lastingAttestationVersion is the first format version in which an attestation also covers the next barrier round.
const lastingAttestationVersion = 3

// hasLogID is false from init until the first leader has drawn the log's ID.
func (s *State) hasLogID() bool { return s.Directory.Recovery == nil || s.Directory.Recovery.Id != 0 }

// HasStartedTerm reports whether the leader of term has had its chance to start a
// recovery. Until then, the state may end in entries that a lost leader had replaced.
func (s *State) HasStartedTerm(term uint64) bool {
	return s.GetVersion() < tokenRangeVersion || s.LeaderTerm == term
}

// IsFrozen reports whether a round of recovery awaits a group.
func (s *State) IsFrozen() bool {
	return len(directory.ListAwaitedGroups(s.GetDirectory().GetRecovery())) > 0
}

// checkUnfrozen admits only the commands that a frozen log needs to finish its round.
func (s *State) checkUnfrozen(command *Command) *Rejection {
	if !s.IsFrozen() || command.GetStartTerm() != nil || command.GetRecoveryReport() != nil || command.GetRecordUnlistedNode() != nil ||
		command.GetAdmin().GetCall().GetRequest().GetAttestDestroyed() != nil {
		return nil
	}
	return s.rejectDuringRecovery()
}

func (s *State) rejectDuringRecovery() *Rejection {
	recovery := cmp.Or(s.Directory.Recovery, &meridianv1.Recovery{WaitMs: s.Directory.LongestDurationMs})
	return newRejection(meridianv1.Status_STATUS_UNAVAILABLE, "%s", directory.DescribeRecovery(recovery))
}

func (t *transition) startTerm(command *StartTermCommand) {
	t.LeaderTerm, t.BranchId = command.Term, command.BranchId
	t.updateUnlistedNodeCoverage(command)
	isUpgraded := t.Directory.Version < t.Version
	if isUpgraded {
		t.Directory.Version = t.Version
		t.Directory.TokenLimit = max(t.Directory.TokenLimit, int64(getGenerationLimit(t.Directory.Generation)))
	}
	switch {
	case !t.hasLogID():
		t.startLog()
	case command.Unproven, isUpgraded: // Guard VERIFY_HISTORY.
		followsGroupRevert := command.FollowsGroupRevert && (t.Directory.Recovery == nil || t.Directory.Recovery.FollowsGroupRevert) // Guard REVERT_PROVEN_LOG.
		t.startRound(true)
		t.ConfiguredGroups, t.Directory.Recovery.FollowsGroupRevert = command.ConfiguredGroups, followsGroupRevert
	}
}

// startRound also awaits the groups that an unfinished round still awaits.
func (t *transition) startRound(isVerifying bool) {
	// The branch ID is random and the index rises, so the sum is unique.
	recovery := &meridianv1.Recovery{Id: cmp.Or(t.BranchId+uint64(t.index), 1), Verifying: isVerifying, WaitMs: getMaxValidity(t.Version)} // Guard COMPILED_WAIT.
	if !isVerifying && t.Version >= lastingAttestationVersion {
		recovery.Groups = t.listAttestedGroups()
	}
	directory.RaiseRecoveryBounds(recovery, t.Directory)
	if !isVerifying {
		directory.MergeRecovery(recovery, &meridianv1.Recovery{Groups: t.ConfiguredGroups})
	}
	// The entry that completes a verifying round also starts the next, so no group applies it as complete.
	previous := t.Directory.Recovery
	recovery.PrecedesRegistrations = previous.GetPrecedesRegistrations() && (t.IsFrozen() || previous.Verifying) // Guard ABANDON_EARLIER_ROUND.
	t.HasNoPredecessor = t.HasNoPredecessor && !t.hasLogID()                                                     // Lost entries may have finished the first round.
	t.Directory.Recovery, t.ConfiguredGroups = recovery, nil
	t.Directory.VoterMembers = nil // Guard ERASE_VOTERS: this history may run on other machines.
	t.endAllSecondaries()          // Guard RECOVERY_ENDS_SECONDARY.
}

// listAttestedGroups returns the groups that were attested during the current round, and so
// after the last loss of entries. The other groups' reports may still name them.
func (s *State) listAttestedGroups() []*meridianv1.RecoveryGroup {
	return slices.DeleteFunc(slices.Clone(s.Directory.Recovery.GetGroups()), func(group *meridianv1.RecoveryGroup) bool {
		return !group.Reported || !directory.FindGroup(s.Directory, group.Name).GetDestroyed()
	})
}

// startLog gives the log a new ID, so that every group discards its tables.
func (t *transition) startLog() {
	t.clearOwners(func(*meridianv1.Namespace) bool { return false })
	t.startRound(false)
	t.Directory.LogId, t.Directory.Recovery.PrecedesRegistrations = t.Directory.Recovery.Id, t.Version >= directory.GroupReturnVersion
	for _, group := range t.Directory.Groups {
		group.LogId, group.HistoryId = 0, 0
		eraseMachines(group)
	}
}

func (t *transition) clearOwners(keepsOwner func(*meridianv1.Namespace) bool) {
	for _, namespace := range t.Directory.Namespaces {
		if !keepsOwner(namespace) {
			t.clearOwnerForRecovery(namespace)
		}
	}
	t.Restoring = true
}

// CheckRecoveryReport rejects a report that is stale or repeated.
func (s *State) CheckRecoveryReport(report *peerpb.RecoveryReport) *Rejection {
	recovery := s.Directory.Recovery
	switch awaited := directory.FindRecoveryGroup(recovery, report.GetGroup().GetName()); {
	case s.Version < tokenRangeVersion:
		return rejectPrecondition("format version %d has no recovery", s.Version)
	case report.GetContradicted() != nil:
		if !directory.Includes(s.Directory, directory.GetPosition(report.Contradicted)) {
			return rejectPrecondition("the contradicted directory is not part of log %016x", s.Directory.LogId)
		}
	case awaited == nil || awaited.Reported || report.Recovery.GetId() != recovery.Id: // Guard REPORT_ROUND.
		return rejectPrecondition("round %016x does not await group %q", report.GetRecovery().GetId(), report.GetGroup().GetName())
	}
	return nil
}

func (t *transition) applyRecoveryReport(report *peerpb.RecoveryReport) *Rejection {
	if rejection := t.CheckRecoveryReport(report); rejection != nil {
		return rejection
	}
	if report.Contradicted != nil {
		t.startLog()
		return nil
	}
	group := directory.FindRecoveryGroup(t.Directory.Recovery, report.Group.Name)
	group.Reported, group.Intact, group.RunningPolicies = true, report.Group.Intact, slices.Clone(report.Group.RunningPolicies)
	if t.Version >= directory.GroupReturnVersion {
		group.HistoryId = report.Group.HistoryId
	}
	t.HasNoPredecessor = t.HasNoPredecessor && report.Recovery.TokenFloor <= t.Directory.Recovery.TokenFloor // A higher one is a predecessor's.
	directory.MergeRecovery(t.Directory.Recovery, report.Recovery)
	if report.SupportsFastLease && !t.Directory.Recovery.Verifying { // The end of the round assigns fast namespaces to their home groups.
		t.addFastLease(report.Group.Name)
	}
	return nil
}

// excludeDestroyedGroups counts an attestation as the report of the groups that it covers.
func (t *transition) excludeDestroyedGroups(request *meridianv1.AttestDestroyed) (found bool) {
	for _, group := range t.Directory.Recovery.GetGroups() {
		if group.Name == request.Group || group.Region == request.Region {
			group.Reported, found = true, true
		}
	}
	return found
}

// concludeVerification follows every command, and acts once a verifying round is complete.
func (t *transition) concludeVerification() {
	recovery := t.Directory.Recovery
	if !recovery.GetVerifying() || t.IsFrozen() {
		return
	}
	if !t.Restoring && !slices.ContainsFunc(recovery.Groups, func(group *meridianv1.RecoveryGroup) bool { return !group.Intact }) { // Guard KEEP_INTACT.
		t.Directory.Recovery, t.ConfiguredGroups, t.UnlistedNodes = nil, nil, nil
		return
	}
	for _, group := range t.Directory.Groups {
		if !directory.FindRecoveryGroup(recovery, group.Name).GetIntact() {
			eraseMachines(group) // Lost entries may have changed them. The barrier quorum has ended its histories.
		}
	}
	t.clearOwners(func(namespace *meridianv1.Namespace) bool {
		// A lost entry may have completed a pending move.
		return namespace.Move == nil &&
			slices.Contains(directory.FindRecoveryGroup(recovery, namespace.Group).GetRunningPolicies(), namespace.Policy) // Guard KEEP_RUNNING.
	})
	t.startRound(false)
	t.Directory.Recovery.FollowsGroupRevert = recovery.FollowsGroupRevert
}

func (t *transition) finishRestore(command *FinishRestoreCommand) *Rejection {
	recovery := t.Directory.Recovery
	switch {
	case !t.Restoring || command.GetRecoveryId() != recovery.GetId():
		return rejectPrecondition("round %016x is not in progress", command.GetRecoveryId())
	case recovery != nil && t.clockToken == 0:
		return rejectPrecondition("no majority of the voters has a plausible wall clock")
	}
	t.lowerTokenClockOffset(command)
	t.TokenFloor = max(t.TokenFloor, recovery.GetTokenFloor(), int64(t.clockToken+t.getTokenMargin())) // Guard CLOCK_FLOOR.
	t.Restoring, t.Directory.Recovery, t.Directory.TokenLimit = false, nil, max(t.Directory.TokenLimit, t.TokenFloor)
	if t.Version >= directory.MinimumHoldVersion && !t.HasNoPredecessor { // Lost entries may have created namespaces.
		t.Directory.MayReplaceCluster = true
	}
	if t.HasResidualValidity() && !t.HasNoPredecessor {
		t.recordLongPrefixValidity()
	}
	t.HasNoPredecessor, t.UnlistedNodes = false, nil
	t.completeDeferredDeletions()
	if t.HasTokenCursor() {
		t.getTokenSupply().coverFirstRanges()
	}
	for _, namespace := range t.Directory.Namespaces {
		if !needsOwner(namespace) || namespace.ResidualValidity != nil || !acceptsNamespaces(directory.FindGroup(t.Directory, namespace.HomeGroup)) ||
			t.checkLeaseExists(LeaseID{namespace.HomeGroup, namespace.Policy}) != nil {
			continue
		}
		if rejection := t.assignEmptyTable(namespace, namespace.HomeGroup); rejection != nil {
			return rejection
		}
		t.setFirstTokenRange(namespace)
	}
	return nil
}
