package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
)

func init() {
	Directed = append(Directed,
		Scenario{"early-reply-without-majority", runEarlyReplyWithoutMajority},
		Scenario{"early-reply-before-leader-sync", runEarlyReplyBeforeLeaderSync},
		Scenario{"early-reply-before-commit", runEarlyReplyBeforeCommit},
		Scenario{"early-grant-to-waiter", runEarlyGrantToWaiter},
		Scenario{"early-reply-without-notices", runEarlyReplyWithoutNotices},
		Scenario{"early-apply-needs-snapshot", runEarlyApplyNeedsSnapshot},
		Scenario{"early-apply-with-stalled-disks", runEarlyApplyWithStalledDisks},
		Scenario{"ended-session-with-stalled-disks", runEndedSessionWithStalledDisks},
	)
}

// waitForEarlyApply returns the leader of g, once that has applied an uncommitted entry.
func (s *simulation) waitForEarlyApply(g *group) *role {
	leader := g.findLeader()
	s.waitForInstant("the leader applies an entry early", leader.member.HasUncommittedState)
	return leader
}

// runEarlyReplyWithoutMajority lets only the leader and one follower of five replicas sync a grant, for a local and then for
// a remote client. Both are then cut off from the others, and return after the lock was granted again.
//
// Expected: the first client gets no grant, a read shows none, and the deposed leader restores its state from its log.
func runEarlyReplyWithoutMajority(s *simulation) {
	s.tuning.RetainedLogSize = 1 << 20 // No snapshot from the next leader replaces the state.
	g, _, _ := s.startGroupScript(5)
	for _, region := range []string{"a", "b"} {
		leader, followers := s.splitMembers(g)
		s.separateNodes(newNodeSet(leader, followers[0]), newNodeSet(followers[1:]...), logKinds)
		first := s.addContender(region)
		deposed := s.waitForEarlyApply(g)
		s.addReader("a")
		s.runFor(exchangeTime)
		s.expectWaiting(first)

		counters := map[string]uint64{}
		deposed.member.AddCounters(counters)
		rollbackCount := counters["state_rollbacks"]
		s.isolateNodes(newNodeSet(leader, followers[0]))
		s.waitForGrant(s.addContender("a"))
		s.healNetwork()
		s.waitForGrant(first)
		s.waitUntil(s.checkMembersConverged)
		deposed.member.AddCounters(counters)
		s.expectCondition(counters["state_rollbacks"] == rollbackCount+1, "%s has restored its state once", deposed)
		s.runFor(2 * scriptDuration) // The gateways accept early replies again.
	}
	s.finishScript()
}

// runEarlyReplyBeforeLeaderSync stalls the leader's disk while only one of its two followers gets a grant.
//
// Expected: the client gets the grant only after the leader's sync.
func runEarlyReplyBeforeLeaderSync(s *simulation) {
	g, leader, followers := s.startGroupScript(3)
	s.dropMessages(newNodeSet(leader), newNodeSet(followers[1]), logKinds)
	leader.stalledUntil = s.now + 4*exchangeTime
	request := s.addWaiter("a")
	s.waitForEarlyApply(g)
	s.runFor(exchangeTime)
	s.expectWaiting(request)
	s.waitForGrant(request)
	s.finishScript()
}

// runEarlyReplyBeforeCommit keeps the followers' acknowledgements from the leader, and then destroys it.
//
// Expected: the client gets its grant from the gateway's count, no read misses it, and the next leader keeps it.
func runEarlyReplyBeforeCommit(s *simulation) {
	g, leader, followers := s.startGroupScript(3)
	s.dropMessages(newNodeSet(followers...), newNodeSet(leader), kindAppendReply)
	request := s.addWaiter("a")
	applier := s.waitForEarlyApply(g)
	s.runFor(exchangeTime)
	s.expectGranted(request)
	s.expectCondition(applier.member.HasUncommittedState(), "the leader has not learned of the commit")
	s.addReader("a")
	s.addReader("b")
	s.runFor(exchangeTime)
	s.damageDisk(leader, s.now+time.Second, leader.eraseDisk)
	held, contender := s.waitForGrant(request), s.addContender("a")
	s.runFor(2 * scriptDuration)
	s.requireHeld(held)
	s.expectWaiting(contender)
	s.finishScript()
}

