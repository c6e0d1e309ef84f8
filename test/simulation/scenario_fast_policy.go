package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
)

// fastScriptTTL is the default of the client libraries.
const fastScriptTTL = 10 * time.Second

func init() {
	LongDirected = append(LongDirected,
		Scenario{"fast-takeover", runFastTakeover},
		Scenario{"takeover-after-change-to-fast", runTakeoverAfterChangeToFast},
		Scenario{"fast-lease-under-stalls", runFastLeaseUnderStalls},
	)
}

// startFastScript uses five regions, two witnesses, a round trip of up to 200 ms and the default timing.
func (s *simulation) startFastScript(policy string, hasExactClocks bool) {
	s.configureScript(3, 1, 1, 1, 1)
	s.policies, s.witnessCount, s.timing, s.wanDelay = []string{policy}, 2, config.DefaultTiming(), 100*time.Millisecond
	if hasExactClocks {
		s.clockMode = clocksExact
	}
	s.startScript()
	s.runFor(s.getPromiseTime())
}

func (s *simulation) setScriptPolicy(policy meridianv1.Policy) {
	s.moveNamespace(&meridianv1.MoveNamespace{Name: scriptNamespace, Policy: policy})
	s.waitForCondition("the policy changes", func() bool { return s.getScriptNamespace().Policy == policy })
}

// runFastTakeover cuts off the owner and, in half of the runs, a second region other than its secondary. One of them has the global leader.
//
// Expected: a waiter in a third region has the lock within 5.5 s.
func runFastTakeover(s *simulation) {
	s.startFastScript("fast", true)
	lostRegions := []string{"a", s.drawOtherRegion("a", "c", s.waitForCompleteCopy())}[:1+s.random.IntN(2)]
	s.moveGlobalLeader(lostRegions[len(lostRegions)-1])
	held := s.holdLock("a", fastScriptTTL)
	waiter := s.requestLock("c", fastScriptTTL, func(*grant) {})
	s.runFor(s.random.drawDuration(2*time.Second, 3*time.Second))
	for _, region := range lostRegions {
		s.isolateNodes(s.selectRegion(region))
	}
	s.runFor(maxFastTakeoverTime)
	s.expectLost(held)
	s.expectCondition(waiter.grant != nil, "the waiter has the lock")
	s.finishScript()
}

// runTakeoverAfterChangeToFast changes the policy in both directions under a holder whose TTL
// exceeds the fast duration. It cuts off the owner right after the last change to fast.
//
// Expected: no change ends the grant, and the takeover waits for its deadline from the longer lease.
func runTakeoverAfterChangeToFast(s *simulation) {
	s.startFastScript("any-peer", false)
	held := s.holdLock(drawItem(s.random, "a", "b"), s.timing.DelegationDuration)
	for _, policy := range []meridianv1.Policy{meridianv1.Policy_POLICY_FAST, meridianv1.Policy_POLICY_MAJORITY} {
		s.setScriptPolicy(policy)
		s.runFor(s.timing.DelegationDuration)
		s.requireHeld(held)
	}
	s.setScriptPolicy(meridianv1.Policy_POLICY_FAST)
	s.isolateNodes(s.selectRegion("a"))
	s.holdLock("c", fastScriptTTL)
	s.expectLost(held)
	s.finishScript()
}

// runFastLeaseUnderStalls stalls all links of the owner for 2 s, ten times.
//
// Expected: the namespace keeps its owner, and the holder its lock.
func runFastLeaseUnderStalls(s *simulation) {
	s.startFastScript("fast", true)
	held, owner := s.holdLock(drawItem(s.random, "a", "b"), fastScriptTTL), s.selectRegion("a")
	for range 10 {
		s.runFor(s.random.drawDuration(directory.DefaultFastDuration/2, directory.DefaultFastDuration))
		stalls := []*rule{s.holdMessages(owner, allNodes.without(owner), allKinds), s.holdMessages(allNodes.without(owner), owner, allKinds)}
		s.runFor(2 * time.Second)
		s.removeRules(stalls...)
	}
	s.runFor(directory.DefaultFastDuration)
	s.expectOwner("a")
	s.requireHeld(held)
	s.finishScript()
}
