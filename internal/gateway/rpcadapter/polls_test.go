package rpcadapter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const testSessionID = 1

// scriptedOwner queues every ACQUIRE, and answers each request after roundTrip. It must be used in a synctest bubble.
type scriptedOwner struct {
	roundTrip time.Duration
	caller    *Caller
	responses chan []*meridianv1.Response
	// errs has the results of the calls.
	errs chan error
	// state is a mutex that synctest counts as blocking.
	state chan *ownerState
}

type ownerState struct {
	notificationCount uint64
	hasRenewedHolders bool
	isCanceled        bool
	dropsPolls        bool
	// acquireTimes has the send times of each acquisition's transmissions.
	acquireTimes map[uint64][]time.Time
}

// startCalls returns once the calls with the IDs 1 to callCount are queued.
func startCalls(t *testing.T, roundTrip time.Duration, callCount uint64) *scriptedOwner {
	o := &scriptedOwner{roundTrip: roundTrip, responses: make(chan []*meridianv1.Response, 1000), state: make(chan *ownerState, 1)}
	o.errs = make(chan error, callCount)
	o.state <- &ownerState{acquireTimes: map[uint64][]time.Time{}}
	sessions := newConnection(o)
	acquisitions := newAcquisitionTable()
	o.caller = &Caller{identity: &identity{sessions: sessions, acquisitions: acquisitions, poller: newPoller(sessions, acquisitions)}}
	go sessions.receiveResponses(t.Context(), acquisitions)
	handle := session{id: testSessionID, incarnation: 1, namespace: "orders"}.formatHandle()
	for index := range callCount {
		go func() {
			call := &meridianv1.AcquireRequest{Session: handle, Lock: "orders/a", AcquireId: index + 1, WaitMs: 60_000}
			_, err := new(Service).Acquire(o.caller.BindContext(t.Context()), call)
			o.errs <- err
		}()
	}
	t.Cleanup(func() { time.Sleep(time.Second) }) // The last poll ends.
	time.Sleep(time.Second)
	o.takeAcquireTimes()
	return o
}

func (o *scriptedOwner) editState(edit func(*ownerState)) {
	state := <-o.state
	edit(state)
	o.state <- state
}

func (o *scriptedOwner) takeAcquireTimes() (times map[uint64][]time.Time) {
	o.editState(func(state *ownerState) { times, state.acquireTimes = state.acquireTimes, map[uint64][]time.Time{} })
	return times
}

// addNotification sends its event unless acquireID is 0.
func (o *scriptedOwner) addNotification(acquireID uint64) {
	o.editState(func(state *ownerState) {
		if state.notificationCount++; acquireID != 0 {
			o.responses <- []*meridianv1.Response{{
				Event: meridianv1.Event_EVENT_RESYNC, SessionId: testSessionID, AcquireId: acquireID, NotificationCount: state.notificationCount,
			}}
		}
	})
}

func (o *scriptedOwner) Send(_ context.Context, request *meridianv1.Request) error {
	o.editState(func(state *ownerState) {
		response := &meridianv1.Response{Id: request.Id, Status: meridianv1.Status_STATUS_QUEUED}
		switch {
		case request.Operation == meridianv1.Operation_OPERATION_RENEW && state.dropsPolls:
			return
		case request.Operation == meridianv1.Operation_OPERATION_RENEW:
			state.hasRenewedHolders = state.hasRenewedHolders || !request.UnlessHolding
			response = &meridianv1.Response{Id: request.Id, Renewals: []uint64{state.notificationCount + 1}}
		case state.isCanceled:
			response.Status = meridianv1.Status_STATUS_NOT_HELD
		default:
			state.acquireTimes[request.AcquireId] = append(state.acquireTimes[request.AcquireId], time.Now())
		}
		time.AfterFunc(o.roundTrip, func() { o.responses <- []*meridianv1.Response{response} })
	})
	return nil
}

func (o *scriptedOwner) Receive(ctx context.Context) ([]*meridianv1.Response, error) {
	select {
	case responses := <-o.responses:
		return responses, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (*scriptedOwner) Close() {}

// The owner allows 440 ms for a round trip of up to 250 ms, so the answer must not wait for a poll.
func TestDistantSessionWithCallsAtTwoGatewaysAnswersAProbe(t *testing.T) {
	const roundTrip = 250 * time.Millisecond
	for offset := time.Duration(0); offset <= roundTrip+pollInterval; offset += 10 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			owner := startCalls(t, roundTrip, 1)
			time.Sleep(offset)
			offeredAt := time.Now()
			owner.addNotification(0) // Its event goes to the session's call at another gateway.
			owner.addNotification(1)
			synctest.Wait()
			require.Contains(t, owner.takeAcquireTimes()[1], offeredAt)
		})
	}
}

func TestDeliveredNotificationsCostNoTransmissionOfOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, abandonedID = 50, 1000
		owner := startCalls(t, time.Millisecond, callCount)
		for _, acquireID := range []uint64{7, abandonedID, abandonedID} {
			owner.addNotification(acquireID)
			time.Sleep(time.Second)
		}
		times := owner.takeAcquireTimes()
		require.Len(t, times, 1)
		require.Len(t, times[7], 1)
	})
}

func TestMissedNotificationRepeatsEveryCallOnce(t *testing.T) {
	for _, followingID := range []uint64{0, 1000} { // The gap shows in a poll, or in the next event.
		synctest.Test(t, func(t *testing.T) {
			owner := startCalls(t, time.Millisecond, 2)
			owner.addNotification(0)
			owner.addNotification(followingID)
			time.Sleep(5 * time.Second)
			times := owner.takeAcquireTimes()
			require.Len(t, times[1], 1)
			require.Len(t, times[2], 1)
		})
	}
}

func TestResyncEndsTheWaitForAnEarlierPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner := startCalls(t, time.Millisecond, 1)
		// The previous owner does not answer, and the next one reports a notification.
		owner.editState(func(state *ownerState) { state.dropsPolls = true })
		time.Sleep(time.Second)
		owner.editState(func(state *ownerState) { state.dropsPolls = false })
		owner.addNotification(0)
		owner.responses <- []*meridianv1.Response{{Event: meridianv1.Event_EVENT_RESYNC}}
		time.Sleep(10 * time.Millisecond)
		require.Len(t, owner.takeAcquireTimes()[1], 1)
	})
}

func TestPollsRenewNoHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startCalls(t, time.Millisecond, 1).editState(func(state *ownerState) { require.False(t, state.hasRenewedHolders) })
	})
}

func TestEndedAcquisitionHasItsOwnStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner := startCalls(t, time.Millisecond, 1)
		owner.editState(func(state *ownerState) { state.isCanceled = true })
		owner.addNotification(0)
		require.Equal(t, meridianv1.Status_STATUS_ACQUISITION_ENDED, getStatus(<-owner.errs))
	})
}
