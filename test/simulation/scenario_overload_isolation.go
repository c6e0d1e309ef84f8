package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"busy-owner-in-remote-overload", runBusyOwnerInRemoteOverload},
		Scenario{"neighbor-overtakes-dominant-identity", runNeighborOvertakesDominantIdentity},
		Scenario{"handover-of-dominant-identity", runHandoverOfDominantIdentity},
	)
}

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
	stopOverload := s.startOrdinaryOverload("b", buildFirstGet)
	s.runFor(phaseDuration)
	stopOverload()
	isStopped = true
	s.expectCondition(rejectedCount == 0, "no local request is rejected, but %d were", rejectedCount)
	s.finishScript()
}

// measureNeighborInOrdinaryOverload lets one identity offer twice the owner's capacity, on many connections that each send little.
// It returns the elections that this causes, and the slowest cycle of another identity's client before and during it.
func (s *simulation) measureNeighborInOrdinaryOverload() (electionCount int, normalTime, overloadTime time.Duration) {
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
	normalTime = measureSlowestCycle()
	previousCount, isStopped := s.result.Counters["elections"], false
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
	overloadTime = measureSlowestCycle()
	isStopped = true
	return s.result.Counters["elections"] - previousCount, normalTime, overloadTime
}

// runNeighborOvertakesDominantIdentity checks the result of measureNeighborInOrdinaryOverload.
//
// Expected: the slowest cycle stays within what the log window allows, and the leader stays.
func runNeighborOvertakesDominantIdentity(s *simulation) {
	const maxSlowdown, granularity = 3, 30 * time.Millisecond
	electionCount, normalTime, overloadTime := s.measureNeighborInOrdinaryOverload()
	s.expectCondition(overloadTime <= maxSlowdown*normalTime+granularity, "the slowest cycle stays near %s, but takes %s", normalTime, overloadTime)
	s.expectCondition(electionCount == 0, "the leader stays")
	s.finishScript()
}

// runHandoverOfDominantIdentity is runHandoverInOverload beside another identity's writes, which make those of the overload bulk.
func runHandoverOfDominantIdentity(s *simulation) {
	s.runHandoverInOverload("a", func(f *flooder) *meridianv1.Request { return f.newAcquire(0) })
}
