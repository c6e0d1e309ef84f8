package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// MoveDuringMinimumHold is one of KnownIssues.
var MoveDuringMinimumHold = Scenario{"move-during-minimum-hold", runMoveDuringMinimumHold}

func init() {
	KnownIssues = append(KnownIssues, MoveDuringMinimumHold)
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
	s.runFor(hold) // A new table may first have to outlast a lost hold.
	s.releaseLock(s.waitForGrant(s.tryLock(c, scriptLock, hold)))
	s.runFor(exchangeTime)
	retryAt := s.now + clock.FromMilliseconds(s.getLockState().RetainedMs)
	s.dropMessages(newNodeSet(followers...), newNodeSet(leader), allKinds)
	s.tryLock(c, "other", 0)
	s.runFor(exchangeTime)
	s.isolateNodes(newNodeSet(leader))
	s.runFor(retryAt - s.now + exchangeTime)
	retry := s.tryLock(c, scriptLock, 0)
	s.runFor(time.Second)
	s.expectCondition(retry.grant != nil, "the retry succeeds")
	s.finishScript()
}

// runMoveDuringMinimumHold moves a namespace with a retained lock to a distant region.
//
// Expected: the hold ends at the time that was reported before the move.
func runMoveDuringMinimumHold(s *simulation) {
	const hold = 10 * time.Second
	s.configureScript(1, 1, 1)
	s.timing.MaxClockDrift, s.wanDelay, s.timing.GlobalElectionTimeout = 0.001, 100*time.Millisecond, time.Second
	s.startScript()
	s.runFor(hold) // A new table may first have to outlast a lost hold.
	s.releaseLock(s.waitForGrant(s.tryLock(s.addClient(s.listGateways("a"), scriptDuration), scriptLock, hold)))
	s.runFor(exchangeTime)
	remainder := clock.FromMilliseconds(s.getLockState().RetainedMs)
	retryAt := s.now + remainder
	s.startMove("b")
	s.waitForOwner("b")
	s.runFor(retryAt - s.now + exchangeTime)
	state := s.getLockState()
	s.finishKnownIssue(state.RetainedToken == 0, "after the reported %s, the lock is retained for another %d ms", remainder, state.RetainedMs)
}

func (s *simulation) tryLock(c *client, name string, minHold time.Duration) *lockRequest {
	request := &lockRequest{client: c}
	c.runStep(func() {
		acquisition := &clientcore.Acquisition{Namespace: scriptNamespace, Name: name, MinHoldMs: clock.ToMilliseconds(minHold), WaitForAvailability: true}
		c.acquire(acquisition, func(g *grant) { request.grant = g })
	})
	return request
}
