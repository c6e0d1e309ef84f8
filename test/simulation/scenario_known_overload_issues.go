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
