package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/testutil/floodtest"
)

// testExemptFloodHarmsNoHolder floods every gateway with the requests that the rate limit exempts, for longer than
// a session's TTL. Another identity's calls all succeed promptly, and the flooding identity keeps and frees its locks.
func testExemptFloodHarmsNoHolder(t *testing.T, c *testCluster) {
	// A flood fills the backlog, in which a request may wait for 5 s. Without isolation, the median would be seconds.
	const ttl, maxMedianLatency = 3 * time.Second, 250 * time.Millisecond
	target := floodtest.Target{Config: c.getIdentityConfig("limited"), Namespace: usEast, LockCount: 50}
	target.Config.Endpoints = c.getSettings(usEast).Endpoints
	ownSession, grants := c.openSession(target.Config), make([]*client.Grant, target.LockCount)
	runConcurrently(t, len(grants), func(index int) (err error) {
		grants[index], err = ownSession.TryAcquire(c.ctx, fmt.Sprint("us-east/limited/", index))
		return err
	})
	neighbor := c.newSession(usEast, client.WithTTL(ttl))
	heldGrant, err := neighbor.TryAcquire(c.ctx, "us-east/neighbor-held")
	require.NoError(t, err)

	measureLatency := func(phase string, duration time.Duration) (median time.Duration) {
		var latencies []time.Duration
		for start := time.Now(); time.Since(start) < duration; {
			sentAt := time.Now()
			grant, err := neighbor.TryAcquire(c.ctx, "us-east/neighbor")
			require.NoError(t, err)
			latencies = append(latencies, time.Since(sentAt))
			require.NoError(t, grant.Release(c.ctx))
		}
		slices.Sort(latencies)
		median = latencies[len(latencies)/2]
		t.Logf("%d acquires %s: median %s, slowest %s", len(latencies), phase, median, latencies[len(latencies)-1])
		return median
	}
	measureLatency("before the flood", floodDuration)

	floods, err := floodtest.SelectFloods([]string{"ended-session-commands", "renewals"})
	require.NoError(t, err)
	for _, flood := range floods {
		c.startFlood(flood, target)
	}
	median := measureLatency("during the flood", ttl+floodDuration)
	require.Less(t, median, maxMedianLatency)
	require.NoError(t, heldGrant.Release(c.ctx))
	runConcurrently(t, len(grants), func(index int) error { return grants[index].Release(c.ctx) })
}
