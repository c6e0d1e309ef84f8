package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestNearHolderOutlastsFourFifthsOfItsTTL(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	h := newHarness(t)
	grant := h.requestLock()
	h.advanceTime(roundTrip)
	h.answerRequest(grant.request, statusOK)
	var maxShortfall time.Duration
	for range 10 {
		renewal := h.awaitRenewals()[0]
		h.advanceTime(roundTrip)
		maxShortfall = max(maxShortfall, testTTL*4/5-grant.Deadline().Sub(h.core.Now()))
		h.answerRenewal(renewal, testValidityMs, 1)
	}
	failure := knownissuetest.Check(maxShortfall == 0, "the validity falls short by %s (within TTL/50: %t)", maxShortfall, maxShortfall <= testTTL/50)
	knownissuetest.ExpectFailure(t, failure, "within TTL/50: true")
}

// Only a later command of the ended namespace session makes the server reject the unanswered ACQUIRE.
func TestDelayedAcquireGetsNoSecondGrant(t *testing.T) {
	h := newHarness(t)
	waiter := h.queueWaiter()
	h.advanceTime(testTTL - time.Second)
	offer := newGrantEvent(waiter.request, 1)
	offer.Event, offer.Token = meridianv1.Event_EVENT_RESYNC, 0
	h.deliverResponse(offer)
	unanswered := h.expectRequest(operationAcquire)
	h.advanceTime(time.Second)
	requests := h.takeRequests()
	h.Len(requests, 1)
	next := requests[0]
	isSameSession := next.SessionId == unanswered.SessionId
	failure := knownissuetest.Check(next.Operation == operationCancel && isSameSession, "the next request is %s (same session: %t)", next.Operation, isSameSession)
	knownissuetest.ExpectFailure(t, failure, `OPERATION_ACQUIRE \(same session: false\)`)
}
