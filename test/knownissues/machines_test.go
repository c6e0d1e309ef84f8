package knownissues

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestBusyGatewayHidesDelaySpikes(t *testing.T) {
	const gateway, path = "us-east-gateway-1", "eu-central/lock"
	const pauseDuration, maxLatency = 30 * time.Millisecond, time.Second
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: threeRegions, VotersPerRegion: 3, SeparateGateways: 1})
	defer c.startThrottle(pauseDuration, pauseDuration, gateway)() // As under a quota of half a CPU.
	reader, spikes := c.newClient(), wanproxy.Conditions{SpikeDuration: 2 * time.Second, SpikeInterval: 4 * time.Second}
	measureMaxLatency := func() (latency time.Duration) {
		for endsAt := time.Now().Add(2 * spikes.SpikeInterval); time.Now().Before(endsAt); {
			startedAt := time.Now()
			_, err := reader.Get(c.ctx, path, client.WithWaitForAvailability())
			require.NoError(t, err)
			latency = max(latency, time.Since(startedAt))
		}
		return latency
	}
	require.NoError(t, c.Slow(usEast, euCentral, spikes))
	measureMaxLatency() // The nodes first measure the link and its relays.
	latency := measureMaxLatency()
	status, err := c.GetNodeStatus(c.ctx, gateway, meridianv1.Role_ROLE_GATEWAY)
	require.NoError(t, err)
	failure := knownissuetest.Check(latency < maxLatency, "the slowest remote read takes %s, although the gateway has opened %d datagram sessions",
		latency, status.Counters["transport_datagram_sessions"])
	knownissuetest.ExpectFailure(t, failure, `has opened [1-9]\d* datagram sessions`)
}
