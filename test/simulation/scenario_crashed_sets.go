package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func init() {
	Directed = append(Directed, Scenario{"crash-of-new-election-set", func(s *simulation) { s.runCrashOfElectionSet(0) }})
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
