package clientcore

import (
	"testing"
	"time"
)

const testStopTimeout = 500 * time.Millisecond

func TestCloseWaitsForTheStopTimeoutOfAHeldGrant(t *testing.T) {
	for _, startClose := range []func(*harness){func(h *harness) { h.session.Close(nil) }, func(h *harness) { h.core.Close(nil) }} {
		h := newHarness(t)
		h.session.StopTimeout = testStopTimeout
		end := h.acquireGrant().observeEnd()
		startClose(h)
		h.ErrorIs(end.err, ErrClosed)
		h.core.SetConnected(h.core.Now()) // A reconnection sends unfinished calls again.
		h.advanceTime(testStopTimeout - time.Millisecond)
		h.Empty(h.takeRequests())
		h.advanceTime(time.Millisecond)
		h.expectRequest(operationClose)
	}
}

func TestCloseIsSentOnceEveryGrantIsReleased(t *testing.T) {
	h := newHarness(t)
	h.session.StopTimeout = testStopTimeout
	first, second := h.acquireGrant(), h.acquireGrant()
	h.session.Close(nil)
	first.Release("", nil)
	first.Release("", nil)
	h.Empty(h.takeRequests())
	second.Release("", nil)
	h.expectRequest(operationClose)
	h.advanceTime(testStopTimeout)
	h.Empty(h.takeRequests())
}

func TestCloseWithoutAGrantIsSentAtOnce(t *testing.T) {
	h := newHarness(t)
	h.session.StopTimeout = testStopTimeout
	h.queueWaiter()
	h.session.Close(nil)
	h.expectRequest(operationClose)
}

func TestCloseRenewsDuringALongStopTimeout(t *testing.T) {
	const step = 10 * time.Millisecond
	h := newHarness(t)
	h.session.StopTimeout = 3 * testTTL
	h.acquireGrant()
	h.core.Close(nil)
	for remaining := h.session.StopTimeout; remaining > 0; remaining -= step {
		h.Equal(remaining, h.core.GetCloseDelay())
		h.Empty(h.takeRequests())
		for _, renewal := range h.renewals {
			h.answerRenewal(renewal, testValidityMs, 1)
		}
		h.renewals = nil
		h.advanceTime(step)
	}
	h.expectRequest(operationClose)
	h.advanceTime(testTTL)
	h.Empty(h.renewals, "an unanswered close must not prolong the locks")
}
