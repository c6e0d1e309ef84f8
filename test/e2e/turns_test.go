package e2e

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// stallingConnection blocks writes while stall is locked.
type stallingConnection struct {
	net.Conn
	stall *sync.RWMutex
}

func (c stallingConnection) Write(data []byte) (int, error) {
	c.stall.RLock()
	defer c.stall.RUnlock()
	return c.Conn.Write(data)
}

func TestEachAcquisitionOfASessionHasItsOwnTurn(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	c.runParallelTest("a session that is skipped on two locks keeps both turns", testSkippedOnTwoLocks)
	c.runParallelTest("an abandoned HTTP waiter is skipped", testAbandonedHTTPWaiter)
}

func testSkippedOnTwoLocks(t *testing.T, c *testCluster) {
	config, err := c.GetClientConfig(usEast)
	require.NoError(t, err)
	var stall sync.RWMutex
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return stallingConnection{socket, &stall}, nil
	}
	connection, err := client.Connect(c.ctx, config)
	require.NoError(t, err)
	defer connection.Close()
	skipped, err := connection.NewSession(client.WithLabel("skipped"), client.WithTTL(c.Config().Timing.DelegationDuration))
	require.NoError(t, err)
	second, third := c.newSession(usEast), c.newSession(usEast)
	grantsByPath := map[string]*client.Grant{}
	for _, path := range []string{"us-east/a", "us-east/b"} {
		grantsByPath[path] = c.acquireLock(usEast, path)
		for index, session := range []*client.Session{skipped, second, third} {
			session.AcquireAsync(c.ctx, path, func(*client.Grant, error) {}, client.WithWaitForAvailability())
			c.waitForWaiterCount(path, index+1)
		}
	}

	func() {
		stall.Lock()
		defer stall.Unlock()
		time.Sleep(2 * time.Second)
		for path, grant := range grantsByPath {
			require.NoError(t, grant.Release(c.ctx))
			c.waitForWaiterCount(path, 1)
		}
	}()
	for path := range grantsByPath {
		c.waitForWaiterCount(path, 2)
	}
	require.NoError(t, second.Close(c.ctx))
	heldCount := 0
	for path := range grantsByPath {
		c.waitForWaiterCount(path, 1)
		state, err := connection.Get(c.ctx, path, client.WithWaitForAvailability())
		require.NoError(t, err)
		if state.Label == "skipped" {
			heldCount++
		}
	}
	require.Len(t, grantsByPath, heldCount, "the skipped session is next for both locks")
}

func testAbandonedHTTPWaiter(t *testing.T, c *testCluster) {
	const abandonedPath, awaitedPath, handoverTimeout = "us-east/abandoned", "us-east/awaited", 5 * time.Second
	grant := c.acquireLock(usEast, abandonedPath)
	c.acquireLock(usEast, awaitedPath)
	service := meridianv1connect.NewLockServiceClient(c.newAPIClient(usEast), c.getSettings(usEast).HTTPURL)
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(c.Config().Timing.DelegationDuration.Milliseconds())})
	require.NoError(t, err)
	_, err = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: abandonedPath, AcquireId: 1, WaitMs: 100})
	require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(err), err)
	openCall := make(chan error, 1)
	go func() {
		_, err := service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: awaitedPath, AcquireId: 2, WaitMs: 120_000})
		openCall <- err
	}()
	c.waitForWaiterCount(awaitedPath, 1)
	liveWaiter := c.startAcquire(c.newSession(usEast), abandonedPath)
	c.waitForWaiterCount(abandonedPath, 2)
	time.Sleep(4 * time.Second)

	require.NoError(t, grant.Release(c.ctx))
	releasedAt := time.Now()
	receiveValue(t, liveWaiter).requireGrant(t)
	require.Less(t, time.Since(releasedAt), handoverTimeout)
	c.waitForWaiterCount(awaitedPath, 1)
	require.Empty(t, openCall)
}
