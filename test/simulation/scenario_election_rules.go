package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// runElectorRules lengthens the list of elections, fails every term, and ends most members.
//
// Expected: each event stays within its limit on new terms or on the time without a leader.
func runElectorRules(s *simulation) {
	const electionCount, memberCount, exitCount, failureDuration = 40, 10, 8, 30 * time.Second
	s.configureScript(3, 1)
	s.startScript()
	s.startAgent("a", 0)
	s.runFor(exchangeTime)
	f := &electionFleet{simulation: s, stoppedAt: map[string]time.Duration{}, region: "a"}
	f.numberElections(0, electionCount-1)
	for range memberCount {
		f.addMember("")
	}
	s.waitUntil(f.newStabilityCheck())

	clear(f.stoppedAt)
	f.numberElections(0, electionCount)
	f.declareElections()
	s.waitUntil(f.newStabilityCheck())
	if delete(f.stoppedAt, f.elections[electionCount-1]); len(f.stoppedAt) > 0 {
		s.failCheck(checkLiveness, "adding one election ended terms of %d others", len(f.stoppedAt))
	}

	for _, m := range f.members[:exitCount] {
		m.exitProcess()
	}
	f.members = f.members[exitCount:]
	f.requireLeadersWithin(5*exchangeTime, "the exit of most members")

	// An election is retried three times at once, and then after 0.25 s, doubling up to 8 s.
	f.requireTermLimit("every term fails", 12*electionCount, func() {
		for range len(f.members) {
			f.members[0].exitProcess()
			f.replaceMember(f.members[0]).failsUntil = s.now + failureDuration
		}
		s.runFor(failureDuration)
	})
	f.requireLeadersWithin(15*time.Second, "the last failure")
	f.stopMembers()
	s.finishScript()
}

func (f *electionFleet) requireLeadersWithin(timeout time.Duration, event string) {
	f.runFor(timeout)
	leaderCount := 0
	for _, m := range f.members {
		leaderCount += len(m.grants)
	}
	if leaderCount != len(f.elections) {
		f.failCheck(checkLiveness, "%d of %d elections have a leader %s after %s", leaderCount, len(f.elections), timeout, event)
	}
}

// runFrozenWaitersAfterMove has waiters to which the new owner has no route.
//
// Expected: they time out together, and not one after another.
func runFrozenWaitersAfterMove(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	maxHandoverDelay := s.timing.MaxClockDrift.AddMargin(500 * time.Millisecond)
	held, frozenCount := s.holdLock("a", scriptDuration), 30
	waiters := s.queueWaiters(frozenCount+1, func(g *grant) { held = g })
	for _, waiter := range waiters[:frozenCount] {
		waiter.isStopped = true
	}
	s.moveNamespace(&meridianv1.MoveNamespace{Name: scriptNamespace, Region: "b"})
	s.waitForOwner("b")
	s.runFor(maxHandoverDelay)
	held.client.runStep(func() { held.release("") })
	if s.runFor(maxHandoverDelay); held.client != waiters[frozenCount] {
		s.failCheck(checkLiveness, "frozen waiters delayed the successor of %s by more than %s", held, maxHandoverDelay)
	}
	s.finishScript()
}

func (s *simulation) queueWaiters(count int, onGrant func(*grant)) (waiters []*client) {
	for range count {
		s.requestLock("a", scriptDuration, onGrant)
		waiters = append(waiters, s.clients[len(s.clients)-1])
		s.runFor(2 * exchangeTime)
	}
	return waiters
}

// runSkippedWaiter pauses the first waiter during its turn.
//
// Expected: it loses only that turn.
func runSkippedWaiter(s *simulation) {
	const pauseDuration = 1500 * time.Millisecond
	s.configureScript(3, 1)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	waiters := s.queueWaiters(3, func(g *grant) { held = g })
	waiters[0].pauseUntil(s.now + pauseDuration)
	s.runFor(pauseDuration / 2)
	for _, expected := range []*client{waiters[1], waiters[0], waiters[2]} {
		released := held
		released.client.runStep(func() { released.release("") })
		if s.runFor(pauseDuration); held.client != expected {
			s.failCheck(checkLiveness, "%s followed %s, expected a grant to %s", held, released, expected.name)
		}
	}
	s.finishScript()
}
