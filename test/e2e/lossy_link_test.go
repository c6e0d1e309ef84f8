package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// measureReads returns the sorted latencies of reads that start at an even rate for duration.
func (c *testCluster) measureReads(t require.TestingT, connection *client.Client, namespace string, duration time.Duration) []time.Duration {
	const interval = 10 * time.Millisecond
	latencies := make([]time.Duration, duration/interval)
	var reads errgroup.Group
	for index := range latencies {
		reads.Go(func() error {
			start := time.Now()
			_, err := connection.Get(c.ctx, fmt.Sprint(namespace, "/", index))
			latencies[index] = time.Since(start)
			return err
		})
		time.Sleep(interval)
	}
	require.NoError(t, reads.Wait())
	slices.Sort(latencies)
	return latencies
}

// Each limit is below what TCP alone can reach, and is retried so that a busy machine does not fail it.
// This test is not parallel, because a node that other clusters saturate sends no datagram copies.
func TestLossyLinks(t *testing.T) {
	const lossRate = 0.1
	c := startReservedCluster(t, devcluster.Options{Regions: threeRegions})
	cli, connection, load := c.newCLI(usEast), c.newClient(usEast), c.startLoad(saEast, usEast, saEast)
	roundTrip := devcluster.GetRoundTrip(usEast, saEast)

	require.NoError(t, c.Slow(saEast, "", wanproxy.Conditions{LossRate: lossRate}))
	waitUntil(t, func(t *assert.CollectT) {
		latencies := c.measureReads(t, connection, saEast, 2*time.Second)
		require.Less(t, latencies[len(latencies)*9/10], 2*roundTrip, "a lost packet must not cost a round trip")
	})

	require.NoError(t, c.Slow(saEast, usEast, wanproxy.Conditions{LossRate: lossRate, SpikeDuration: 2 * time.Second, SpikeInterval: 4 * time.Second}))
	waitUntil(t, func(t *assert.CollectT) {
		require.Less(t, slices.Max(c.measureReads(t, connection, saEast, 4*time.Second)), time.Second, "a spike must be hedged")
	})

	cli.runCommand("namespace", "move", usEast, "--to", saEast)
	cli.runCommand("region", "drain", saEast)
	load.requireNoLockLost()
}
