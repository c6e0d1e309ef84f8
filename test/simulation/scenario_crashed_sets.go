package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func init() {
	Directed = append(Directed, Scenario{"crash-of-new-election-set", func(s *simulation) { s.runCrashOfElectionSet(0) }},
		Scenario{"crashed-set-after-takeover", runCrashedSetAfterTakeover}, Scenario{"recovered-set-after-takeover", runRecoveredSetAfterTakeover},
		Scenario{"set-recovered-in-another-group", runSetRecoveredInAnotherGroup})
}

// runCrashOfElectionSet kills the only member of a set, and the group's leader, once that member has led for termDuration.
//
// Expected: status warns that the election has no leader.
func (s *simulation) runCrashOfElectionSet(termDuration time.Duration) {
	s.configureScript(3, 1)
	s.startScript()
	leader, _ := s.splitMembers(s.groups[0])
	f := &electionFleet{simulation: s, stoppedAt: map[string]time.Duration{}, region: "a"}
	f.numberElections(0, 1)
	member := f.addMember("")
	s.waitForInstant("the member leads", func() bool { return len(member.grants) > 0 })
	s.runFor(termDuration)
	member.isStopped = true
	leader.kill(s.now + scriptDuration)
	s.runFor(member.ttl + s.getRecoveryTime())
	isReported := slices.ContainsFunc(s.buildStatusReport().Warnings, func(w clusterstatus.Warning) bool { return w.Code == "elections_leaderless" })
	if s.finishScript(); !isReported {
		s.failCheck(checkLiveness, "status has no warning elections_leaderless after a term of %s", termDuration)
	}
}

// runCrashedSetAfterTakeover kills the only member of an election set. A takeover follows.
//
// Expected: status warns that the election has no leader, before and after the takeover.
func runCrashedSetAfterTakeover(s *simulation) {
	s.crashElectionSet()
	isLeaderless := func(w clusterstatus.Warning) bool { return w.Code == "elections_leaderless" }
	s.expectCondition(slices.ContainsFunc(s.buildStatusReport().Warnings, isLeaderless), "status warns before the takeover")
	s.takeOverAndHeal()
	s.runFor(s.getRecoveryTime())
	report := s.buildStatusReport()
	s.expectCondition(slices.ContainsFunc(report.Warnings, isLeaderless), "status warns after the takeover")
	s.finishScript()
}

// runRecoveredSetAfterTakeover starts a member of a crashed set again, and stops it cleanly. A takeover follows.
//
// Expected: status does not list the set.
func runRecoveredSetAfterTakeover(s *simulation) {
	s.recoverAndStopSet(s.crashElectionSet())
	s.expectNoSetAfterTakeover()
}

// runSetRecoveredInAnotherGroup moves a crashed set to group b, and restarts the leader of group a, which has announced it.
// The set then runs again and stops cleanly. Its namespace returns, and a takeover follows.
//
// Expected: status does not list the set.
func runSetRecoveredInAnotherGroup(s *simulation) {
	election := s.crashElectionSet()
	s.startMove("b")
	s.waitForOwner("b")
	s.runFor(time.Second)
	s.groups[0].findLeader().node.kill(s.now + exchangeTime)
	s.runFor(s.getRecoveryTime())
	s.recoverAndStopSet(election)
	s.startMove("a")
	s.waitForOwner("a")
	s.runFor(scriptDuration)
	s.expectNoSetAfterTakeover()
}

func (s *simulation) recoverAndStopSet(election string) {
	f := &electionFleet{simulation: s, stoppedAt: map[string]time.Duration{}, region: "a", elections: []string{election}}
	member := f.addMember("")
	s.waitForCondition("the member leads", func() bool { return len(member.grants) > 0 })
	member.leaveSet()
	s.waitForCondition("the set is no longer listed", func() bool { return len(s.buildStatusReport().ElectionSets) == 0 })
}

func (s *simulation) expectNoSetAfterTakeover() {
	s.takeOverAndHeal()
	s.expectCondition(len(s.buildStatusReport().ElectionSets) == 0, "status lists no set after the takeover")
	s.finishScript()
}
