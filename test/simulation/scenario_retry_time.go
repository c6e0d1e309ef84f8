package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func init() {
	Directed = append(Directed, Scenario{"leader-change-during-minimum-hold", runLeaderChangeDuringMinimumHold})
}

// runLeaderChangeDuringMinimumHold kills the leader of a busy group, whose followers have an entry that they do not know to be committed.
//
// Expected: a try at the reported end of a minimum hold succeeds.
func runLeaderChangeDuringMinimumHold(s *simulation) {
	const hold = 5 * time.Second
	s.configureScript(3, 1, 1)
	s.timing.MaxClockDrift = 0.001
	s.startScript()
	s.waitUntil(s.checkMembersVote)
	leader, followers := s.splitMembers(s.groups[0])
	c := s.addClient(s.listGateways("a"), scriptDuration)
	tryLock := func(name string, minHold time.Duration) *lockRequest {
		request := &lockRequest{client: c}
		c.runStep(func() {
			acquisition := &clientcore.Acquisition{Namespace: scriptNamespace, Name: name, MinHoldMs: clock.ToMilliseconds(minHold), WaitForAvailability: true}
			c.acquire(acquisition, func(g *grant) { request.grant = g })
		})
		return request
	}
	s.runFor(hold) // A new table may first have to outlast a lost hold.
	s.releaseLock(s.waitForGrant(tryLock(scriptLock, hold)))
	s.runFor(exchangeTime)
	retryAt := s.now + clock.FromMilliseconds(s.getLockState(scriptNamespace).RetainedMs)
	s.dropMessages(newNodeSet(followers...), newNodeSet(leader), allKinds)
	tryLock("other", 0)
	s.runFor(exchangeTime)
	s.isolateNodes(newNodeSet(leader))
	s.runFor(retryAt - s.now + exchangeTime)
	retry := tryLock(scriptLock, 0)
	s.runFor(time.Second)
	s.expectCondition(retry.grant != nil, "the retry succeeds")
	s.finishScript()
}
