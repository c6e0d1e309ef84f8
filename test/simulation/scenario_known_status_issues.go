package simulation

import (
	"encoding/json"
	"strings"
	"time"
)

// These scenarios are elements of KnownIssues that concern what operators are told.
var (
	TimeOfTakeover           = Scenario{"time-of-takeover", runTimeOfTakeover}
	NameOfLeaderlessElection = Scenario{"name-of-leaderless-election", runNameOfLeaderlessElection}
)

func init() { KnownIssues = append(KnownIssues, TimeOfTakeover, NameOfLeaderlessElection) }

// runTimeOfTakeover cuts off the owner, while every wall clock is correct.
//
// Expected: the takeover's record has the second in which it took place.
func runTimeOfTakeover(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	isTakenOver := func() bool { return s.getScriptNamespace().LastTakeover.GetDestinationGroup() != "" }
	s.pollUntil(time.Millisecond, func() bool {
		for _, n := range s.nodes {
			n.wallClockError = 0
		}
		return isTakenOver()
	})
	for _, n := range s.global.nodes { // A running voter ignores a forward step of its wall clock.
		n.kill(s.now + exchangeTime)
		s.runFor(3 * scriptDuration)
	}
	s.isolateNodes(s.selectRegion("a"))
	s.waitForInstant("the namespace changes owner", isTakenOver)
	lag := runStartTime.Add(s.now+s.wallTimeOffset-exchangeTime).Unix() - s.getScriptNamespace().LastTakeover.TimeSeconds
	s.finishKnownIssue(lag <= 0, "the recorded time is %d s early", lag)
}

// crashElectionSet kills the only member of a set of one election, and waits until status can report that.
func (s *simulation) crashElectionSet() (election string) {
	s.configureScript(1, 1, 1)
	s.startScript()
	f := &electionFleet{simulation: s, stoppedAt: map[string]time.Duration{}, region: "a", elections: []string{"only-election"}}
	member := f.addMember("")
	s.waitForCondition("the member leads", func() bool { return len(member.grants) > 0 })
	member.isStopped = true
	s.runFor(member.ttl + s.getRecoveryTime())
	return f.elections[0]
}

// runNameOfLeaderlessElection leaves one election without a leader.
//
// Expected: the report, from which the status page is built, names it.
func runNameOfLeaderlessElection(s *simulation) {
	election := s.crashElectionSet()
	report := s.buildStatusReport()
	text, err := json.Marshal(report)
	s.requireNoError(err)
	s.finishKnownIssue(strings.Contains(string(text), election), "the report counts %d leaderless, and names none", report.ElectionSets[0].LeaderlessCount)
}
