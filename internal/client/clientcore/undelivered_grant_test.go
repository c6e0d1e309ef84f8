package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func (h *harness) acquireUndeliveredGrant(minHoldMs uint32) attempt {
	h.session.StopTimeout = time.Second
	grant := h.startAcquisition(&Acquisition{Namespace: "orders", Name: "a", MinHoldMs: minHoldMs, IsUndelivered: true})
	h.answerRequest(grant.request, statusOK)
	h.NoError(grant.err)
	return grant
}

func TestCloseCancelsAnUndeliveredGrantWithAHold(t *testing.T) {
	h := newHarness(t)
	grant := h.acquireUndeliveredGrant(60_000)
	h.session.Close(nil)
	h.Zero(grant.Deadline())
	cancellation := h.expectRequest(meridianv1.Operation_OPERATION_CANCEL)
	h.Equal(grant.request.AcquireId, cancellation.AcquireId)
	h.answerRequest(cancellation, statusOK)
	h.expectRequest(meridianv1.Operation_OPERATION_CLOSE_SESSION)
}

func TestCloseAwaitsNoReleaseOfAnUndeliveredGrant(t *testing.T) {
	h := newHarness(t)
	h.acquireUndeliveredGrant(0)
	h.session.Close(nil)
	h.expectRequest(meridianv1.Operation_OPERATION_CLOSE_SESSION)
}

func TestCloseKeepsTheHoldOfADeliveredGrant(t *testing.T) {
	h := newHarness(t)
	grant := h.acquireUndeliveredGrant(60_000)
	grant.IsUndelivered = false
	h.session.Close(nil)
	h.Empty(h.takeRequests())
	grant.Release("", nil)
	h.expectRequest(meridianv1.Operation_OPERATION_CLOSE_SESSION)
}
