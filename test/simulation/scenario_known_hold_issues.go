package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// These scenarios are elements of KnownIssues in which a new table lacks what an earlier one knew.
var (
	MinimumHoldAfterManyDeletions = Scenario{"minimum-hold-after-many-deletions", runMinimumHoldAfterManyDeletions}
	CrashedSetAfterTakeover       = Scenario{"crashed-set-after-takeover", runCrashedSetAfterTakeover}
)

func init() {
	KnownIssues = append(KnownIssues, MinimumHoldAfterManyDeletions, CrashedSetAfterTakeover)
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

// runMinimumHoldAfterManyDeletions creates a namespace with a new name, before and after more deletions than the directory remembers.
//
// Expected: both grant a minimum hold at once.
func runMinimumHoldAfterManyDeletions(s *simulation) {
	const deletionCount = 257
	s.configureScript(1, 1, 1)
	s.startScript()
	create := func(name string) {
		s.createNamespace(name)
		s.waitForCondition("the namespace has an owner", func() bool { return directory.FindNamespace(s.directory, name).GetGroup() != "" })
	}
	create("before")
	s.runFor(time.Second)
	s.expectGranted(s.requestWithMinimumHold("before", false))
	for index := range deletionCount {
		name := fmt.Sprint("deleted", index)
		create(name)
		s.deleteNamespace(name)
		s.waitForCondition("the namespace is deleted", func() bool { return directory.FindNamespace(s.directory, name) == nil })
	}
	create("after")
	s.runFor(2 * scriptDuration)
	request := s.requestWithMinimumHold("after", false)
	s.recordKnownIssue(request.grant != nil, "the first epoch is %d, and the acquisition fails: %v", directory.FindNamespace(s.directory, "after").Epoch, request.client.lastError)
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
