package clientcore

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	testTTL         = 10 * time.Second
	testValidityMs  = 10_000
	testIncarnation = 7

	operationAcquire = meridianv1.Operation_OPERATION_ACQUIRE
	operationRelease = meridianv1.Operation_OPERATION_RELEASE
	operationCancel  = meridianv1.Operation_OPERATION_CANCEL
	operationClose   = meridianv1.Operation_OPERATION_CLOSE_SESSION

	statusOK          = meridianv1.Status_STATUS_OK
	statusQueued      = meridianv1.Status_STATUS_QUEUED
	statusRetry       = meridianv1.Status_STATUS_RETRY
	statusUnavailable = meridianv1.Status_STATUS_UNAVAILABLE
)

var errPending = errors.New("the call has not completed")

// result is a Handler that must be called at most once.
type result struct{ err error }

func newResult() *result { return &result{err: errPending} }

func (r *result) Complete(err error) {
	if !errors.Is(r.err, errPending) {
		panic("call completed twice")
	}
	r.err = err
}

// harness drives a connected core with one session, and acts as its gateway.
type harness struct {
	*require.Assertions
	core    *Core
	session *Session
	lastID  uint64
	// renewals, abandonments and requests hold the output that the test has not examined.
	renewals, abandonments, requests []*meridianv1.Request
	sendTimes                        map[uint64]clock.Instant
}

func newHarness(t testing.TB) *harness {
	h := &harness{
		Assertions: require.New(t),
		core:       New(clock.Instant(time.Hour), rand.New(rand.NewPCG(1, 2))),
		sendTimes:  map[uint64]clock.Instant{},
	}
	h.core.SetConnected(h.core.Now())
	h.session = h.newSession()
	return h
}

func (h *harness) newSession() *Session {
	session, err := h.core.NewSession(testTTL, "worker")
	h.NoError(err)
	return session
}

// drainCore runs completions and collects requests, which must be valid and ordered.
func (h *harness) drainCore() {
	for _, completion := range h.core.TakeCompletions(nil) {
		completion.Run()
	}
	var frame meridianv1.RequestFrame
	h.NoError(frame.UnmarshalVT(h.core.TakeOutput(nil)))
	for _, request := range frame.Requests {
		h.NoError(protocol.ValidateRequest(request))
		h.Greater(request.Id, h.lastID)
		h.lastID, h.sendTimes[request.Id] = request.Id, h.core.Now()
		switch request.Operation {
		case meridianv1.Operation_OPERATION_RENEW:
			h.renewals = append(h.renewals, request)
		case meridianv1.Operation_OPERATION_ABANDON_SESSION:
			h.abandonments = append(h.abandonments, request)
		default:
			h.requests = append(h.requests, request)
		}
	}
}

// advanceTime calls Advance at each deadline, as a timer would.
func (h *harness) advanceTime(duration time.Duration) {
	h.drainCore()
	for end := h.core.Now().Add(duration); h.core.Now() < end; {
		h.Greater(h.core.NextDeadline(), h.core.Now())
		h.core.Advance(min(end, h.core.NextDeadline()))
		h.drainCore()
	}
}

func (h *harness) takeRequests() []*meridianv1.Request {
	h.drainCore()
	requests := h.requests
	h.requests = nil
	return requests
}

func (h *harness) expectRequest(operation meridianv1.Operation) *meridianv1.Request {
	requests := h.takeRequests()
	h.Len(requests, 1)
	h.Equal(operation, requests[0].Operation)
	return requests[0]
}

// awaitRenewals advances to the next renewal and returns its requests.
func (h *harness) awaitRenewals() []*meridianv1.Request {
	for h.renewals = nil; len(h.renewals) == 0; {
		h.NotEqual(clock.Never, h.core.NextDeadline())
		h.advanceTime(h.core.NextDeadline().Sub(h.core.Now()))
	}
	return h.renewals
}

func (h *harness) deliverResponse(response *meridianv1.Response) {
	h.NoError(h.core.Receive(h.core.Now(), protocol.AppendItem(nil, response)))
	h.drainCore()
}

func newResponse(request *meridianv1.Request, status meridianv1.Status) *meridianv1.Response {
	response := &meridianv1.Response{Id: request.Id, Status: status, Token: getToken(request), ValidityMs: testValidityMs}
	if request.Attach != nil {
		response.Incarnation = testIncarnation
	}
	return response
}

func getToken(acquire *meridianv1.Request) int64 { return 100 + int64(acquire.AcquireId) }

func (h *harness) answerRequest(request *meridianv1.Request, status meridianv1.Status) {
	h.deliverResponse(newResponse(request, status))
}

func (h *harness) answerRenewal(request *meridianv1.Request, validityMs uint32, renewals ...uint64) {
	h.deliverResponse(&meridianv1.Response{Id: request.Id, ValidityMs: validityMs, Renewals: renewals})
}

func newGrantEvent(acquire *meridianv1.Request, notificationCount uint64) *meridianv1.Response {
	return &meridianv1.Response{
		Event: meridianv1.Event_EVENT_GRANTED, SessionId: acquire.SessionId, Incarnation: testIncarnation,
		AcquireId: acquire.AcquireId, Token: getToken(acquire), NotificationCount: notificationCount,
	}
}

// attempt is an acquisition with its first request and its result.
type attempt struct {
	*Acquisition
	*result
	request *meridianv1.Request
}

func (h *harness) startAcquisition(acquisition *Acquisition) attempt {
	done := newResult()
	h.session.Acquire(acquisition, done)
	return attempt{acquisition, done, h.expectRequest(operationAcquire)}
}

func (h *harness) requestLock() attempt {
	return h.startAcquisition(&Acquisition{Namespace: "orders", Name: "a", Wait: true})
}

func (h *harness) queueWaiter() attempt {
	waiter := h.requestLock()
	h.answerRequest(waiter.request, statusQueued)
	return waiter
}

func (h *harness) acquireGrant() attempt {
	grant := h.requestLock()
	h.answerRequest(grant.request, statusOK)
	h.NoError(grant.err)
	return grant
}

func (a attempt) observeEnd() *result {
	end := newResult()
	a.SetEndHook(end.Complete)
	return end
}
