package simulation

import (
	"time"
)

// CheckKnownIssue is the Violation.Check of the one condition that a scenario of KnownIssues is expected to violate.
const CheckKnownIssue = "known issue"

// KnownIssues are the expected failures of test/knownissues.
var KnownIssues = []Scenario{
	LongStopDuringSplit, LongStopOfPinnedGroup, RebootedPeersWithMachinesDown, LateAttestationOfRestoredReplica,
	TakeoverAfterGroupRebuild, TakeoverBesideStalledGroup, TakeoverAfterLongStopOfVoters, RecoveryWithWrongWallClocks,
	RejoinOfUnrecordedGroup, RevertToReplacedStore, BusyOwnerInRemoteOverload,
}

// startDefaultTimingScript starts regionCount regions, each with three machines that have every role.
func (s *simulation) startDefaultTimingScript(regionCount int) {
	s.configureOutages(regionCount)
	s.groupSizes[0], s.policies, s.hasSeparateVoters, s.hasSeparateGateways, s.votersPerRegion = 3, s.policies[:1], false, false, 3
	s.hasSharedNodes = false
	s.wanDelay, s.lanDelay, s.diskDelay = 125*time.Millisecond, min(s.lanDelay, time.Millisecond), min(s.diskDelay, 2*time.Millisecond)
	s.startScript()
	s.waitUntil(s.checkMembersVote)
}

// finishKnownIssue reports the known issue only after all other checks have passed.
func (s *simulation) finishKnownIssue(isCorrect bool, format string, values ...any) {
	s.finishScript()
	if !isCorrect {
		s.failCheck(CheckKnownIssue, format, values...)
	}
}
