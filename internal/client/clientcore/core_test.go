package clientcore

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestTokenValidityCountsFromSendTime(t *testing.T) {
	h := newHarness(t)
	query := &Query{Request: &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Namespace: "orders", Name: "a", Token: 1}}
	h.core.StartQuery(query, nil)
	expected := h.core.Now().Add(testTTL)
	h.advanceTime(time.Second)
	h.answerRequest(h.expectRequest(meridianv1.Operation_OPERATION_VALIDATE_TOKEN), statusOK)
	h.Equal(expected, query.ValidUntil)
}

func TestAdminRequestWaitsForTheGatewayTimeout(t *testing.T) {
	h, outcome := newHarness(t), newResult()
	admin := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}}
	h.core.StartQuery(&Query{Request: &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: admin}}, outcome)
	request := h.expectRequest(meridianv1.Operation_OPERATION_ADMIN)
	h.advanceTime(protocol.AdminCallTimeout)
	h.Empty(h.takeRequests())
	h.answerRequest(request, meridianv1.Status_STATUS_UNAVAILABLE)
	h.ErrorIs(outcome.err, ErrUnavailable)
}

func TestRandomScheduleIsDeterministicAndCompletesEveryCall(t *testing.T) {
	for seed := range uint64(30) {
		require.Equal(t, runRandomSchedule(t, seed), runRandomSchedule(t, seed), "seed %d", seed)
	}
}

// runRandomSchedule makes random calls, answers them with arbitrary statuses in
// arbitrary order, closes the core, and returns all that it sent.
func runRandomSchedule(t *testing.T, seed uint64) (trace []byte) {
	h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
	var (
		results  []*result
		attempts []attempt
		sent     []*meridianv1.Request
	)
	addResult := func() *result {
		results = append(results, newResult())
		return results[len(results)-1]
	}
	for range 1000 {
		switch action := random.IntN(100); {
		case action < 15 || len(sent) == 0:
			acquisition := &Acquisition{Namespace: []string{"orders", "billing"}[random.IntN(2)], Name: "a", Wait: action%2 == 0, WaitForAvailability: action%3 == 0}
			attempts = append(attempts, attempt{Acquisition: acquisition, result: addResult()})
			h.session.Acquire(acquisition, results[len(results)-1])
		case action < 35:
			switch target := pickRecent(random, attempts); {
			case target.err != nil:
				target.Cancel(context.Canceled)
			case action < 28:
				target.Proclaim(&Proclamation{}, addResult())
			default:
				target.Release([]string{"", "standby"}[action%2], addResult())
			}
		case action < 40:
			h.advanceTime(time.Duration(random.Int64N(int64(4 * time.Second))))
		case action < 41:
			h.core.SetDisconnected(nil)
		case action < 46:
			h.core.SetConnected(h.core.Now())
		case action < 47:
			h.session.Close(addResult())
			h.session = h.newSession()
		case action < 52:
			h.deliverResponse(newGrantEvent(pickRecent(random, sent), random.Uint64N(5)))
		default:
			request, status := pickRecent(random, sent), meridianv1.Status(max(random.IntN(26)-13, 0))
			response := newResponse(request, status)
			response.ValidityMs = random.Uint32N(testValidityMs)
			response.Renewals = slices.Repeat([]uint64{random.Uint64N(5)}, len(request.SessionIds))
			h.deliverResponse(response)
		}
		for _, request := range slices.Concat(h.takeRequests(), h.renewals) {
			sent, trace = append(sent, request), protocol.AppendItem(trace, request)
		}
		h.renewals = nil
		for _, target := range attempts {
			if deadline := target.Deadline(); deadline != 0 {
				h.Greater(deadline, h.core.Now(), "seed %d", seed)
			}
		}
	}

	h.core.Close(addResult())
	h.advanceTime(2 * testTTL)
	for _, done := range results {
		h.NotErrorIs(done.err, errPending, "seed %d", seed)
	}
	h.Equal(clock.Never, h.core.NextDeadline(), "seed %d", seed)
	h.Zero(len(h.core.callsByID)+len(h.core.waiters)+len(h.core.namespaceSessionsByID)+h.core.parked.length, "seed %d", seed)
	return trace
}

func pickRecent[Item any](random *rand.Rand, items []Item) Item {
	return items[len(items)-1-random.IntN(min(len(items), 6))]
}
