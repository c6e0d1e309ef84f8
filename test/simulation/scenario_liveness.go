package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// replaceLeader transfers the leadership of g to a random follower.
func (s *simulation) replaceLeader(g *group) {
	_, followers := s.splitMembers(g)
	successor := drawItem(s.random, followers...)
	s.transferLeadership(g, successor)
	s.waitForCondition("leadership is transferred", successor.roles[roleReplica].member.IsLeader)
}

// runDeadHolderUnderElections keeps changing the leader after a holder's death.
//
// Expected: the session lasts at most one renewal interval and its tolerance longer than without them.
func runDeadHolderUnderElections(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	held, isRegranted := s.holdLock("a", scriptDuration), false
	held.client.isStopped = true
	s.requestLock("b", scriptDuration, func(*grant) { isRegranted = true })
	drift := s.timing.MaxClockDrift
	maxWait := drift.AddMargin(drift.AddMargin(scriptDuration) + scriptDuration/protocol.RenewalsPerTTL + 300*time.Millisecond)
	s.scheduleAfter(maxWait, func() {
		if !isRegranted {
			s.failCheck(checkLiveness, "%s was not replaced within %s of its client's death", held, maxWait)
		}
	})
	for termDuration := s.random.drawLogDuration(2*exchangeTime, scriptDuration); !isRegranted; {
		s.runFor(termDuration)
		s.operator.runStep(func() { s.operator.validateToken(held) })
		s.replaceLeader(s.groups[0])
	}
	s.finishScript()
}

// runFrozenWaiters releases a lock whose first waiters have stopped with open connections.
//
// Expected: the first running waiter is granted the lock within maxHandoverDelay.
func runFrozenWaiters(s *simulation) {
	const maxHandoverDelay = 500 * time.Millisecond
	s.configureScript(3, 1)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	for range 1 + s.random.IntN(3) {
		waiter := s.addWaiter("a").client
		s.runFor(2 * exchangeTime)
		waiter.isStopped = true
	}
	successor := s.addWaiter("b")
	s.runFor(s.timing.MaxClockDrift.AddMargin(maxHandoverDelay))
	s.releaseLock(held)
	s.runFor(s.timing.MaxClockDrift.AddMargin(maxHandoverDelay))
	if successor.grant == nil {
		s.failCheck(checkLiveness, "frozen waiters delayed the successor of %s by more than %s", held, maxHandoverDelay)
	}
	s.finishScript()
}

// runNearestFailover cuts off the owner, whose links to all but one region are long.
//
// Expected: that region takes over.
func runNearestFailover(s *simulation) {
	s.configureScript(3, 1, 1)
	s.startScript()
	nearest := drawItem(s.random, "b", "c")
	for fromIndex, from := range s.nodes {
		for toIndex, to := range s.nodes {
			if from.Region == "a" && to.Region != "a" && to.Region != nearest {
				s.network.links[fromIndex][toIndex].delay = exchangeTime
			}
		}
	}
	// Restarted replicas have no earlier measurements.
	for _, n := range s.groups[0].nodes {
		n.kill(s.now + exchangeTime)
	}
	s.waitForPromiseExpiry()
	owner := s.selectRegion("a")
	s.isolateNodes(owner)
	s.waitForOwner("b", "c")
	if group := s.getScriptNamespace().Group; group != nearest {
		s.failCheck(checkLiveness, "the namespace failed over to %s, expected the nearest region, %s", group, nearest)
	}
	s.finishScript()
}
