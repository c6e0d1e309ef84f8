package e2e

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestSessionSkippedOnTwoLocksKeepsBothTurns(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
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

	// A suspended waiter still counts in waiter_count, so only a listing shows its state.
	reader := c.newClient(usEast)
	waitForSuspendedCount := func(expectedCount int) {
		waitUntil(t, func(t *assert.CollectT) {
			count := 0
			for waiter, err := range reader.ListWaiters(c.ctx, usEast, "") {
				require.NoError(t, err)
				if waiter.Suspended {
					count++
				}
			}
			require.Equal(t, expectedCount, count)
		})
	}
	func() {
		stall.Lock()
		defer stall.Unlock()
		time.Sleep(2 * time.Second)
		for path, grant := range grantsByPath {
			require.NoError(t, grant.Release(c.ctx))
			c.waitForWaiterCount(path, 2) // The second session has passed the stalled one.
		}
		waitForSuspendedCount(len(grantsByPath))
	}()
	waitForSuspendedCount(0)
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
