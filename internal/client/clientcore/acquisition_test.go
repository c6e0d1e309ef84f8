package clientcore

import (
	"context"
	"errors"
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestRetryKeepsAcquireIDAndBacksOff(t *testing.T) {
	h := newHarness(t)
	waiter := h.requestLock()
	h.answerRequest(waiter.request, statusRetry)
	for range 10 {
		retry := h.expectRequest(operationAcquire)
		h.Equal(waiter.request.AcquireId, retry.AcquireId)
		h.answerRequest(retry, statusRetry)
		h.Empty(h.takeRequests())
		h.advanceTime(100 * time.Millisecond)
	}
	h.answerRequest(waiter.request, statusOK)
	h.ErrorIs(waiter.err, errPending, "a response to a superseded ID must be ignored")
	h.answerRequest(h.expectRequest(operationAcquire), statusOK)
	h.NoError(waiter.err)
}

func TestRejectionIsCanceledOnlyIfOutcomeIsUnknown(t *testing.T) {
	for _, test := range []struct {
		status                 meridianv1.Status
		isRetry, expectsCancel bool
		expected               error
	}{
		{statusUnavailable, false, true, ErrUnavailable},
		{meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, false, false, ErrResourceExhausted},
		{meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, true, true, ErrResourceExhausted},
		{meridianv1.Status_STATUS_LOCKED, true, false, ErrLocked},
		{meridianv1.Status_STATUS_NOT_FOUND, false, false, ErrNotFound},
		{meridianv1.Status_STATUS_PERMISSION_DENIED, true, true, ErrPermissionDenied},
	} {
		h := newHarness(t)
		waiter := h.requestLock()
		request := waiter.request
		if test.isRetry {
			h.core.SetConnected(h.core.Now())
			request = h.expectRequest(operationAcquire)
		}
		response := newResponse(request, test.status)
		response.Message, response.RetryAfterMs = "owner us-east", 40
		h.deliverResponse(response)
		h.ErrorIs(waiter.err, test.expected)
		h.ErrorContains(waiter.err, "owner us-east")
		statusError, _ := errors.AsType[*StatusError](waiter.err)
		h.Equal(40*time.Millisecond, statusError.RetryAfter)
		if test.expectsCancel {
			h.Equal(request.AcquireId, h.expectRequest(operationCancel).AcquireId)
		}
		h.Empty(h.takeRequests())
	}
}

func TestRejectionThrottlesOnlyNewAcquisitions(t *testing.T) {
	h := newHarness(t)
	grant, rejected := h.acquireGrant(), h.requestLock()
	h.deliverResponse(&meridianv1.Response{Id: rejected.request.Id, Status: meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, RetryAfterMs: 50})

	failing, retrying := newResult(), newResult()
	h.session.Acquire(&Acquisition{Namespace: "orders", Name: "b"}, failing)
	h.session.Acquire(&Acquisition{Namespace: "orders", Name: "c", WaitForAvailability: true}, retrying)
	h.Empty(h.takeRequests())
	h.ErrorIs(failing.err, ErrResourceExhausted)
	grant.Release("", nil)
	h.expectRequest(operationRelease)
	h.startAcquisition(&Acquisition{Namespace: "other", Name: "a"})

	h.advanceTime(60 * time.Millisecond)
	h.answerRequest(h.expectRequest(operationAcquire), statusOK)
	h.NoError(retrying.err)
}

func TestUnavailableIsRetriedIfQueuedOrRequested(t *testing.T) {
	h := newHarness(t)
	queued := h.queueWaiter()
	retrying := h.startAcquisition(&Acquisition{Namespace: "orders", Name: "b", WaitForAvailability: true})
	h.core.SetConnected(h.core.Now())
	for _, request := range h.takeRequests() {
		h.deliverResponse(&meridianv1.Response{Id: request.Id, Status: statusUnavailable, RetryAfterMs: 200})
	}
	h.advanceTime(200 * time.Millisecond)
	h.Empty(h.takeRequests())
	h.advanceTime(100 * time.Millisecond)
	h.Len(h.takeRequests(), 2)
	h.ErrorIs(queued.err, errPending)
	h.ErrorIs(retrying.err, errPending)
}

func TestCancelIsRetriedAndIgnoresRacingGrant(t *testing.T) {
	h := newHarness(t)
	waiter := h.queueWaiter()
	waiter.Cancel(context.Canceled)
	h.deliverResponse(newGrantEvent(waiter.request, 1))
	h.ErrorIs(waiter.err, context.Canceled)
	h.answerRequest(h.expectRequest(operationCancel), statusUnavailable)
	h.advanceTime(100 * time.Millisecond)
	h.answerRequest(h.expectRequest(operationCancel), statusOK)
	h.advanceTime(responseTimeout)
	h.Empty(h.takeRequests())
}

func TestOneCleanupRetriesForAllDuringOutage(t *testing.T) {
	h := newHarness(t)
	for range 100 {
		h.answerRequest(h.requestLock().request, statusUnavailable)
		h.answerRequest(h.expectRequest(operationCancel), statusUnavailable)
	}
	h.advanceTime(time.Second)
	h.answerRequest(h.expectRequest(operationCancel), statusOK)
	h.Len(h.takeRequests(), 99)
}

func TestCallsFailWithoutConnection(t *testing.T) {
	h := newHarness(t)
	queued, sent, unsent := h.queueWaiter(), h.requestLock(), newResult()
	h.core.SetDisconnected(errors.New("connection refused"))
	h.session.Acquire(&Acquisition{Namespace: "orders", Name: "c"}, unsent)
	h.advanceTime(unavailableTimeout)
	h.ErrorIs(sent.err, ErrUnavailable)
	h.ErrorContains(unsent.err, "connection refused")
	h.Empty(h.takeRequests())
	h.Empty(h.renewals)

	h.core.SetConnected(h.core.Now())
	requests := h.takeRequests()
	h.Len(requests, 2)
	h.Equal(queued.request.AcquireId, requests[0].AcquireId)
	h.Equal(operationCancel, requests[1].Operation)
	h.Len(h.renewals, 1)
}

func TestGrantEventMayPrecedeQueuedAndRepeat(t *testing.T) {
	h := newHarness(t)
	deadline := h.acquireGrant().Deadline()
	h.advanceTime(time.Second)
	waiter := h.requestLock()
	h.deliverResponse(newGrantEvent(waiter.request, 1))
	h.Equal(deadline, waiter.Deadline())
	h.answerRequest(waiter.request, statusQueued)
	h.deliverResponse(newGrantEvent(waiter.request, 1))
	h.NoError(waiter.err)
	h.Equal(getToken(waiter.request), waiter.Token())
	h.Empty(h.takeRequests())
}

func TestGrantEventOnUnconfirmedNamespaceSessionNeedsResponse(t *testing.T) {
	h := newHarness(t)
	waiter := h.requestLock()
	h.deliverResponse(newGrantEvent(waiter.request, 1))
	h.answerRequest(waiter.request, statusQueued)
	h.ErrorIs(waiter.err, errPending)
	h.answerRequest(h.expectRequest(operationAcquire), statusOK)
	h.NoError(waiter.err)
}

func TestNotificationGapResendsWaiters(t *testing.T) {
	h := newHarness(t)
	granted := h.queueWaiter()
	h.queueWaiter()
	h.requestLock()
	h.deliverResponse(newGrantEvent(granted.request, 2))
	h.Len(h.takeRequests(), 2)

	for _, test := range []struct{ notificationCount, expectedResendCount int }{{2, 0}, {3, 2}, {3, 0}} {
		h.renewals = nil
		h.deliverResponse(&meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC})
		h.Len(h.renewals, 1)
		h.answerRenewal(h.renewals[0], testValidityMs, uint64(test.notificationCount)+1)
		h.Len(h.takeRequests(), test.expectedResendCount)
	}
}

