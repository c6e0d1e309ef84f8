package simulation

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
)

// BusyOwnerInRemoteOverload is one of KnownIssues.
var BusyOwnerInRemoteOverload = Scenario{"busy-owner-in-remote-overload", runBusyOwnerInRemoteOverload}

// runBusyOwnerInRemoteOverload lets an owner's own clients use two thirds of its capacity. Another region then
// overloads it, as one does that returns after a takeover.
//
// Expected: no request of the owner's own clients is rejected.
func runBusyOwnerInRemoteOverload(s *simulation) {
	const connectionsPerGateway, frameLength, phaseDuration = 200, 8, 8 * time.Second
	s.startFloodScript(3)
	f, rejectedCount := s.newFlooder(s.listGateways("a")[:1]), 0
	countRejections := func(items []byte) {
		var frame meridianv1.ResponseFrame
		s.expectCondition(frame.UnmarshalVT(items) == nil, "the responses are valid")
		for _, response := range frame.Responses {
			if response.Status == meridianv1.Status_STATUS_RESOURCE_EXHAUSTED {
				rejectedCount++
			}
		}
	}
	var connections []*floodConnection
	for _, n := range slices.Repeat(s.listGateways("a"), connectionsPerGateway) {
		gateway := n.roles[roleGateway]
		connections = append(connections, &floodConnection{gateway: gateway, route: gateway.router.NewConnection(routing.ConnectionOptions{
			Identity: clientIdentity, Deliver: countRejections,
		})})
	}
	s.capacity = slowOwnerCapacity
	isStopped := false
	s.pollUntil(s.capacity.costPerRequest*frameLength*3/2, func() bool {
		var frame []byte
		for index := range frameLength {
			request := &meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: scriptNamespace, Name: "a-lock-of-an-expired-session", SessionId: 2, Incarnation: 1, AcquireId: 1,
			}
			if index%2 == 1 {
				request.Operation, request.Token = meridianv1.Operation_OPERATION_RELEASE, 1
			}
			frame = f.appendRequest(frame, request)
		}
		drawItem(s.random, connections...).sendFrame(frame)
		return isStopped
	})
	s.runFor(phaseDuration)
	s.expectCondition(rejectedCount == 0, "the local load alone causes no rejection, but %d requests were rejected", rejectedCount)
	stopOverload := s.startOrdinaryOverload("b")
	s.runFor(phaseDuration)
	stopOverload()
	isStopped = true
	s.finishKnownIssue(rejectedCount == 0, "%d local requests were rejected", rejectedCount)
}

// NeighborInOrdinaryOverload is one of KnownIssues.
var NeighborInOrdinaryOverload = Scenario{"neighbor-in-ordinary-overload", runNeighborInOrdinaryOverload}

func init() { KnownIssues = append(KnownIssues, NeighborInOrdinaryOverload) }

// runNeighborInOrdinaryOverload lets one identity offer twice the owner's capacity, on many connections that each send little.
//
// Expected: the slowest cycle of another identity's client takes at most twice as long as before.
func runNeighborInOrdinaryOverload(s *simulation) {
	const connectionsPerGateway, frameLength, phaseDuration = 200, 8, 2 * time.Second
	s.startFloodScript(3)
	s.capacity = slowOwnerCapacity
	f, neighbor := s.newFlooder(slices.Repeat(s.listGateways("a"), connectionsPerGateway)), s.startNeighbor("a")
	measureSlowestCycle := func() time.Duration {
		s.runFor(phaseDuration)
		neighbor.slowestCycleTime = 0
		s.runFor(phaseDuration)
		return neighbor.slowestCycleTime
	}
	normalTime, electionCount, isStopped := measureSlowestCycle(), s.result.Counters["elections"], false
	s.pollUntil(s.capacity.costPerRequest*frameLength/2, func() bool {
		var frame []byte
		for range frameLength {
			frame = f.appendRequest(frame, &meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: scriptNamespace, Name: "a-lock-of-an-expired-session", SessionId: 2, Incarnation: 1, AcquireId: 1,
			})
		}
		drawItem(s.random, f.connections...).sendFrame(frame)
		return isStopped
	})
	overloadTime := measureSlowestCycle()
	isStopped = true
	s.finishKnownIssue(overloadTime <= 2*normalTime, "the slowest cycle rises from %s to %s, with %d elections",
		normalTime, overloadTime, s.result.Counters["elections"]-electionCount)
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
