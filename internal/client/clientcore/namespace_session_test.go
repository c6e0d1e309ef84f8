package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestAttachIsSentUntilConfirmed(t *testing.T) {
	h := newHarness(t)
	first, second := h.requestLock(), h.requestLock()
	h.Equal(first.request.Attach.Nonce, second.request.Attach.Nonce)
	h.NotEqual(first.request.AcquireId, second.request.AcquireId)
	h.answerRequest(first.request, statusOK)

	third := h.requestLock()
	h.Equal(first.request.SessionId, third.request.SessionId)
	h.EqualValues(testIncarnation, third.request.Incarnation)

	other := h.startAcquisition(&Acquisition{Namespace: "billing", Name: "a"})
	h.NotEqual(first.request.SessionId, other.request.SessionId)
	h.NotNil(other.request.Attach)
}

func TestDeadlineCountsFromSendTimeAndNeverDecreases(t *testing.T) {
	h := newHarness(t)
	grant, expected := h.requestLock(), h.core.Now().Add(4*time.Second)
	h.advanceTime(time.Second)
	response := newResponse(grant.request, statusOK)
	response.ValidityMs = 4000
	h.deliverResponse(response)
	h.Equal(expected, grant.Deadline())

	h.answerRenewal(h.awaitRenewals()[0], 1, 1)
	h.Equal(expected, grant.Deadline())

	h.answerRequest(h.requestLock().request, statusRetry)
	h.Equal(expected, grant.Deadline())
	h.answerRequest(h.expectRequest(operationAcquire), meridianv1.Status_STATUS_LOCKED)
	h.Equal(h.core.Now().Add(testTTL), grant.Deadline())
}

func TestFirstRenewalIsTimedFromTheRequest(t *testing.T) {
	const interval = testTTL / protocol.RenewalsPerTTL
	for delay := interval / 10; delay < 2*interval; delay += interval / 10 {
		h := newHarness(t)
		grant, sentAt := h.requestLock(), h.core.Now()
		h.advanceTime(delay)
		h.answerRequest(grant.request, statusOK)
		h.core.Advance(h.core.Now())
		h.advanceTime(max(interval-delay, 0))
		h.NotEmpty(h.renewals, "the response took %s", delay)
		h.LessOrEqual(h.sendTimes[h.renewals[0].Id].Sub(sentAt), max(delay, interval))
	}
}

func TestGrantPastItsDeadlineIsNotReported(t *testing.T) {
	h := newHarness(t)
	waiter := h.requestLock()
	h.advanceTime(time.Second)
	response := newResponse(waiter.request, statusOK)
	response.ValidityMs = 900
	h.deliverResponse(response)
	h.ErrorIs(waiter.err, errPending)
	h.answerRequest(h.expectRequest(meridianv1.Operation_OPERATION_CANCEL), meridianv1.Status_STATUS_OK)
	h.NotEqual(waiter.request.SessionId, h.expectRequest(operationAcquire).SessionId)
}

func TestGrantEndsJustBeforeDeadlineWithoutRequests(t *testing.T) {
	h := newHarness(t)
	grant := h.acquireGrant()
	end := grant.observeEnd()
	h.advanceTime(testTTL - 3*expiryMargin)
	h.ErrorIs(end.err, errPending)
	h.advanceTime(2 * expiryMargin)
	h.ErrorIs(end.err, ErrLockLost)
	h.Zero(grant.Deadline())

	release, closing := newResult(), newResult()
	grant.Release("", release)
	h.session.Close(closing)
	h.Empty(h.takeRequests())
	h.ErrorIs(release.err, ErrLockLost)
	h.NoError(closing.err)
}

func TestResponseAfterPauseDoesNotReviveGrant(t *testing.T) {
	h := newHarness(t)
	grant, waiter := h.acquireGrant(), h.queueWaiter()
	h.advanceTime(testTTL / 2)
	renewal := h.awaitRenewals()[0]
	items := protocol.AppendItem(nil, &meridianv1.Response{Id: renewal.Id, ValidityMs: testValidityMs, Renewals: []uint64{1}})
	h.NoError(h.core.Receive(grant.Deadline(), protocol.AppendItem(items, newGrantEvent(waiter.request, 1))))
	h.drainCore()
	h.Zero(grant.Deadline())
	h.ErrorIs(waiter.err, errPending)
}

