package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"remote-share-of-dominant-identity", func(s *simulation) {
			s.runRemoteShareInLocalOverload(func(f *flooder) *meridianv1.Request { return f.newAcquire(0) })
		}},
		Scenario{"remote-share-in-local-overload", func(s *simulation) { s.runRemoteShareInLocalOverload(buildFirstGet) }},
	)
}

// runRemoteShareInLocalOverload lets the owner's own region overload it. Another region uses a twelfth of its capacity, with the same identity.
//
// Expected: nearly all remote writes are answered, and none is rejected.
func (s *simulation) runRemoteShareInLocalOverload(buildOtherRequest func(*flooder) *meridianv1.Request) {
	const connectionsPerGateway, frameLength, capacityDivisor, phaseDuration = 20, 2, 12, 10 * time.Second
	s.startFloodScript(3)
	f := s.newFlooder(s.listGateways("b")[:1])
	var sentCount, answeredCount, rejectedCount int
	countResponses := func(items []byte) {
		var frame meridianv1.ResponseFrame
		s.expectCondition(frame.UnmarshalVT(items) == nil, "the responses are valid")
		for _, response := range frame.Responses {
			if response.Status == meridianv1.Status_STATUS_SESSION_EXPIRED {
				answeredCount++
			} else if response.Id != 0 {
				rejectedCount++
			}
		}
	}
	var connections []*floodConnection
	for _, n := range slices.Repeat(s.listGateways("b"), connectionsPerGateway) {
		gateway := n.roles[roleGateway]
		connections = append(connections, &floodConnection{gateway: gateway, route: gateway.router.NewConnection(routing.ConnectionOptions{
			Identity: clientIdentity, Deliver: countResponses,
		})})
	}
	stopOverload := s.startOrdinaryOverload("a", buildOtherRequest)
	s.runFor(4 * time.Second)
	for end := s.now + phaseDuration; s.now < end; s.runFor(s.capacity.costPerRequest * frameLength * capacityDivisor) {
		var frame []byte
		for range frameLength {
			frame = f.appendRequest(frame, &meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: scriptNamespace, Name: "a-lock-of-an-expired-session", SessionId: 2, Incarnation: 1, AcquireId: 1,
			})
		}
		drawItem(s.random, connections...).sendFrame(frame)
		sentCount += frameLength
	}
	s.expectCondition(rejectedCount == 0 && answeredCount >= sentCount*9/10, "of %d remote writes, %d are answered and %d rejected", sentCount, answeredCount, rejectedCount)
	stopOverload()
	s.finishScript()
}