// runEarlyGrantToWaiter releases a lock while the followers' acknowledgements do not reach the leader. The waiter uses another gateway.
//
// Expected: that gateway counts the syncs too, and the waiter gets its grant.
func runEarlyGrantToWaiter(s *simulation) {
	s.configureScript(3, 1)
	s.hasSeparateGateways = false
	s.startScript()
	leader, followers := s.splitMembers(s.groups[0])
	var held, successor *grant
	for i, result := range []**grant{&held, &successor} {
		c := s.addClient(followers[i:i+1], scriptDuration)
		c.runStep(func() {
			c.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock, Wait: true}, func(g *grant) { *result = g })
		})
		s.runFor(exchangeTime)
	}
	s.dropMessages(newNodeSet(followers...), newNodeSet(leader), kindAppendReply)
	s.releaseLock(held)
	s.runFor(exchangeTime)
	s.expectCondition(successor != nil, "the waiter is granted the lock")
	s.finishScript()
}

// runEarlyReplyWithoutNotices cuts the followers off from the gateways.
//
// Expected: the leader's next tick releases the reply.
func runEarlyReplyWithoutNotices(s *simulation) {
	_, _, followers := s.startGroupScript(3)
	s.separateNodes(newNodeSet(followers...), newNodeSet(s.listGateways("a")...), allKinds)
	request := s.addWaiter("a")
	s.runFor(2 * exchangeTime)
	s.expectGranted(request)
	s.finishScript()
}

// runEarlyApplyNeedsSnapshot leaves a leader with an uncommitted entry in its state, and one follower that needs a snapshot.
//
// Expected: the leader sends a snapshot without that entry, and then commits it.
func runEarlyApplyNeedsSnapshot(s *simulation) {
	s.tuning.RetainedLogSize = 1
	g, leader, followers := s.startGroupScript(3)
	lag := s.separateNodes(newNodeSet(leader), newNodeSet(followers[1]), logKinds)
	for range 3 {
		s.waitForGrant(s.addContender("a"))
	}
	s.runFor(time.Second)
	followers[1].kill(s.now + time.Hour)
	s.runFor(time.Second)
	s.removeRules(lag...)
	s.dropMessages(newNodeSet(leader), newNodeSet(followers[0]), logKinds)
	request := s.addWaiter("a")
	s.waitForEarlyApply(g)
	followers[1].start()
	s.runFor(3 * s.timing.RegionalElectionTimeout) // A takeover would take longer.
	s.expectGranted(request)
	s.expectCondition(g.findLeader().node == leader, "%s still leads", leader)
	s.finishScript()
}

// runEarlyApplyWithStalledDisks stalls the followers' disks for two TTLs of a holder, with an uncommitted entry in the leader's state.
//
// Expected: the holder's renewals are answered meanwhile.
func runEarlyApplyWithStalledDisks(s *simulation) {
	const ttl = time.Second
	g, _, followers := s.startGroupScript(3)
	held := s.holdLock("a", ttl)
	for _, follower := range followers {
		follower.stalledUntil = s.now + 2*ttl
	}
	s.addWaiter("a")
	s.waitForEarlyApply(g)
	s.runFor(3 * ttl)
	s.requireHeld(held)
	s.finishScript()
}

// runEndedSessionWithStalledDisks stalls the followers' disks under a write, while a gRPC or HTTP caller renews a live
// session and an ended one in one call.
//
// Expected: the live session is renewed at once, and the other is not reported as expired until that write commits.
func runEndedSessionWithStalledDisks(s *simulation) {
	const liveID, endedID, stallDuration = 1, 2, time.Second
	g, _, followers := s.startGroupScript(3)
	executeCall := func(request *meridianv1.Request) (response *meridianv1.Response) {
		request.Namespace = scriptNamespace
		s.listGateways("a")[0].executeCall(request, func(received *meridianv1.Response, _ time.Duration) { response = received })
		s.runFor(2 * exchangeTime)
		if response == nil || response.Status != meridianv1.Status_STATUS_OK {
			s.failCheck(checkLiveness, "{%v} has the response {%v} after %s", request, response, 2*exchangeTime)
		}
		return response
	}
	opened := executeCall(&meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, SessionId: liveID, Attach: &meridianv1.Attach{Nonce: 1, TtlMs: uint32(scriptDuration.Milliseconds())},
	})
	expectRenewal := func(isEndFinal bool) {
		response := executeCall(&meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_RENEW, SingleUse: true,
			SessionIds: []uint64{endedID, liveID}, Incarnations: []uint64{opened.Incarnation, opened.Incarnation},
		})
		s.expectCondition(response.Renewals[0] == 0 && response.Renewals[1] != 0 && response.ValidityMs > 0 && response.Stale != isEndFinal,
			"{%v} renews only the live session, and has stale=%t", response, !isEndFinal)
	}
	stallEndsAt := s.now + stallDuration
	for _, follower := range followers {
		follower.stalledUntil = stallEndsAt
	}
	s.addWaiter("a")
	s.waitForEarlyApply(g)
	s.runFor(stallDuration / 5)
	expectRenewal(false)
	s.runFor(stallEndsAt + exchangeTime - s.now)
	expectRenewal(true)
	s.finishScript()
}
