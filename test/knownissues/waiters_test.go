package knownissues

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// handoverTimeout is ten times the promised delay for skipping a waiter, and a third of a session's TTL.
const handoverTimeout = 5 * time.Second

func (c *testCluster) waitForWaiterCount(path string, expectedCount int) {
	connection := c.newClient()
	require.True(c.t, isMetWithin(stepTimeout, func() bool {
		state, err := connection.Get(c.ctx, path)
		return err == nil && int(state.WaiterCount) == expectedCount
	}), "%s does not have %d waiters", path, expectedCount)
}

// startWaiter queues a new session for path, and returns a function that reports whether it was granted the lock.
func (c *testCluster) startWaiter(path string) (isGranted func() bool) {
	result := make(chan error, 1)
	c.newSession().AcquireAsync(c.ctx, path, func(_ *client.Grant, err error) { result <- err }, client.WithWaitForAvailability())
	return func() bool {
		select {
		case err := <-result:
			require.NoError(c.t, err)
			return true
		default:
			return false
		}
	}
}

func TestHTTPWaiterOfACrashedGatewayIsSkipped(t *testing.T) {
	t.Parallel()
	const crashedGateway = "us-east-gateway-2"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 2})
	grant := c.acquireLock("us-east/a")
	c.acquireLock("us-east/b")
	_, session := c.openHTTPSession()
	service, crashedService := c.newHTTPService("us-east-gateway-1"), c.newHTTPService(crashedGateway)
	go func() {
		_, _ = crashedService.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: "us-east/a", AcquireId: 1, WaitMs: 30000})
	}()
	c.waitForWaiterCount("us-east/a", 1)
	require.NoError(t, c.Kill(crashedGateway))
	isGranted := c.startWaiter("us-east/a")
	c.waitForWaiterCount("us-east/a", 2)
	go func() {
		_, _ = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: "us-east/b", AcquireId: 2, WaitMs: 30000})
	}()
	c.waitForWaiterCount("us-east/b", 1)
	time.Sleep(4 * time.Second)

	require.NoError(t, grant.Release(c.ctx))
	expectFailure(t, isMetWithin(handoverTimeout, isGranted), "the live waiter is granted the free lock within %s", handoverTimeout)
}

// isAbandonedWaiterSkipped lets an Acquire time out turnDelay before its turn, while its session has another call open.
func isAbandonedWaiterSkipped(t *testing.T, turnDelay time.Duration) bool {
	t.Helper()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	grant := c.acquireLock("us-east/a")
	c.acquireLock("us-east/b")
	reader := c.newClient()
	service, session := c.openHTTPSession()
	go func() {
		_, _ = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: "us-east/b", AcquireId: 1, WaitMs: 120_000})
	}()
	c.waitForWaiterCount("us-east/b", 1)
	isSkipped := true
	for acquireID := uint64(2); isSkipped && acquireID < 5; acquireID++ { // A busy machine can delay the turn or the answer to a probe.
		_, err := service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: "us-east/a", AcquireId: acquireID, WaitMs: 1})
		require.Error(t, err)
		time.Sleep(turnDelay)
		require.NoError(t, grant.Release(c.ctx))
		isSkipped = isMetWithin(handoverTimeout, func() bool {
			state, err := reader.Get(c.ctx, "us-east/a")
			return err == nil && !state.Held
		})
		if isSkipped {
			grant = c.acquireLock("us-east/a")
		}
	}
	return isSkipped
}

func TestHTTPWaiterAbandonedJustBeforeItsTurnIsSkipped(t *testing.T) {
	t.Parallel()
	expectFailure(t, isAbandonedWaiterSkipped(t, 500*time.Millisecond), "the lock is free within %s", handoverTimeout)
}

func TestAbandonedMultiLockHTTPWaiterBlocksNoFreeLock(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	c.acquireLock("us-east/held")
	c.acquireLock("us-east/other")
	service, session := c.openHTTPSession()
	go func() {
		_, _ = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: "us-east/other", AcquireId: 1, WaitMs: uint32(testTimeout.Milliseconds())})
	}()
	c.waitForWaiterCount("us-east/other", 1)
	acquireID := uint64(1)
	expectFailure(t, passesEveryAttempt(func() bool { // On a busy machine, the open call can miss a probe.
		acquireID++
		freePath := fmt.Sprint("us-east/free-", acquireID)
		_, err := service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: "us-east/held", AdditionalLocks: []string{freePath}, AcquireId: acquireID, WaitMs: 1})
		require.Error(t, err)
		return c.isGrantedWithin(freePath, handoverTimeout)
	}), "a live waiter is granted the free lock within %s", handoverTimeout)
}
