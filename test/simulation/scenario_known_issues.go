package simulation

import (
	"time"
)

// CheckKnownIssue is the Violation.Check of the one condition that a scenario of KnownIssues is expected to violate.
const CheckKnownIssue = "known issue"

// These scenarios are the expected failures of test/knownissues.
var (
	RestoreBesideUnlistedMajority = Scenario{"restore-beside-unlisted-majority", runRestoreBesideUnlistedMajority}
	RestoreAfterFastClocks        = Scenario{"restore-after-fast-clocks", runRestoreAfterFastClocks}

	KnownIssues = []Scenario{
		RestoreBesideUnlistedMajority, RestoreAfterFastClocks,
		MachinesWithOneHardwareID,
		LongStopDuringSplit, LongStopOfPinnedGroup, RebootedPeersWithMachinesDown, LateAttestationOfRestoredReplica,
		PowerFailureWithoutIDs, TakeoverAfterGroupRebuild,
		TakeoverBesideStalledGroup,
		FalseAttestationInRecovery,
		TakeoverAfterLongStopOfVoters, RecoveryWithWrongWallClocks,
	}
)

// startDefaultTimingScript starts regionCount regions, each with three machines that have every role.
func (s *simulation) startDefaultTimingScript(regionCount int) {
	s.configureOutages(regionCount)
	s.groupSizes[0], s.policies, s.hasSeparateVoters, s.hasSeparateGateways, s.votersPerRegion = 3, s.policies[:1], false, false, 3
	s.hasSharedNodes = false
	s.wanDelay, s.lanDelay, s.diskDelay = 125*time.Millisecond, min(s.lanDelay, time.Millisecond), min(s.diskDelay, 2*time.Millisecond)
	s.startScript()
	s.waitUntil(s.checkMembersVote)
}

// discardGrantHistory keeps the general checks from reporting a known issue as an unexpected violation.
func (s *simulation) discardGrantHistory() { delete(s.namespaces, scriptNamespace) }

// finishKnownIssue reports the known issue only after all other checks have passed.
func (s *simulation) finishKnownIssue(isCorrect bool, format string, values ...any) {
	s.finishScript()
	if !isCorrect {
		s.failCheck(CheckKnownIssue, format, values...)
	}
}

// runRestoreBesideUnlistedMajority replaces the only replica of a group. While its successor serves behind a
// partition, every other node returns to an image from before that, with a configuration that omits the successor.
//
// Expected: the restored side does not grant the lock while the other side's holder has it.
func runRestoreBesideUnlistedMajority(s *simulation) {
	held, servingSide := s.restoreBesideUnlistedReplica()
	s.isolateNodes(servingSide)
	s.discardGrantHistory()
	waiter := s.addWaiter("b")
	s.runFor(s.getRecoveryTime())
	if s.requireHeld(held); waiter.grant != nil {
		s.failCheck(CheckKnownIssue, "%s overlaps %s", waiter.grant, held)
	}
}

// runRestoreAfterFastClocks is restoreAfterFastClocks with a reboot of every emptied machine.
//
// Expected: the lock's token rises.
func runRestoreAfterFastClocks(s *simulation) {
	previous := s.restoreAfterFastClocks(1, 0, false)
	s.discardGrantHistory()
	next := s.waitForGrant(s.addContender("a"))
	s.finishKnownIssue(next.token > previous.token, "%s follows %s", next, previous)
}
