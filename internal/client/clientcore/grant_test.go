package clientcore

import (
	"context"
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestGrantEndsBeforeReleaseOrCloseIsOutput(t *testing.T) {
	for expected, endGrant := range map[error]func(*harness, attempt){
		ErrNotHeld: func(_ *harness, grant attempt) { grant.Release("", nil) },
		ErrClosed:  func(h *harness, _ attempt) { h.session.Close(nil) },
	} {
		h := newHarness(t)
		grant, end := h.acquireGrant(), newResult()
		grant.SetEndHook(func(cause error) {
			h.False(h.core.HasOutput())
			end.Complete(cause)
		})
		endGrant(h, grant)
		h.ErrorIs(end.err, expected)
		h.Zero(grant.Deadline())
		h.Len(h.takeRequests(), 1)
	}
}

func TestReleaseContinuesAfterUnavailable(t *testing.T) {
	h := newHarness(t)
	grant, first, second, third := h.acquireGrant(), newResult(), newResult(), newResult()
	grant.Release("", first)
	h.answerRequest(h.expectRequest(operationRelease), statusUnavailable)
	h.ErrorIs(first.err, ErrUnavailable)

	grant.Release("", second)
	h.advanceTime(100 * time.Millisecond)
	retry := h.expectRequest(operationRelease)
	h.Equal(grant.Token(), retry.Token)
	h.answerRequest(retry, statusOK)
	h.NoError(second.err)

	grant.Release("", third)
	h.Empty(h.takeRequests())
	h.NoError(third.err)
}

func TestMissingSuccessorFallsBackToRelease(t *testing.T) {
	h := newHarness(t)
	grant, done := h.acquireGrant(), newResult()
	grant.Release("standby", done)
	request := h.expectRequest(operationRelease)
	h.Equal("standby", request.Successor)
	h.answerRequest(request, meridianv1.Status_STATUS_FAILED_PRECONDITION)
	h.Zero(grant.Deadline())
	request = h.expectRequest(operationRelease)
	h.Empty(request.Successor)
	h.answerRequest(request, statusOK)
	h.ErrorIs(done.err, ErrFailedPrecondition)
}

func TestSuccessorOfSeveralLocksIsRejectedBeforeTheGrantEnds(t *testing.T) {
	h := newHarness(t)
	grant, done := h.acquireGrant(), newResult()
	grant.AdditionalNames = []string{"ledger"}
	grant.Release("standby", done)
	h.NotZero(grant.Deadline())
	grant.Release("", nil)
	request := h.expectRequest(operationRelease)
	h.Empty(request.Successor)
	h.answerRequest(request, statusOK)
	h.ErrorIs(done.err, ErrInvalidArgument)
}

func TestProclamationsAreSentInOrder(t *testing.T) {
	h := newHarness(t)
	expectValue := func(expected string) *meridianv1.Request {
		request := h.expectRequest(meridianv1.Operation_OPERATION_PROCLAIM)
		h.Equal(expected, string(request.Value))
		return request
	}
	grant, canceled := h.acquireGrant(), &Proclamation{Value: []byte("2")}
	first, second, third := newResult(), newResult(), newResult()
	grant.Proclaim(&Proclamation{Value: []byte("1")}, first)
	grant.Proclaim(canceled, second)
	grant.Proclaim(&Proclamation{Value: []byte("3")}, third)

	h.answerRequest(expectValue("1"), statusRetry)
	h.answerRequest(expectValue("1"), statusOK)
	request := expectValue("2")
	canceled.Cancel(context.Canceled)
	h.answerRequest(request, statusRetry)
	h.answerRequest(expectValue("3"), meridianv1.Status_STATUS_NOT_HELD)
	h.NoError(first.err)
	h.ErrorIs(second.err, context.Canceled)
	h.ErrorIs(third.err, ErrLockLost)
	h.Zero(grant.Deadline())
}

func TestCloseWaitsForEveryNamespaceSession(t *testing.T) {
	h := newHarness(t)
	waiter := h.queueWaiter()
	h.session = h.newSession()
	h.acquireGrant()
	watching, closing, late := newResult(), newResult(), newResult()
	h.core.StartWatch(&Watch{Namespace: "orders", Name: "a"}, watching)
	h.takeRequests()

	h.core.Close(closing)
	h.session.Acquire(&Acquisition{Namespace: "orders", Name: "a"}, late)
	requests := h.takeRequests()
	h.Len(requests, 2)
	for _, done := range []*result{waiter.result, watching, late} {
		h.ErrorIs(done.err, ErrClosed)
	}
	h.answerRequest(requests[0], statusOK)
	h.answerRequest(requests[1], statusUnavailable)
	h.advanceTime(100 * time.Millisecond)
	h.ErrorIs(closing.err, errPending)
	h.answerRequest(h.expectRequest(operationClose), meridianv1.Status_STATUS_SESSION_EXPIRED)
	h.NoError(closing.err)
}

func TestUnansweredCloseFailsAtDeadlineWithoutRenewing(t *testing.T) {
	h := newHarness(t)
	h.acquireGrant()
	done := newResult()
	h.session.Close(done)
	h.advanceTime(testTTL)
	h.ErrorIs(done.err, ErrUnavailable)
	h.Empty(h.renewals)
}

func TestCloseDoesNotWaitForOwnerThatNeverAnswered(t *testing.T) {
	h := newHarness(t)
	h.requestLock()
	done := newResult()
	h.session.Close(done)
	h.answerRequest(h.expectRequest(operationClose), statusUnavailable)
	h.NoError(done.err)
}
