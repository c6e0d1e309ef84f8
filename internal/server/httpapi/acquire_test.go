package httpapi_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestAbandonedWaitLeavesNoGrant(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	holder := c.connect("worker", 0)
	for _, waiter := range []*caller{c.connect("worker", 1), c.connect("worker", 1).useJSON()} {
		release, session := holder.holdLock(), holder.openSession("waiter")
		ctx, cancel := context.WithCancel(t.Context())
		waiter.startWait(ctx, session, 1)
		holder.waitForWaiterCount(1)
		cancel()
		waiter.cancelAcquisition(session, 1)
		require.Zero(t, holder.getState().WaiterCount)
		holder.releaseLock(release)
		require.False(t, holder.getState().Held)
	}
}

func TestWaitOutlastsOutage(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.connect("worker", 0)
	release, session := api.holdLock(), api.openSession("waiter")
	awaitGrant := api.startWait(t.Context(), session, 1)
	api.waitForWaiterCount(1)

	isAvailable := func() bool {
		_, err := api.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		return err == nil
	}
	c.stopNode(1)
	c.stopNode(2)
	require.False(t, isAvailable())
	c.startNode(1)
	c.startNode(2)
	polltest.WaitUntil(t, testTimeout, isAvailable)

	api.waitForWaiterCount(1)
	api.releaseLock(release)
	grant, err := awaitGrant()
	require.NoError(t, err)
	require.Equal(t, api.getState().Token, grant.Token)
}

func TestAcquireIDKeepsQueuePositionAcrossGateways(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := c.connect("worker", 0), c.connect("worker", 1)
	release := first.holdLock()
	request := &meridianv1.AcquireRequest{Session: first.openSession("early"), Lock: lockPath, WaitMs: 1, AcquireId: 7}
	_, err := first.Acquire(t.Context(), request)
	requireStatus(t, err, connect.CodeDeadlineExceeded, meridianv1.Status_STATUS_QUEUED)
	lateSession := first.openSession("late")
	awaitLate := first.startWait(t.Context(), lateSession, 8)
	second.waitForWaiterCount(2) // It connects now, because a waiter without an open call has 440 ms to claim its turn.

	first.releaseLock(release)
	for _, gateway := range []*caller{second, first} {
		grant, err := gateway.Acquire(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, first.getState().Token, grant.Token)
	}

	first.cancelAcquisition(lateSession, 8)
	_, err = awaitLate()
	requireAcquisitionEnded(t, err)
	require.Zero(t, first.getState().WaiterCount)
}

func TestCancelAtAnotherGatewayEndsWaitingCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := c.connect("worker", 0), c.connect("worker", 1)
	release, session := first.holdLock(), first.openSession("waiter")
	awaitGrant := first.startWait(t.Context(), session, 7)
	first.waitForWaiterCount(1)
	awaitOther := second.startWait(t.Context(), session, 8)
	first.waitForWaiterCount(2)
	second.cancelAcquisition(session, 7)

	// The session's other grant makes the first gateway send its ACQUIRE again.
	first.releaseLock(release)
	grant, err := awaitOther()
	require.NoError(t, err)
	second.releaseLock(&meridianv1.ReleaseRequest{Session: session, Lock: lockPath, Token: grant.Token})
	_, err = awaitGrant()
	requireAcquisitionEnded(t, err)
	require.False(t, first.getState().Held)
}

func TestStoppingGatewayKeepsAcquisitionsQueued(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	holder, waiter := c.connect("worker", 0), c.connect("worker", 1)
	holder.holdLock()
	session := waiter.openSession("waiter")
	awaitGrant := waiter.startWait(t.Context(), session, 7)
	holder.waitForWaiterCount(1)
	c.stopNode(1)
	_, err := awaitGrant()
	requireStatus(t, err, connect.CodeUnavailable, meridianv1.Status_STATUS_UNAVAILABLE)
	require.EqualValues(t, 1, holder.getState().WaiterCount)
}

func TestWaitSurvivesOtherCallsOfItsSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	holder, waiter := c.connect("worker", 0), c.connect("worker", 1)
	release, session := holder.holdLock(), waiter.openSession("first")
	awaitGrant := waiter.startWait(t.Context(), session, 1)
	holder.waitForWaiterCount(1)
	holder.startWait(t.Context(), holder.openSession("second"), 1)

	// Over HTTP/1.1, abandoning a call closes its connection.
	ctx, cancel := context.WithCancel(t.Context())
	c.connect("worker", 1).useJSON().startWait(ctx, session, 2)
	holder.waitForWaiterCount(3)
	cancel()
	waiter.cancelAcquisition(session, 2)
	holder.waitForWaiterCount(2)

	// This renewal directs EVENT_GRANTED to the wrong gateway.
	_, err := holder.RenewSessions(t.Context(), &meridianv1.RenewSessionsRequest{Sessions: []string{session}})
	require.NoError(t, err)
	holder.releaseLock(release)
	grant, err := awaitGrant()
	require.NoError(t, err)
	require.Equal(t, holder.getState().Token, grant.Token)
}

// The wait exceeds the TTL and the server's transfer timeout.
func TestLongWaitAndWatch(t *testing.T) {
	t.Parallel()
	const ttl, wait = 10 * time.Second, 13 * time.Second
	c := startCluster(t)
	holder := c.connect("worker", 0)
	release, sentAt := holder.holdLock(), time.Now()
	var verifiers []func()
	for i, waiter := range []*caller{c.connect("operator", 1), c.connect("operator", 1).useJSON()} {
		session := waiter.openSessionWithTTL("waiter", clock.ToMilliseconds(ttl))
		awaitGrant := waiter.startWait(t.Context(), session, 1)
		holder.waitForWaiterCount(uint32(i + 1))
		stream, err := waiter.Watch(t.Context(), &meridianv1.WatchRequest{Lock: lockPath})
		require.NoError(t, err)
		require.True(t, stream.Receive(), stream.Err())
		verifiers = append(verifiers, func() {
			grant, err := awaitGrant()
			require.NoError(t, err)
			validity, drift := clock.FromMilliseconds(grant.ValidityMs), c.config.Timing.MaxClockDrift
			require.GreaterOrEqual(t, validity, drift.SubtractMargin(wait)+ttl-time.Millisecond)
			require.LessOrEqual(t, validity, drift.SubtractMargin(time.Since(sentAt))+ttl)
			require.True(t, stream.Receive(), stream.Err())
			waiter.releaseLock(&meridianv1.ReleaseRequest{Session: session, Lock: lockPath, Token: grant.Token})
		})
	}
	time.Sleep(wait)
	holder.releaseLock(release)
	for _, verify := range verifiers {
		verify()
	}
}

func TestOneSessionAtSeveralGatewaysExcludesItself(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	session := c.connect("worker", 0).openSession("shared")
	// A holder takes the previous token, so a second holder finds the channel empty.
	lastToken := make(chan int64, 1)
	lastToken <- 0
	var contenders errgroup.Group
	for i := range 9 {
		contender := c.connect("worker", i%voterIndex)
		contenders.Go(func() error {
			for round := range 3 {
				request := &meridianv1.AcquireRequest{Session: session, Lock: lockPath, WaitMs: longWaitMs, AcquireId: uint64(3*i + round + 1)}
				grant, err := contender.Acquire(t.Context(), request)
				if err != nil {
					return err
				}
				if len(lastToken) == 0 || <-lastToken >= grant.Token {
					t.Errorf("token %d was granted out of order", grant.Token)
				}
				_, err = contender.ValidateToken(t.Context(), &meridianv1.ValidateTokenRequest{Lock: lockPath, Token: grant.Token})
				lastToken <- grant.Token
				if err == nil {
					_, err = contender.Release(t.Context(), &meridianv1.ReleaseRequest{Session: session, Lock: lockPath, Token: grant.Token})
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, contenders.Wait())
	require.False(t, c.connect("worker", 0).getState().Held)
}