func TestEndedNamespaceSessionLosesGrantsAndRestartsWaiters(t *testing.T) {
	proclaimValue := func(h *harness, grant attempt) *meridianv1.Request {
		grant.Proclaim(&Proclamation{}, nil)
		return h.expectRequest(meridianv1.Operation_OPERATION_PROCLAIM)
	}
	for name, endNamespaceSession := range map[string]func(h *harness, grant, waiter attempt){
		"deadline":        func(h *harness, _, _ attempt) { h.advanceTime(testTTL) },
		"expired renewal": func(h *harness, _, _ attempt) { h.answerRenewal(h.awaitRenewals()[0], testValidityMs, 0) },
		"expired command": func(h *harness, grant, _ attempt) {
			h.answerRequest(proclaimValue(h, grant), meridianv1.Status_STATUS_SESSION_EXPIRED)
		},
		"incarnation in response": func(h *harness, grant, _ attempt) {
			h.deliverResponse(&meridianv1.Response{Id: proclaimValue(h, grant).Id, Incarnation: testIncarnation + 1})
		},
		"incarnation in event": func(h *harness, _, waiter attempt) {
			event := newGrantEvent(waiter.request, 1)
			event.Incarnation++
			h.deliverResponse(event)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			grant, waiter := h.acquireGrant(), h.queueWaiter()
			endNamespaceSession(h, grant, waiter)
			h.ErrorIs(grant.observeEnd().err, ErrLockLost)
			restart := h.expectRequest(operationAcquire)
			h.NotEqual(waiter.request.SessionId, restart.SessionId)
			h.answerRequest(restart, statusQueued)

			h.deliverResponse(newGrantEvent(waiter.request, 1))
			h.ErrorIs(waiter.err, errPending)
			h.deliverResponse(newGrantEvent(restart, 1))
			h.NoError(waiter.err)
			h.Zero(grant.Deadline())
		})
	}
}

func TestUnconfirmedNamespaceSessionEndsOneTTLAfterFirstSend(t *testing.T) {
	h := newHarness(t)
	waiter := h.requestLock()
	h.advanceTime(testTTL - 3*expiryMargin)
	h.core.SetConnected(h.core.Now())
	retry := h.expectRequest(operationAcquire)
	h.Equal(waiter.request.SessionId, retry.SessionId)
	h.advanceTime(3 * expiryMargin)
	h.answerRequest(h.expectRequest(meridianv1.Operation_OPERATION_CANCEL), meridianv1.Status_STATUS_OK)
	h.NotEqual(waiter.request.SessionId, h.expectRequest(operationAcquire).SessionId)
	h.answerRequest(retry, statusOK)
	h.ErrorIs(waiter.err, errPending)
}

func TestRenewalsAreBatchedByNamespace(t *testing.T) {
	h := newHarness(t)
	for _, namespace := range []string{"orders", "billing", "orders"} {
		h.session = h.newSession()
		h.answerRequest(h.startAcquisition(&Acquisition{Namespace: namespace, Name: "a"}).request, statusOK)
		h.advanceTime(30 * time.Millisecond)
	}
	for index := range 50 {
		previous, renewals := h.core.Now(), h.awaitRenewals()
		if index > 2 { // The phase shifts once, when the client becomes quiet.
			h.Equal(localRenewalInterval, h.core.Now().Sub(previous))
		}
		h.Len(renewals, 2)
		h.Len(renewals[1].SessionIds, 2)
		h.answerRenewal(renewals[0], testValidityMs, 1)
		h.answerRenewal(renewals[1], testValidityMs, 1, 1)
	}
}

func TestQuietClientAlignsRenewalsOnTheWallClock(t *testing.T) {
	h := newHarness(t)
	start, wallStart := h.core.Now(), time.Unix(1_800_000_000, 12_345_678)
	h.core.SetWallTime(wallStart)
	h.acquireGrant()
	for index := range 5 {
		h.answerRenewal(h.awaitRenewals()[0], testValidityMs, 1)
		sentAt := wallStart.Add(h.core.Now().Sub(start))
		h.Equal(index >= 2, time.Duration(sentAt.UnixNano())%(localRenewalInterval/20) == 0, "renewal %d at %s", index, sentAt)
	}
}

