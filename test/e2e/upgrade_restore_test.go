package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

func TestNewGlobalLogWaitsForTheUpgradeOfARunningGroup(t *testing.T) {
	const path = "us-east/job"
	t.Parallel()
	acquireNodeCapacity(t, 1) // As in startClusterFirst.
	installedBinary := filepath.Join(t.TempDir(), "meridian")
	require.NoError(t, os.Symlink(clustertest.BuildRelease(t, clustertest.PreviousRelease), installedBinary))
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: installedBinary, DataDirectory: createDataDirectory(t), Regions: oneRegion, SeparateGateways: 1, Timing: lowDriftTiming,
		EditConfig: omitLaterSettings,
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	c := bindCluster(t, cluster)
	cli := c.newCLI(usEast)
	oldToken := c.acquireLock(usEast, path).Token()

	require.NoError(t, os.Remove(installedBinary))
	require.NoError(t, os.Symlink(meridianBinary, installedBinary))
	require.NoError(t, c.Restart(c.ctx, "us-east-gateway-1"))
	c.initializeAgain([]string{"us-east-voter"})
	c.waitForUnavailable(usEast, path, "for earlier grants to expire")
	waitUntil(t, func(t *assert.CollectT) { require.NotEmpty(t, cli.getNamespace(usEast).Group) })

	session := c.newSession(usEast)
	acquireWithMinHold := func(ctx context.Context) (*client.Grant, error) {
		return session.Acquire(ctx, path, client.WithMinHold(time.Minute), client.WithWaitForAvailability())
	}
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	_, err = acquireWithMinHold(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded, "the previous release lacks the rules that the global log announces")
	require.Contains(t, cli.runCommand("status"), "a group with such a replica cannot serve")

	for _, node := range c.Config().ListReplicas(usEast) {
		require.NoError(t, c.CheckProcesses())
		require.NoError(t, c.Restart(c.ctx, node))
		time.Sleep(time.Second) // The replica catches up before the next one stops.
	}
	grant := c.acquireLock(usEast, path)
	require.Greater(t, grant.Token(), oldToken)
}
