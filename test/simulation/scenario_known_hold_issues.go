package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// These scenarios are elements of KnownIssues in which a new table lacks what an earlier one knew.
var (
	CrashedSetAfterTakeover = Scenario{"crashed-set-after-takeover", runCrashedSetAfterTakeover}
)

func init() {
	KnownIssues = append(KnownIssues, CrashedSetAfterTakeover)
}

// requestWithMinimumHold asks for scriptLock in region b, with a minimum hold of 1 h.
func (s *simulation) requestWithMinimumHold(namespace string, waits bool) *lockRequest {
	request := &lockRequest{client: s.addClient(s.listGateways("b"), scriptDuration)}
	request.client.runStep(func() {
		acquisition := &clientcore.Acquisition{Namespace: namespace, Name: scriptLock, Wait: waits, MinHoldMs: clock.ToMilliseconds(time.Hour)}
		request.client.acquire(acquisition, func(g *grant) { request.grant = g })
	})
	s.runFor(time.Second)
	return request
}

// takeOverAndHeal leaves the namespace in another region than a, with a new table.
func (s *simulation) takeOverAndHeal() {
	s.isolateNodes(s.selectRegion("a"))
	s.waitForOwner("b", "c")
	s.healNetwork()
	s.runFor(scriptDuration)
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
	s.finishKnownIssue(slices.ContainsFunc(report.Warnings, isLeaderless), "status has no warning, and lists %d election sets", len(report.ElectionSets))
}
