package simulation

import "time"

// OfferBehindPausedGateway is one of KnownIssues.
var OfferBehindPausedGateway = Scenario{"offer-behind-paused-gateway", runOfferBehindPausedGateway}

// offerStallDuration exceeds an offer's timeout.
const offerStallDuration = 600 * time.Millisecond

func init() {
	Directed = append(Directed, Scenario{"offer-behind-stalled-commit", runOfferBehindStalledCommit}, Scenario{"offer-of-paused-group", runOfferOfPausedGroup})
	KnownIssues = append(KnownIssues, OfferBehindPausedGateway)
}

// startQuietWaiters returns a grant in region a, and its waiters in the regions b and a.
func (s *simulation) startQuietWaiters() (held *grant, first, second *lockRequest) {
	const ttl = 10 * time.Second
	s.configureScript(3, 1, 1)
	s.timing.DelegationDuration, s.timing.RegionalElectionTimeout, s.wanDelay = ttl, time.Second, 50*time.Millisecond
	s.timing.GlobalElectionTimeout = time.Second
	s.startScript()
	s.waitUntil(s.checkMembersVote)
	held, first = s.holdLock("a", ttl), s.requestLock("b", ttl, func(*grant) {})
	s.runFor(time.Second)
	second = s.requestLock("a", ttl, func(*grant) {})
	s.runFor(time.Second)
	return held, first, second
}

func (s *simulation) expectGrantsInOrder(first, second *lockRequest) {
	s.runFor(2 * time.Second)
	s.expectWaiting(second)
	s.releaseLock(s.waitForGrant(first))
	s.waitForGrant(second)
	s.finishScript()
}

// runOfferBehindStalledCommit releases a lock with two quiet waiters while the followers' disks stall for longer than an offer's timeout.
//
// Expected: the first waiter gets the lock, although the second is nearer.
func runOfferBehindStalledCommit(s *simulation) {
	held, first, second := s.startQuietWaiters()
	_, followers := s.splitMembers(s.groups[0])
	for _, n := range followers {
		n.stalledUntil = s.now + offerStallDuration
	}
	s.releaseLock(held)
	s.expectGrantsInOrder(first, second)
}

// runOfferOfPausedGroup pauses every replica while the offer is on its way to the first waiter. The leader's timer then precedes its answer.
//
// Expected: the same.
func runOfferOfPausedGroup(s *simulation) {
	held, first, second := s.startQuietWaiters()
	s.releaseLock(held)
	s.runFor(s.wanDelay / 2)
	for _, n := range s.groups[0].nodes {
		n.pauseUntil(s.now + offerStallDuration)
	}
	unread := s.holdMessages(newNodeSet(s.listGateways("b")...), allNodes, allKinds)
	s.runFor(offerStallDuration + exchangeTime)
	s.removeRules(unread)
	s.expectGrantsInOrder(first, second)
}

// runOfferBehindPausedGateway pauses the first waiter's gateway instead.
//
// Expected: the same.
func runOfferBehindPausedGateway(s *simulation) {
	held, first, second := s.startQuietWaiters()
	for _, n := range s.listGateways("b") {
		n.pauseUntil(s.now + offerStallDuration)
	}
	s.releaseLock(held)
	s.runFor(2 * time.Second)
	s.finishKnownIssue(first.grant != nil, "the first waiter still waits, and the second has the lock: %t", second.grant != nil)
}
