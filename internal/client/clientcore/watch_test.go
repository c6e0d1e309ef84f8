package clientcore

import (
	"context"
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestWatchFiltersCoalescesAndResumes(t *testing.T) {
	h := newHarness(t)
	signalCount, done := 0, newResult()
	watch := &Watch{Namespace: "orders", Name: "a", OnChange: HandlerFunc(func(error) { signalCount++ })}
	h.core.StartWatch(watch, done)
	request := h.expectRequest(meridianv1.Operation_OPERATION_WATCH)
	deliverState := func(revision, token int64) {
		h.deliverResponse(&meridianv1.Response{Id: request.Id, State: &meridianv1.LockState{Revision: revision, Held: token != 0, Token: token}})
	}

	deliverState(1, 0)
	h.False(watch.TakeState().Held)
	deliverState(2, 2)
	deliverState(4, 4)
	deliverState(3, 3)
	h.EqualValues(4, watch.TakeState().Token)
	h.Equal(2, signalCount)

	h.answerRequest(request, statusUnavailable)
	h.advanceTime(100 * time.Millisecond)
	h.expectRequest(meridianv1.Operation_OPERATION_WATCH)
	h.core.SetConnected(h.core.Now())
	request = h.expectRequest(meridianv1.Operation_OPERATION_WATCH)
	deliverState(5, 4)
	h.Nil(watch.TakeState())
	deliverState(6, 0)
	h.False(watch.TakeState().Held)

	// Skipping a holder must not make a slow consumer see two vacancies in a row.
	deliverState(7, 7)
	deliverState(8, 0)
	h.Nil(watch.TakeState())

	watch.Cancel(context.Canceled)
	h.Equal(request.Id, h.expectRequest(meridianv1.Operation_OPERATION_UNWATCH).WatchId)
	h.ErrorIs(done.err, context.Canceled)
}

func TestWatchReportsErrorBeforeFirstState(t *testing.T) {
	for status, expected := range map[meridianv1.Status]error{statusUnavailable: ErrUnavailable, meridianv1.Status_STATUS_NOT_FOUND: ErrNotFound} {
		h, done := newHarness(t), newResult()
		h.core.StartWatch(&Watch{Namespace: "orders", Name: "a"}, done)
		h.answerRequest(h.expectRequest(meridianv1.Operation_OPERATION_WATCH), status)
		h.ErrorIs(done.err, expected)
	}
}

func TestWatchIsStaleAfterInactivityOrALongInterruption(t *testing.T) {
	for timeout, interrupt := range map[time.Duration]func(*harness){
		protocol.MaxWatchLag: func(*harness) {},
		interruptionTimeout:  func(h *harness) { h.core.SetDisconnected(nil) },
	} {
		h := newHarness(t)
		watch, prefix := &Watch{Namespace: "orders", Name: "a"}, &PrefixWatch{Namespace: "orders"}
		h.core.StartWatch(watch, nil)
		h.deliverResponse(&meridianv1.Response{Id: h.expectRequest(meridianv1.Operation_OPERATION_WATCH).Id, State: &meridianv1.LockState{}})
		h.False(watch.TakeState().Stale)
		h.core.PollPrefix(prefix, nil)
		h.deliverResponse(&meridianv1.Response{Id: h.expectRequest(meridianv1.Operation_OPERATION_POLL_PREFIX).Id, PrefixUpdate: &meridianv1.PrefixUpdate{}})
		h.core.PollPrefix(prefix, nil)

		interrupt(h)
		h.advanceTime(timeout - time.Millisecond)
		h.True(watch.TakeState() == nil && !prefix.Update.Stale)
		h.advanceTime(time.Millisecond)
		h.True(watch.TakeState().GetStale() && prefix.Update.Stale)
	}
}

func TestOnlyATimelyRoundTripEndsTheLagOfAWatch(t *testing.T) {
	for _, test := range []struct {
		lastResponse *meridianv1.Response
		isStale      bool
	}{{&meridianv1.Response{}, false}, {&meridianv1.Response{Stale: true}, true}, {&meridianv1.Response{Status: statusUnavailable, RetryAfterMs: 1000}, true}} {
		h, watch := newHarness(t), &Watch{Namespace: "orders", Name: "a"}
		h.core.StartWatch(watch, nil)
		id := h.expectRequest(meridianv1.Operation_OPERATION_WATCH).Id
		for token := range int64(6) {
			h.deliverResponse(&meridianv1.Response{Id: id, State: &meridianv1.LockState{Revision: token, Token: token}})
			h.Equal(token >= 3, watch.TakeState().Stale, "after %d s of pushed states", token)
			h.advanceTime(time.Second)
		}
		h.deliverResponse(&meridianv1.Response{Id: h.expectRequest(meridianv1.Operation_OPERATION_PING).Id})
		h.Nil(watch.TakeState(), "the PING was answered after 5 s")

		ping := h.expectRequest(meridianv1.Operation_OPERATION_PING)
		test.lastResponse.Id = id
		h.deliverResponse(test.lastResponse)
		h.deliverResponse(&meridianv1.Response{Id: ping.Id})
		h.Equal(test.isStale, watch.TakeState() == nil, "after {%v}", test.lastResponse)
	}
}
