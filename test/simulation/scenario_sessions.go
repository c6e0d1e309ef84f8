package simulation

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// runDeposedLeader sends a read to a leader that was replaced while it was paused.
//
// Expected: it does not answer from its obsolete table, so the read shows the new holder.
func runDeposedLeader(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	leader, _ := s.splitMembers(s.groups[0])
	resumeAt := s.now + 4*s.timing.RegionalElectionTimeout
	s.pauseUnnoticed(leader, s.selectRegion("a"), resumeAt)
	s.holdLock("b", scriptDuration)
	s.addReader("a")
	s.runFor(max(resumeAt-s.now, 0) + exchangeTime)
	s.finishScript()
}

// runIsolatedDeposedLeader is runDeposedLeader, but the reader's gateway reaches no other replica,
// and the deposed leader receives no write, whose commit would delay its answer.
//
// Expected: it does not answer from its obsolete table.
func runIsolatedDeposedLeader(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	leader, followers := s.splitMembers(s.groups[0])
	resumeAt := s.now + 4*s.timing.RegionalElectionTimeout
	s.pauseUnnoticed(leader, s.selectRegion("a"), resumeAt)
	s.dropMessages(s.selectRegion("b"), newNodeSet(leader), allKinds)
	s.separateNodes(newNodeSet(s.listGateways("a")...), newNodeSet(followers...), allKinds)
	s.holdLock("b", scriptDuration)
	s.addReader("a")
	s.runFor(max(resumeAt-s.now, 0) + exchangeTime)
	s.finishScript()
}

// runDeadHolder expires, on fast clocks, a session that slow clocks rely on.
//
// Expected: the lock is granted again only after the grant and its validation have expired.
func runDeadHolder(s *simulation) {
	s.configureScript(3, 1)
	s.clockMode = clocksFastServers
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	held.client.isStopped = true
	s.operator.runStep(func() { s.operator.validateToken(held) })
	s.holdLock("a", scriptDuration)
	s.finishScript()
}

// runRepeatedElections keeps a lock through short terms and a long one.
// The last two leaders have not led before.
//
// Expected: the holder keeps the lock, and the contender waits.
func runRepeatedElections(s *simulation) {
	s.configureScript(5, 1)
	s.startScript()
	g := s.groups[0]
	_, followers := s.splitMembers(g)
	handOver := func(successors ...*node) {
		for _, successor := range successors {
			s.transferLeadership(g, successor)
			s.waitForCondition("leadership is transferred", successor.roles[roleReplica].member.IsLeader)
			s.runFor(exchangeTime)
		}
	}
	held := s.holdLock("a", protocol.MinSessionTTL)
	contender := s.addContender("b")
	s.runFor(2 * protocol.MinSessionTTL)
	handOver(followers[0], followers[1], followers[0], followers[1], followers[2])
	s.runFor(2 * protocol.MinSessionTTL)
	handOver(followers[3])
	s.runFor(protocol.MinSessionTTL)
	s.requireHeld(held)
	s.expectWaiting(contender)
	s.finishScript()
}

// runRenewalDuringExpiry renews a session whose expiry is proposed but not
// committed. The client core has given up by then, but other clients may not have.
//
// Expected: the renewal is rejected, or else the session survives.
func runRenewalDuringExpiry(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	opened := s.exchangeRequest(&meridianv1.Request{
		Id: 1, Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, Namespace: scriptNamespace,
		SessionId: 1, Attach: &meridianv1.Attach{Nonce: 1, TtlMs: clock.ToMilliseconds(protocol.MinSessionTTL)},
	})
	renewSession := func() (isRenewed bool) {
		return s.exchangeRequest(&meridianv1.Request{
			Id: 2, Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: scriptNamespace,
			SessionIds: []uint64{1}, Incarnations: []uint64{opened.Incarnation},
		}).Renewals[0] != 0
	}
	appends := s.holdMessages(newNodeSet(s.groups[0].nodes...), allNodes, kindAppend)
	s.runFor(2 * protocol.MinSessionTTL)
	wasRenewed := renewSession()
	s.removeRules(appends)
	s.runFor(exchangeTime)
	if wasRenewed && !renewSession() {
		s.failCheck(checkDurability, "a session expired within %s of an acknowledged renewal", exchangeTime)
	}
	s.finishScript()
}

// exchangeRequest sends request on a new connection, without a client core.
func (s *simulation) exchangeRequest(request *meridianv1.Request) *meridianv1.Response {
	var frame meridianv1.ResponseFrame
	gateway := s.listGateways("a")[0].roles[roleGateway]
	route := gateway.router.NewConnection(routing.ConnectionOptions{Deliver: func(items []byte) { s.requireNoError(frame.UnmarshalVT(items)) }})
	gateway.post(func() { s.requireNoError(gateway.router.SubmitFrame(route, protocol.AppendItem(nil, request))) })
	s.waitForCondition("the request is answered", func() bool { return len(frame.Responses) > 0 })
	return frame.Responses[0]
}
