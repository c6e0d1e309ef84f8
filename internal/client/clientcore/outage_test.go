package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func (h *harness) suspendQuery(namespace string) {
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: namespace, Name: "a"}
	h.core.StartQuery(&Query{Request: request, WaitForAvailability: true}, newResult())
	h.deliverResponse(&meridianv1.Response{Id: h.expectRequest(request.Operation).Id, Status: statusUnavailable, Namespace: namespace, AnnouncesAvailability: true})
}

func TestSuspendedCallWaitsForTheEventOfItsNamespace(t *testing.T) {
	h := newHarness(t)
	h.suspendQuery("orders")
	h.suspendQuery("trades")
	h.advanceTime(maxSuspension/2 - time.Millisecond)
	h.Empty(h.takeRequests())
	h.Zero(h.core.CountAwaitedResponses(), "an awaited response would cause PING requests")

	h.deliverResponse(&meridianv1.Response{Event: meridianv1.Event_EVENT_AVAILABLE, Namespace: "trades"})
	resumed := h.expectRequest(meridianv1.Operation_OPERATION_GET)
	h.Equal("trades", resumed.Namespace)
	h.answerRequest(resumed, statusOK)

	h.advanceTime(maxSuspension / 2)
	h.Equal("orders", h.takeRequests()[0].Namespace)
}

func TestSessionIsAbandonedOnlyAtItsDeadline(t *testing.T) {
	h := newHarness(t)
	grant := h.acquireGrant()
	h.advanceTime(testTTL - protocol.MaxAbandonmentLead - time.Millisecond)
	h.Empty(h.abandonments)
	h.advanceTime(protocol.MaxAbandonmentLead)
	h.Len(h.abandonments, 1)
	h.Equal(grant.request.SessionId, h.abandonments[0].SessionId)

	h.acquireGrant()
	h.core.Close(nil)
	h.core.Abort()
	h.drainCore()
	h.Len(h.abandonments, 1, "the application may rely on the deadline of an aborted session")
}
