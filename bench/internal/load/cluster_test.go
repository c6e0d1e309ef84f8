package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestLoadPassesOnRealCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	ctx, regions := t.Context(), []string{"us-east"}
	t.Chdir("../../..") // Only the root module requires the dependencies of the server.
	binary, err := devcluster.BuildBinary(ctx, t.TempDir())
	require.NoError(t, err)
	cluster, err := devcluster.Start(ctx, devcluster.Options{Binary: binary, DataDirectory: t.TempDir(), Regions: regions})
	require.NoError(t, err)
	defer cluster.Stop()
	config, err := cluster.GetClientConfig(regions[0])
	require.NoError(t, err)

	workload := NewPeakWorkload(regions).Scale(0.001)
	workload.Traffic.Warmup, workload.Traffic.Duration, workload.Traffic.LeaderTenure = 0, 3*time.Second, 200*time.Millisecond
	worker, err := Prepare(ctx, Options{Driver: driver.Meridian{Regions: map[string]client.Config{regions[0]: config}}, Population: workload.Population})
	require.NoError(t, err)
	defer worker.Close(ctx)
	report := runFleet(t, workload.Traffic, worker)
	require.NoError(t, report.Err())
	require.Positive(t, report.Total.GetLatency(result.LocalRelease).Count)
	require.Positive(t, report.Total.GetLatency(result.Campaign).Count)
	require.Positive(t, report.Total.Observations)
}
