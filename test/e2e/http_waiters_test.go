package e2e

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	firstGateway, secondGateway = "us-east-gateway-1", "us-east-gateway-2"
	// maxHandoverDelay is ten times the promised delay for passing over a waiter, and a third of a session's TTL.
	maxHandoverDelay = 5 * time.Second
)

// httpSession is a session of the HTTP API with the longest TTL. Only its calls renew it.
type httpSession struct {
	*testCluster
	handle   string
	services map[string]meridianv1connect.LockServiceClient
}

func (c *testCluster) openHTTPSession() *httpSession {
	s := &httpSession{testCluster: c, services: map[string]meridianv1connect.LockServiceClient{
		firstGateway: c.newHTTPService(firstGateway), secondGateway: c.newHTTPService(secondGateway),
	}}
	request := &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: clock.ToMilliseconds(c.Config().Timing.DelegationDuration)}
	opened, err := s.services[firstGateway].OpenSession(c.ctx, request)
	require.NoError(c.t, err)
	s.handle = opened.Session
	return s
}

func (s *httpSession) startCall(gateway string, acquireID uint64, wait time.Duration, paths ...string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := s.services[gateway].Acquire(s.ctx, &meridianv1.AcquireRequest{
			Session: s.handle, Lock: paths[0], AdditionalLocks: paths[1:], AcquireId: acquireID, WaitMs: clock.ToMilliseconds(wait),
		})
		result <- err
	}()
	return result
}

// abandonCall leaves an acquisition in its queues without an open call.
func (s *httpSession) abandonCall(gateway string, acquireID uint64, paths ...string) {
	err := receiveValue(s.t, s.startCall(gateway, acquireID, time.Millisecond, paths...))
	require.Equal(s.t, connect.CodeDeadlineExceeded, connect.CodeOf(err), err)
}

// keepAlive opens a call with the ID 1, which waits for path forever and so renews the session.
func (s *httpSession) keepAlive(path string) {
	s.acquireLock(firstGateway, path)
	s.startCall(firstGateway, 1, testTimeout, path)
	s.waitForWaiterCount(path, 1)
}

func (c *testCluster) requirePromptGrant(waiter <-chan acquireResult) *client.Grant {
	c.t.Helper()
	startedAt := time.Now()
	grant := receiveValue(c.t, waiter).requireGrant(c.t)
	require.Less(c.t, time.Since(startedAt), maxHandoverDelay)
	return grant
}

// In each step, the session stays alive through a call for another lock.
func TestHTTPWaiters(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 2})
	c.runStep("abandoned call costs no writes at other gateways", testAbandonedCallCostsNoWrites)
	c.runStep("waiter abandoned just before its turn is skipped", testWaiterAbandonedJustBeforeItsTurn)
	c.runStep("abandoned multi-lock waiter blocks no free lock", testAbandonedMultiLockWaiter)
	c.runStep("caller keeps its turn while its repetition is delayed", testDelayedRepetition)
	c.runStep("waiter of a crashed gateway is skipped", testWaiterOfACrashedGateway)
}

// countWrites returns the number of commands that the foremost replica of usEast has applied.
func (c *testCluster) countWrites() (writeCount uint64) {
	for _, replica := range c.Config().ListReplicas(usEast) {
		status, err := c.GetNodeStatus(c.ctx, replica, meridianv1.Role_ROLE_REPLICA)
		require.NoError(c.t, err)
		writeCount = max(writeCount, status.Counters["writes"])
	}
	return writeCount
}

func testAbandonedCallCostsNoWrites(t *testing.T, c *testCluster) {
	const path, callCount = "us-east/writes", 50
	c.acquireLock(firstGateway, path)
	session := c.openHTTPSession()
	for index := range uint64(callCount) {
		session.startCall(firstGateway, index+1, testTimeout, path)
	}
	c.waitForWaiterCount(path, callCount)
	initialCount := c.countWrites()
	session.abandonCall(secondGateway, callCount+1, path)
	time.Sleep(3 * time.Second)
	require.Less(t, c.countWrites()-initialCount, uint64(callCount))
}

func testWaiterAbandonedJustBeforeItsTurn(t *testing.T, c *testCluster) {
	session := c.openHTTPSession()
	session.keepAlive("us-east/before-turn/other")
	for index, turnDelay := range []time.Duration{0, 500 * time.Millisecond} {
		path := fmt.Sprint("us-east/before-turn/", index)
		grant, contender := c.acquireLock(firstGateway, path), c.newSession(firstGateway)
		session.abandonCall(firstGateway, uint64(2+index), path)
		waiter := c.startAcquire(contender, path)
		time.Sleep(turnDelay)
		require.NoError(t, grant.Release(c.ctx))
		c.requirePromptGrant(waiter)
	}
}

func testAbandonedMultiLockWaiter(_ *testing.T, c *testCluster) {
	const heldPath, freePath = "us-east/multi/held", "us-east/multi/free"
	c.acquireLock(firstGateway, heldPath)
	session := c.openHTTPSession()
	session.keepAlive("us-east/multi/other")
	session.abandonCall(firstGateway, 2, heldPath, freePath)
	c.requirePromptGrant(c.startAcquire(c.newSession(firstGateway), freePath))
}

// The call is repeated at a gateway that is paused until after its turn.
func testDelayedRepetition(t *testing.T, c *testCluster) {
	const heldPath, freePath = "us-east/delayed/held", "us-east/delayed/free"
	grant, session := c.acquireLock(firstGateway, heldPath), c.openHTTPSession()
	session.keepAlive("us-east/delayed/other")
	require.NoError(t, c.Pause(secondGateway))
	session.abandonCall(firstGateway, 2, heldPath, freePath)
	repeated := session.startCall(secondGateway, 2, stepTimeout, heldPath, freePath)
	time.Sleep(2 * time.Second)
	require.NoError(t, grant.Release(c.ctx))
	time.Sleep(time.Second) // Its offer times out.
	require.NoError(t, c.Resume(secondGateway))
	waitUntil(t, func(t *assert.CollectT) {
		err := <-repeated
		if repeated = session.startCall(secondGateway, 2, stepTimeout, heldPath, freePath); err != nil {
			require.Equal(c.t, connect.CodeUnavailable, connect.CodeOf(err), err)
		}
		require.NoError(t, err)
	})
}

func testWaiterOfACrashedGateway(t *testing.T, c *testCluster) {
	const path = "us-east/crashed/lock"
	grant, session := c.acquireLock(firstGateway, path), c.openHTTPSession()
	session.keepAlive("us-east/crashed/other")
	session.startCall(secondGateway, 2, testTimeout, path)
	c.waitForWaiterCount(path, 1)
	require.NoError(t, c.Kill(secondGateway))
	waiter := c.startAcquire(c.newSession(firstGateway), path)
	c.waitForWaiterCount(path, 2)
	require.NoError(t, grant.Release(c.ctx))
	interimGrant := c.requirePromptGrant(waiter)

	// The skipped acquisition has kept its position.
	repeated := session.startCall(firstGateway, 2, testTimeout, path)
	require.NoError(t, interimGrant.Release(c.ctx))
	require.NoError(t, receiveValue(t, repeated))
}
