package e2e

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

type topReport struct {
	Locks []struct {
		Lock            string
		WaiterCount     int     `json:"waiter_count"`
		GrantsPerSecond float64 `json:"grants_per_second"`
	}
	Sources []struct{ Region, Identity string }
}

func TestTopRanksLocksAcrossALeaderChangeAndAMove(t *testing.T) {
	const namespace, stalledPath, busyPath, waiterCount = "ranked", "ranked/stalled", "ranked/busy", 3
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	cli := c.newCLI(euCentral)
	cli.runCommand("namespace", "create", namespace, "--region", usEast)
	require.Contains(t, cli.runFailingCommand(exitUsage, "top", namespace, "--sort", "size"), "--sort")
	require.Contains(t, cli.runFailingCommand(exitUsage, "top", namespace, "--interval", "2m"), "at most 1m")

	c.acquireLock(euCentral, stalledPath)
	for range waiterCount {
		c.startAcquire(c.newSession(euCentral), stalledPath)
	}
	c.waitForWaiterCount(stalledPath, waiterCount)
	session := c.newSession(euCentral)
	var worker sync.WaitGroup
	t.Cleanup(worker.Wait)
	worker.Go(func() {
		for c.ctx.Err() == nil {
			if grant, err := session.Acquire(c.ctx, busyPath, client.WithWaitForAvailability()); err == nil {
				_ = grant.Release(c.ctx) // The end of the test cancels it.
			}
		}
	})

	for _, disrupt := range []func(){
		func() {},
		func() { require.NoError(t, c.Kill(c.findLeader(usEast))) },
		func() { cli.runCommand("namespace", "move", namespace, "--to", saEast) },
	} {
		running := cli.startCommand("top", namespace, "--interval", "1s")
		disrupt()
		running.requireExit(0)
		require.Equal(t, []string{stalledPath, "3"}, strings.Fields(strings.Split(running.stdout.String(), "\n")[3])[:2])
		t.Log(running.stderr.String(), running.stdout.String())

		// An interval has no grant while the worker's connection or route recovers.
		waitUntil(t, func(t *assert.CollectT) {
			var report topReport
			cli.runJSONCommand(&report, "top", namespace, "--sort", "rate", "--interval", "500ms", "--json")
			require.Len(t, report.Locks, 2)
			require.Equal(t, busyPath, report.Locks[0].Lock)
			require.Positive(t, report.Locks[0].GrantsPerSecond)
			require.Equal(t, waiterCount, report.Locks[1].WaiterCount)
			require.Len(t, report.Sources, 1)
			require.Equal(t, euCentral, report.Sources[0].Region)
			require.NotEmpty(t, report.Sources[0].Identity)
		})
	}
}