func TestOffersAreAnsweredOnceAndBeforeTheWaitersOfAGap(t *testing.T) {
	h := newHarness(t)
	waiters := []attempt{h.queueWaiter(), h.queueWaiter(), h.queueWaiter(), h.queueWaiter()}
	var frame []byte
	for i, offered := range []attempt{waiters[3], waiters[1]} {
		offer := newGrantEvent(offered.request, 1<<32+uint64(i))
		offer.Event, offer.Token = meridianv1.Event_EVENT_RESYNC, 0
		frame = protocol.AppendItem(frame, offer)
	}
	h.NoError(h.core.Receive(h.core.Now(), frame))
	var acquireIDs []uint64
	for _, request := range h.takeRequests() {
		acquireIDs = append(acquireIDs, request.AcquireId)
	}
	h.Equal([]uint64{waiters[3].acquireID, waiters[1].acquireID, waiters[0].acquireID, waiters[2].acquireID}, acquireIDs)
}

func TestInvalidInputIsRejectedLocally(t *testing.T) {
	h := newHarness(t)
	for _, acquisition := range []*Acquisition{
		{Namespace: "orders"},
		{Namespace: "orders", Name: "a", AdditionalNames: []string{"a"}},
		{Namespace: "orders", Name: "a", Value: make([]byte, protocol.MaxValueSize+1)},
	} {
		done := newResult()
		h.session.Acquire(acquisition, done)
		h.Empty(h.takeRequests())
		h.ErrorIs(done.err, ErrInvalidArgument)
	}
	_, err := h.core.NewSession(time.Millisecond, "")
	h.ErrorIs(err, ErrInvalidArgument)
	h.Error(h.core.Receive(h.core.Now(), []byte{0xff}))
}
