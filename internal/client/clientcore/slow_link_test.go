package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestSlowResponseCompletesTheOnlyTransmission(t *testing.T) {
	// gatewayTimeout is the longest time that a gateway takes to answer or reject.
	const gatewayTimeout = 11 * time.Second
	h := newHarness(t)
	read := newResult()
	h.core.StartQuery(&Query{Request: &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: "orders", Name: "a"}}, read)
	get := h.expectRequest(meridianv1.Operation_OPERATION_GET)
	waiter := h.requestLock()

	h.advanceTime(gatewayTimeout / 2)
	h.answerRequest(waiter.request, statusOK)
	h.NoError(waiter.err)
	h.advanceTime(gatewayTimeout / 2)
	h.answerRequest(get, statusOK)
	h.NoError(read.err)
	h.Empty(h.takeRequests())
}

func TestAcquisitionFailsWhenItsNamespaceSessionsKeepExpiring(t *testing.T) {
	h := newHarness(t)
	queued, failing := h.queueWaiter(), h.requestLock()
	retrying := h.startAcquisition(&Acquisition{Namespace: "orders", Name: "b", WaitForAvailability: true})
	h.advanceTime(testTTL)
	h.ErrorIs(failing.err, errPending)
	h.Len(h.takeRequests(), 3)

	h.advanceTime(testTTL)
	h.ErrorIs(failing.err, ErrUnavailable)
	h.ErrorIs(queued.err, errPending)
	h.ErrorIs(retrying.err, errPending)
	h.Len(h.takeRequests(), 2, "an ended namespace session needs no CANCEL")
}

func TestUnansweredCallIsSentAgainAfterTheResponseTimeout(t *testing.T) {
	h := newHarness(t)
	var err error
	h.session, err = h.core.NewSession(15*time.Second, "worker")
	h.NoError(err)
	waiter := h.requestLock()
	h.advanceTime(12 * time.Second)
	retry := h.expectRequest(operationAcquire)
	h.Equal(waiter.request.SessionId, retry.SessionId)
	h.Equal(waiter.request.AcquireId, retry.AcquireId)

	// The rejection does not cover the first transmission.
	h.answerRequest(retry, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED)
	h.expectRequest(operationCancel)
}
