package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// localRenewalInterval is that of testTTL near its owner.
const localRenewalInterval = 1700 * time.Millisecond

func TestRemoteHolderHasTimeToResumeAfterAnInterruption(t *testing.T) {
	const roundTrip = 350 * time.Millisecond
	h := newHarness(t)
	grant := h.requestLock()
	h.advanceTime(roundTrip)
	h.answerRequest(grant.request, statusOK)
	for index := range 10 {
		renewal := h.awaitRenewals()[0]
		h.advanceTime(roundTrip)
		remaining := grant.Deadline().Sub(h.core.Now())
		h.Greater(remaining, testTTL*4/5, "just before the answer to renewal %d", index)
		h.answerRenewal(renewal, testValidityMs, 1)
	}
}

func TestSlowAnswersOfALocalOwnerCauseNoFurtherRenewals(t *testing.T) {
	h := newHarness(t)
	h.acquireGrant()
	h.answerRenewal(h.awaitRenewals()[0], testValidityMs, 1)
	startedAt := h.core.Now()
	for range 2 * protocol.RenewalsPerTTL {
		renewal := h.awaitRenewals()[0]
		h.advanceTime(300 * time.Millisecond)
		h.answerRenewal(renewal, testValidityMs, 1)
	}
	h.GreaterOrEqual(h.core.Now().Sub(startedAt), 2*protocol.RenewalsPerTTL*localRenewalInterval)
}

func TestRejectedRenewalOfALongTTLIsRetriedSoon(t *testing.T) {
	h := newHarness(t)
	var err error
	h.session, err = h.core.NewSession(time.Minute, "worker")
	h.NoError(err)
	request := h.requestLock().request
	response := newResponse(request, statusOK)
	response.ValidityMs = 60_000
	h.deliverResponse(response)
	h.advanceTime(13 * time.Second)
	renewal := h.renewals[0]
	h.renewals = nil
	h.answerRequest(renewal, statusUnavailable)
	h.advanceTime(500 * time.Millisecond)
	h.NotEmpty(h.renewals)
}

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
		maxShortfall = max(maxShortfall, testTTL*4/5+minRenewalInterval+roundTrip+2*expiryMargin-grant.Deadline().Sub(h.core.Now()))
		h.answerRenewal(renewal, testValidityMs, 1)
	}
	h.Zero(maxShortfall)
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
	h.Equal(operationCancel, next.Operation)
	h.Equal(unanswered.SessionId, next.SessionId)
}
