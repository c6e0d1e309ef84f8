package simulation

import (
	"encoding/json"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func init() {
	Directed = append(Directed,
		Scenario{"time-of-takeover", runTimeOfTakeover},
		Scenario{"name-of-leaderless-election", runNameOfLeaderlessElection},
		Scenario{"diagnosis-of-deferred-waiter", runDiagnosisOfDeferredWaiter},
	)
}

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
	s.expectCondition(lag <= 0 && lag >= -1, "the recorded time is that of the takeover, and not %d s earlier", lag)
	s.finishScript()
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
	s.expectCondition(strings.Contains(string(text), election), "the report names the leaderless election")
	s.finishScript()
}

// runDiagnosisOfDeferredWaiter requests one lock with a minimum hold just after a takeover.
//
// Expected: the diagnosis of that lock names the minimum hold.
func runDiagnosisOfDeferredWaiter(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	s.takeOverAndHeal()
	s.expectWaiting(s.requestWithMinimumHold(scriptNamespace, true))
	state := s.getLockState()
	observed := clusterstatus.LockObservation{Namespace: scriptNamespace, State: state}
	reader := s.addClient(s.listGateways("b"))
	reader.runStep(func() {
		list := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS}
		reader.sendQuery(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, Namespace: scriptNamespace, List: list}, func(query *clientcore.Query, err error) {
			s.requireNoError(err)
			observed.Waiters = query.Page.Waiters
		})
	})
	s.waitForCondition("the waiter is listed", func() bool { return observed.Waiters != nil })
	diagnosis := s.buildStatusReport().DiagnoseLock(observed)
	s.expectCondition(diagnosis.Code == "waiters_suspended" && strings.Contains(diagnosis.Reason, "minimum hold"), "the diagnosis names the minimum hold: %q", diagnosis.Reason)
}
