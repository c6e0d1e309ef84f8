package rpcadapter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// delayedConnection calls respond one round trip after each request.
type delayedConnection struct {
	localConnection
	roundTrip time.Duration
	sendTimes chan time.Time
	respond   func(requestID uint64)
}

func (c delayedConnection) Send(_ context.Context, request *meridianv1.Request) error {
	requestID := request.Id
	c.sendTimes <- time.Now()
	time.AfterFunc(c.roundTrip, func() { c.respond(requestID) })
	return nil
}

// measureProbeAnswer returns how long the owner waits for a request after it has sent, just after a poll,
// a probe for an acquisition that the session has open at another gateway.
func measureProbeAnswer(t *testing.T, roundTrip time.Duration) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		request, acquisitions := &meridianv1.Request{Namespace: "orders", SessionId: 1, Incarnation: 1, AcquireId: 1}, newAcquisitionTable()
		started, err := acquisitions.addAcquisition(request, func(error) {})
		require.NoError(t, err)
		sessions, sendTimes := &connection{ids: newRequestIDAllocator(), mailboxes: map[uint64]mailbox{}}, make(chan time.Time, 1000)
		sessions.local = delayedConnection{roundTrip: roundTrip, sendTimes: sendTimes, respond: func(requestID uint64) {
			sessions.deliverResponse(&meridianv1.Response{Id: requestID, Renewals: []uint64{1}})
			acquisitions.notifyChange(acquisitionKey{request.SessionId, request.AcquireId + 1})
		}}
		w := &waiter{
			connection: sessions, poller: newPoller(sessions), request: request,
			changed: started.changed, rerouted: started.rerouted, timeout: time.After(time.Second),
		}
		require.ErrorIs(t, w.waitForChange(t.Context(), false), errWaitElapsed)
		time.Sleep(time.Second) // The last poll ends.
		require.GreaterOrEqual(t, len(sendTimes), 2)
		firstSendTime := <-sendTimes
		delay = (<-sendTimes).Sub(firstSendTime)
	})
	return delay
}

func TestDistantSessionWithCallsAtTwoGatewaysAnswersAProbe(t *testing.T) {
	const probeTimeout = 440 * time.Millisecond
	require.Less(t, measureProbeAnswer(t, 200*time.Millisecond), probeTimeout)
	delay := measureProbeAnswer(t, 250*time.Millisecond)
	knownissuetest.ExpectFailure(t, delay < probeTimeout, "the answer to a probe (%s) takes less than %s", delay, probeTimeout)
}
