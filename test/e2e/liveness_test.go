package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestUnresponsiveClientsBlockNoLock(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	c.runStep("leader changes do not prolong a frozen holder", testFrozenHolderUnderLeaderChanges)
}

func testFrozenHolderUnderLeaderChanges(t *testing.T, c *testCluster) {
	const path, maxRegrantDelay = "us-east/frozen-holder", 3 * time.Second
	liveGrant := c.acquireLock(euCentral, "us-east/live-holder")
	holder := c.newCLI(euCentral).startCommand("elect", path, "frozen")
	c.newCLI(euCentral).startCommand("watch", path, "--json").waitForLine(`.*"frozen".*`)
	waiter := c.startAcquire(c.newSession(euCentral), path)
	holder.sendSignal(syscall.SIGSTOP)
	frozenAt := time.Now()

	for _, killOffset := range []time.Duration{client.DefaultTTL * 4 / 10, client.DefaultTTL * 9 / 10} {
		time.Sleep(time.Until(frozenAt.Add(killOffset)))
		leader := c.findLeader(usEast)
		require.NoError(t, c.Kill(leader))
		c.recoverNodes(leader)
	}
	receiveValue(t, waiter).requireGrant(t)
	regrantDelay := time.Since(frozenAt) - c.Config().Timing.MaxClockDrift.Stretch(client.DefaultTTL)
	t.Logf("the lock was regranted %s after TTL + drift", regrantDelay)
	require.Less(t, regrantDelay, maxRegrantDelay)
	require.NoError(t, liveGrant.Context().Err())
}
