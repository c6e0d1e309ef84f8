package simulation

import (
	"fmt"
	"time"
)

func init() {
	Directed = append(Directed, Scenario{"waiters-after-lost-event", runWaitersAfterLostEvent})
}

// runWaitersAfterLostEvent loses the event for one of the many locks that a client waits for.
//
// Expected: no 100 ms have more writes than half of the waiters.
func runWaitersAfterLostEvent(s *simulation) {
	const waiterCount, interval = 200, 100 * time.Millisecond
	s.configureScript(1, 1)
	s.startScript()
	holder, waiter := s.addClient(s.listGateways("a"), scriptDuration), s.addClient(s.listGateways("b"), scriptDuration)
	var held []*grant
	for _, c := range []*client{holder, waiter} {
		for index := range waiterCount {
			c.campaign(fmt.Sprint("election-", index), func(g *grant) { held = append(held, g) })
		}
		s.runFor(scriptDuration)
	}
	loss := s.dropMessages(newNodeSet(s.groups[0].nodes...), newNodeSet(s.listGateways("b")...), allKinds)
	s.releaseLock(held[0])
	s.runFor(interval)
	s.removeRules(loss)
	countWrites := func() uint64 { return s.groups[0].findLeader().replica.GetStatus().Counters["writes"] }
	var maxCount uint64
	for range 2 * scriptDuration / interval {
		previousCount := countWrites()
		s.runFor(interval)
		maxCount = max(maxCount, countWrites()-previousCount)
	}
	s.expectCondition(len(held) == waiterCount+1, "the waiter gets the released lock")
	s.expectCondition(maxCount <= waiterCount/2, "few writes arrive within %s for %d waiters, not %d", interval, waiterCount, maxCount)
	s.finishScript()
}
