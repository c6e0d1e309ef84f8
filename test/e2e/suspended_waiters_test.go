package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// openProxiedSession returns a session with the longest TTL, which reaches usEast only through the proxy.
func (c *testCluster) openProxiedSession() (*client.Session, *wanproxy.ClientProxy) {
	clientConfig, err := c.GetClientConfig(usEast)
	require.NoError(c.t, err)
	proxy, err := wanproxy.StartClientProxy(clientConfig.Endpoints[0])
	require.NoError(c.t, err)
	c.t.Cleanup(proxy.Close)
	clientConfig.Endpoints, clientConfig.OnlyListedEndpoints = proxy.Endpoints, true
	connection, err := client.Connect(c.ctx, clientConfig)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	session, err := connection.NewSession(client.WithTTL(c.Config().Timing.DelegationDuration))
	require.NoError(c.t, err)
	return session, proxy
}

// waitForActiveWaiters waits until expectedCount waiters of the locks under name are not suspended.
func (c *testCluster) waitForActiveWaiters(name string, expectedCount int) {
	c.t.Helper()
	connection := c.newClient(usEast)
	waitUntil(c.t, func(t *assert.CollectT) {
		activeCount := 0
		for waiter, err := range connection.ListWaiters(c.ctx, usEast, name) {
			if require.NoError(t, err); !waiter.Suspended {
				activeCount++
			}
		}
		require.Equal(t, expectedCount, activeCount)
	})
}

func TestSuspendedWaiters(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, GroupsPerRegion: 2})
	c.runStep("session keeps every skipped turn", testSessionKeepsEverySkippedTurn)
	c.runStep("multi-lock waiter blocks no free lock and keeps its position", testRepeatedlyFrozenMultiLockWaiter)
}

// The waiter freezes three times, the last time after a move.
func testRepeatedlyFrozenMultiLockWaiter(t *testing.T, c *testCluster) {
	// spikeDuration is six times the promised delay for passing over a waiter.
	const heldPath, freePath, spikeDuration = "us-east/spike/held", "us-east/spike/free", 3 * time.Second
	holder, contender := c.acquireLock(usEast, heldPath), c.newSession(usEast)
	session, proxy := c.openProxiedSession()
	frozen := c.startAcquire(session, heldPath, freePath)
	c.waitForWaiterCount(freePath, 1)
	later := c.startAcquire(c.newSession(usEast), heldPath)
	c.waitForWaiterCount(heldPath, 2)

	for spikeIndex := range 3 {
		if spikeIndex == 2 {
			c.newCLI(usEast).runCommand("namespace", "move", usEast, "--to-group", "us-east-g2")
		}
		time.Sleep(time.Second) // The waiter answers the probe that follows its return.
		proxy.CutLinks()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			grant, err := contender.TryAcquire(c.ctx, freePath)
			require.NoError(t, err)
			require.NoError(t, grant.Release(c.ctx))
		}, spikeDuration, pollInterval, "spike %d", spikeIndex)
		proxy.RestoreLinks()
		c.waitForActiveWaiters("spike/", 3)
	}

	require.NoError(t, holder.Release(c.ctx))
	grant := receiveValue(t, frozen).requireGrant(t)
	require.NoError(t, grant.Release(c.ctx))
	require.Greater(t, receiveValue(t, later).requireGrant(t).Token(), grant.Token())
}

func testSessionKeepsEverySkippedTurn(t *testing.T, c *testCluster) {
	const lockCount = 260
	getPath := func(index int) string { return fmt.Sprint("us-east/turns/", index) }
	holder, contender := c.newSession(usEast), c.newSession(usEast)
	session, proxy := c.openProxiedSession()
	acquireEveryLock := func(session *client.Session) []<-chan acquireResult {
		waiters := make([]<-chan acquireResult, lockCount)
		for index := range waiters {
			waiters[index] = c.startAcquire(session, getPath(index))
		}
		return waiters
	}
	receiveGrants := func(waiters []<-chan acquireResult) (grants []*client.Grant) {
		for _, waiter := range waiters {
			grants = append(grants, receiveValue(t, waiter).requireGrant(t))
		}
		return grants
	}
	receiveGrants(acquireEveryLock(holder))
	skipped := acquireEveryLock(session)
	c.waitForActiveWaiters("turns/", lockCount)

	proxy.CutLinks()
	time.Sleep(time.Second) // The session becomes stale.
	require.NoError(t, holder.Close(c.ctx))
	interimGrants := receiveGrants(acquireEveryLock(contender))
	later := acquireEveryLock(c.newSession(usEast))
	c.waitForActiveWaiters("turns/", lockCount)
	proxy.RestoreLinks()
	c.waitForActiveWaiters("turns/", 2*lockCount)

	runConcurrently(t, lockCount, func(index int) error { return interimGrants[index].Release(c.ctx) })
	receiveGrants(skipped)
	require.False(t, slices.ContainsFunc(later, func(waiter <-chan acquireResult) bool { return len(waiter) > 0 }))
}
