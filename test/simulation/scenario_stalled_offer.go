package simulation

import "time"

func init() {
	Directed = append(Directed, Scenario{"offer-behind-stalled-commit", runOfferBehindStalledCommit})
}

// runOfferBehindStalledCommit releases a lock with two quiet waiters while the followers' disks stall for longer than an offer's timeout.
//
// Expected: the first waiter gets the lock, although the second is nearer.
func runOfferBehindStalledCommit(s *simulation) {
	const ttl, stallDuration = 10 * time.Second, 600 * time.Millisecond
	s.configureScript(3, 1, 1)
	s.timing.DelegationDuration, s.timing.RegionalElectionTimeout, s.wanDelay = ttl, time.Second, 50*time.Millisecond
	s.timing.GlobalElectionTimeout = time.Second
	s.startScript()
	s.waitUntil(s.checkMembersVote)
	held, first := s.holdLock("a", ttl), s.requestLock("b", ttl, func(*grant) {})
	s.runFor(time.Second)
	second := s.requestLock("a", ttl, func(*grant) {})
	s.runFor(time.Second)
	_, followers := s.splitMembers(s.groups[0])
	for _, n := range followers {
		n.stalledUntil = s.now + stallDuration
	}
	s.releaseLock(held)
	s.runFor(2 * time.Second)
	s.expectWaiting(second)
	s.releaseLock(s.waitForGrant(first))
	s.waitForGrant(second)
	s.finishScript()
}
