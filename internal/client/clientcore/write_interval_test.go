package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// runCalls completes acquires for duration, one at a time, and each after latency.
func (h *harness) runCalls(latency, duration time.Duration) {
	for range duration / latency {
		request := h.requestLock().request
		h.advanceTime(latency)
		h.answerRequest(request, statusOK)
	}
}

// newBusyHarness has a local owner, and minSpacedCallCount unanswered calls.
func newBusyHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.acquireGrant()
	for range minSpacedCallCount {
		h.requestLock()
	}
	return h
}

func TestWriteIntervalFollowsTheLatencyOfASlowLocalOwner(t *testing.T) {
	h := newBusyHarness(t)
	h.runCalls(20*time.Millisecond, time.Second)
	h.Zero(h.core.GetWriteInterval())
	h.runCalls(60*time.Millisecond, 2*time.Second)
	h.InDelta(10*time.Millisecond, h.core.GetWriteInterval(), float64(time.Millisecond))
	h.runCalls(200*time.Millisecond, time.Second)
	h.Equal(maxWriteInterval, h.core.GetWriteInterval())
	h.runCalls(5*time.Millisecond, 100*time.Millisecond)
	h.Zero(h.core.GetWriteInterval())
}

func TestWriteIntervalEndsWithoutSamples(t *testing.T) {
	h := newBusyHarness(t)
	h.runCalls(200*time.Millisecond, time.Second)
	h.NotZero(h.core.GetWriteInterval())
	h.advanceTime(latencyTimeout)
	h.Zero(h.core.GetWriteInterval())
}

func TestSingleStallCausesNoWriteInterval(t *testing.T) {
	h := newBusyHarness(t)
	h.runCalls(500*time.Millisecond, 500*time.Millisecond)
	for range 100 {
		h.Zero(h.core.GetWriteInterval())
		h.runCalls(5*time.Millisecond, 5*time.Millisecond)
	}
}

func TestRemoteOwnerCausesNoWriteInterval(t *testing.T) {
	h := newHarness(t)
	h.runCalls(200*time.Millisecond, time.Second)
	for range minSpacedCallCount {
		h.requestLock()
	}
	h.Zero(h.core.GetWriteInterval())
}

func TestSequentialCallerHasNoWriteInterval(t *testing.T) {
	h := newHarness(t)
	h.acquireGrant()
	h.runCalls(200*time.Millisecond, time.Second)
	h.requestLock()
	h.Zero(h.core.GetWriteInterval())
}

func TestRenewalPingAndLargeOutputEndTheWriteInterval(t *testing.T) {
	for _, request := range []*meridianv1.Request{
		{Operation: meridianv1.Operation_OPERATION_RENEW},
		{Operation: meridianv1.Operation_OPERATION_PING},
		{Operation: operationAcquire, Value: make([]byte, maxDelayedOutputSize)},
	} {
		h := newBusyHarness(t)
		h.runCalls(200*time.Millisecond, time.Second)
		h.core.sendRequest(request)
		h.Zero(h.core.GetWriteInterval(), request.Operation)
		h.core.TakeOutput(nil)
		h.NotZero(h.core.GetWriteInterval(), request.Operation)
	}
}
