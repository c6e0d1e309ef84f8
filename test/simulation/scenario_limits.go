package simulation

// These scenarios exceed a limit of the fault model, and check what is still promised beyond it.

import "time"

func init() {
	LongDirected = append(LongDirected,
		Scenario{"leader-change-on-slow-disks", runLeaderChangeOnSlowDisks},
		Scenario{"very-slow-syncs", runVerySlowSyncs},
		Scenario{"waiter-behind-delay-spike", runWaiterBehindDelaySpike},
	)
}

// runLeaderChangeOnSlowDisks kills a group's leader while each write takes about 4 s.
//
// Expected: the lock survives until the kill, and the group grants again once its disks have recovered.
func runLeaderChangeOnSlowDisks(s *simulation) {
	s.startDefaultTimingScript(3)
	held, normalDelay := s.holdLock("a", probeTTL), s.diskDelay
	leader, _ := s.splitMembers(s.groups[0])
	s.diskDelay = 7 * time.Second // A job takes 9/16 of this on average.
	s.runFor(2 * probeTTL)
	s.requireHeld(held)
	leader.kill(never)
	s.runFor(2 * probeTTL)
	s.diskDelay = normalDelay
	s.finishScript()
}

// runVerySlowSyncs makes each write take about two thirds of the delegation duration, without any other fault.
//
// Expected: the lock may be lost, but never has two holders.
func runVerySlowSyncs(s *simulation) {
	s.startDefaultTimingScript(3)
	s.holdLock("a", probeTTL)
	normalDelay := s.diskDelay
	s.diskDelay = 18 * time.Second // A job takes 9/16 of this on average.
	s.addRemoteContendersFor(6 * probeTTL)
	s.diskDelay = normalDelay
	s.finishScript()
}

// runWaiterBehindDelaySpike releases a lock during a spike of 2 s on the link to its first waiter's region.
//
// Expected: the second waiter passes it, but it keeps its position ahead of the third.
func runWaiterBehindDelaySpike(s *simulation) {
	s.startDefaultTimingScript(3)
	held := s.holdLock("a", probeTTL)
	remote := s.requestLock("b", probeTTL, func(*grant) {})
	s.runFor(serviceTimeout)
	second := s.requestLock("a", probeTTL, func(*grant) {})
	s.runFor(serviceTimeout)
	third := s.requestLock("a", probeTTL, func(*grant) {})
	s.runFor(serviceTimeout)
	s.addRuleUntil(s.now+2*time.Second, &rule{from: s.selectRegion("b"), to: s.selectRegion("a"), kinds: allKinds, effect: effectHold})
	s.runFor(time.Second / 2)
	s.releaseLock(held)
	s.waitForCondition("the second waiter is granted the lock", func() bool { return second.grant != nil })
	s.runFor(probeTTL / 2)
	s.releaseLock(second.grant)
	s.waitForCondition("the first waiter precedes the third", func() bool { return remote.grant != nil && third.grant == nil })
	s.finishScript()
}