func TestManySessionsAreRenewedInPartsAndExpireOnTime(t *testing.T) {
	h := newHarness(t)
	var ends []*result
	var deadline clock.Instant
	for range protocol.MaxSessionsPerRenewal + 1 {
		h.session = h.newSession()
		grant := h.acquireGrant()
		ends, deadline = append(ends, grant.observeEnd()), grant.Deadline()
	}
	h.advanceTime(testTTL/protocol.RenewalsPerTTL + renewalWindow)
	isRenewed := map[uint64]bool{}
	for _, renewal := range h.renewals {
		h.LessOrEqual(len(renewal.SessionIds), protocol.MaxSessionsPerRenewal)
		for _, id := range renewal.SessionIds {
			isRenewed[id] = true
		}
	}
	h.Len(isRenewed, len(ends))
	h.advanceTime(deadline.Sub(h.core.Now()))
	for _, end := range ends {
		h.ErrorIs(end.err, ErrLockLost)
	}
}

func TestOverlappedRenewalCountsFromItsOwnSendTimeUpToTTL(t *testing.T) {
	h := newHarness(t)
	grant := h.acquireGrant()
	first := h.awaitRenewals()[0]
	h.awaitRenewals()
	h.answerRenewal(first, 2*testValidityMs, 1)
	h.Equal(h.sendTimes[first.Id].Add(testTTL), grant.Deadline())
}

func TestRenewalIsEarlyAfterFailureOrNearDeadline(t *testing.T) {
	h := newHarness(t)
	deadline := h.acquireGrant().Deadline()
	h.answerRequest(h.awaitRenewals()[0], statusUnavailable)
	failedAt := h.core.Now()
	h.awaitRenewals()
	h.LessOrEqual(h.core.Now().Sub(failedAt), testTTL/renewalRetriesPerTTL)

	h.advanceTime(deadline.Sub(h.core.Now()) - time.Second)
	h.renewals = nil
	h.advanceTime(time.Second)
	h.Greater(len(h.renewals), 3)
}

func TestUnansweredRenewalsAreDropped(t *testing.T) {
	h := newHarness(t)
	h.acquireGrant()
	for range 100 {
		h.awaitRenewals()
		h.answerRenewal(h.awaitRenewals()[0], testValidityMs, 1)
	}
	h.LessOrEqual(len(h.core.renewals), protocol.RenewalsPerTTL)
}

func TestIdleNamespaceSessionIsDroppedWithoutRenewal(t *testing.T) {
	h := newHarness(t)
	h.answerRequest(h.requestLock().request, meridianv1.Status_STATUS_LOCKED)
	h.advanceTime(2 * testTTL / protocol.RenewalsPerTTL)
	h.Empty(h.renewals)
	h.Equal(clock.Never, h.core.NextDeadline())
	h.NotNil(h.requestLock().request.Attach)
}

func TestReusedNamespaceSessionIsRenewedAgain(t *testing.T) {
	h := newHarness(t)
	first := h.requestLock().request
	h.answerRequest(first, meridianv1.Status_STATUS_LOCKED)
	h.advanceTime(h.core.NextDeadline().Sub(h.core.Now()))
	h.Empty(h.renewals)
	h.Equal(first.SessionId, h.queueWaiter().request.SessionId)
	h.advanceTime(testTTL / protocol.RenewalsPerTTL)
	h.Len(h.renewals, 1)
}

func TestDelayedAnswersFromAnEarlierIncarnationEndNoGrant(t *testing.T) {
	h := newHarness(t)
	granted, expired := h.requestLock(), h.requestLock()
	end := h.acquireGrant().observeEnd()

	event := newGrantEvent(granted.request, 1)
	event.Incarnation--
	h.deliverResponse(event)
	response := newResponse(granted.request, statusOK)
	response.Incarnation--
	h.deliverResponse(response)
	h.EqualValues(testIncarnation, h.expectRequest(operationAcquire).Incarnation)
	h.deliverResponse(&meridianv1.Response{Id: expired.request.Id, Status: meridianv1.Status_STATUS_SESSION_EXPIRED})
	h.EqualValues(testIncarnation, h.expectRequest(operationAcquire).Incarnation)

	h.ErrorIs(granted.err, errPending)
	h.ErrorIs(end.err, errPending)
}

// A grant to a namespace session that ends before the response would block its lock for a TTL.
func TestRejectedCommandsDoNotKeepANamespaceSessionUntilItsDeadline(t *testing.T) {
	for _, firstStatus := range []meridianv1.Status{meridianv1.Status_STATUS_LOCKED, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED} {
		h := newHarness(t)
		first := h.requestLock().request
		h.answerRequest(first, firstStatus)
		for range 9 {
			h.advanceTime(testTTL / 10)
			h.answerRequest(h.requestLock().request, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED)
		}
		h.advanceTime(testTTL / 12)
		h.NotEqual(first.SessionId, h.requestLock().request.SessionId, firstStatus)
	}
}
