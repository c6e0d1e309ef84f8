package simulation

import (
	"fmt"
	"time"
)

// NeighborInOrdinaryOverload is one of KnownIssues.
var NeighborInOrdinaryOverload = Scenario{"neighbor-in-ordinary-overload", runNeighborInOrdinaryOverload}

func init() { KnownIssues = append(KnownIssues, NeighborInOrdinaryOverload) }

// runNeighborInOrdinaryOverload checks the result of measureNeighborInOrdinaryOverload against its target.
//
// Expected: the slowest cycle of another identity's client takes at most twice as long as before.
func runNeighborInOrdinaryOverload(s *simulation) {
	electionCount, normalTime, overloadTime := s.measureNeighborInOrdinaryOverload()
	s.finishKnownIssue(overloadTime <= 2*normalTime, "the slowest cycle rises from %s to %s, with %d elections", normalTime, overloadTime, electionCount)
}

// WaitersAfterLostEvent is one of KnownIssues.
var WaitersAfterLostEvent = Scenario{"waiters-after-lost-event", runWaitersAfterLostEvent}

func init() { KnownIssues = append(KnownIssues, WaitersAfterLostEvent) }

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
	s.finishKnownIssue(maxCount <= waiterCount/2, "%d writes arrive within %s, for %d waiters", maxCount, interval, waiterCount)
}
