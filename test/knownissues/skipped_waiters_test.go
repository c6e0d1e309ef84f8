package knownissues

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

const (
	heldPath, freePath = "us-east/held", "us-east/free"
	// spikeDuration is six times the promised delay for skipping a waiter.
	spikeDuration = 3 * time.Second
)

// newProxiedSession returns a session with the longest TTL, which reaches usEast only through the proxy.
func (c *testCluster) newProxiedSession() (*client.Session, *wanproxy.ClientProxy) {
	connection, proxy := c.newProxiedClient()
	session, err := connection.NewSession(client.WithTTL(c.Config().Timing.DelegationDuration))
	require.NoError(c.t, err)
	return session, proxy
}

// startSkippedWaiter returns the proxy of a multi-lock waiter that reserves freePath, and has been skipped once.
func (c *testCluster) startSkippedWaiter() *wanproxy.ClientProxy {
	c.acquireLock(heldPath)
	session, proxy := c.newProxiedSession()
	go func() {
		_, _ = session.AcquireAll(c.ctx, []string{heldPath, freePath}, client.WithWaitForAvailability())
	}()
	c.waitForWaiterCount(freePath, 1)
	proxy.CutLinks()
	require.NoError(c.t, c.acquireLock(freePath).Release(c.ctx))
	proxy.RestoreLinks()
	c.waitForWaiterCount(freePath, 1)
	return proxy
}

func (c *testCluster) isSkippedDuringSpike(proxy *wanproxy.ClientProxy) bool {
	contender := c.newSession()
	time.Sleep(time.Second) // The waiter answers the probe that follows its return.
	proxy.CutLinks()
	return isMetWithin(spikeDuration, func() bool {
		_, err := contender.TryAcquire(c.ctx, freePath)
		return err == nil
	})
}

func TestFrozenWaiterBlocksNoFreeLockAfterItsReturn(t *testing.T) {
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool {
		c := startCluster(t, devcluster.Options{Regions: oneRegion})
		return c.isSkippedDuringSpike(c.startSkippedWaiter())
	}), "a try gets the free lock within %s", spikeDuration)
}

func TestSlowMultiLockWaiterKeepsItsPositionAfterAMove(t *testing.T) {
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool {
		c := startCluster(t, devcluster.Options{Regions: oneRegion, GroupsPerRegion: 2})
		proxy := c.startSkippedWaiter()
		c.runCommand("namespace", "move", usEast, "--to-group", secondGroup)
		return !c.isSkippedDuringSpike(proxy)
	}), "the waiter is skipped only once")
}

func TestSessionKeepsEverySkippedTurn(t *testing.T) {
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool { return keepsFirstSkippedTurn(t, 260) }), "the session returns to the front of its first queue")
}

func keepsFirstSkippedTurn(t *testing.T, lockCount int) bool {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	holder, winners := c.newSession(), make(chan *client.Session, 2)
	skipped, proxy := c.newProxiedSession()
	getPath := func(index int) string { return fmt.Sprint(heldPath, index) }
	startWaiter := func(session *client.Session, index int) {
		session.AcquireAsync(c.ctx, getPath(index), func(_ *client.Grant, err error) {
			if index == 0 && err == nil {
				winners <- session
			}
		}, client.WithWaitForAvailability())
	}
	grants := make([]*client.Grant, lockCount)
	for index := range grants {
		var err error
		grants[index], err = holder.Acquire(c.ctx, getPath(index), client.WithWaitForAvailability())
		require.NoError(t, err)
		startWaiter(skipped, index)
	}
	c.waitForWaiterCount(getPath(lockCount-1), 1)

	proxy.CutLinks()
	time.Sleep(time.Second) // The session becomes stale.
	require.NoError(t, grants[0].Release(c.ctx))
	interimGrant := c.acquireLock(getPath(0))
	require.NoError(t, holder.Close(c.ctx))
	startWaiter(c.newSession(), 0)
	c.waitForWaiterCount(getPath(0), 1)
	proxy.RestoreLinks()
	c.waitForWaiterCount(getPath(0), 2)
	require.NoError(t, interimGrant.Release(c.ctx))
	require.True(t, isMetWithin(stepTimeout, func() bool { return len(winners) > 0 }))
	return <-winners == skipped
}
