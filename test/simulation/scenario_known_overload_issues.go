package simulation

import (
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
