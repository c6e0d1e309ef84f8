package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

func TestUpgradeFromAnObsoleteReleaseNeedsAStopOfEveryNode(t *testing.T) {
	const path, gateway = "us-east/shared", "us-east-gateway-1"
	obsoleteBinary := clustertest.BuildRelease(t, clustertest.ObsoleteRelease) // Before t.Parallel, so that the build starves no cluster.
	installedBinary := filepath.Join(t.TempDir(), "meridian")
	reserveNodes(t, 1)
	require.NoError(t, os.Symlink(obsoleteBinary, installedBinary))
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: installedBinary, DataDirectory: createDataDirectory(t), Regions: oneRegion, SeparateGateways: 1, EditConfig: omitLaterSettings,
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	c := bindCluster(t, cluster)
	oldGrant := c.acquireLock(usEast, path)
	require.NoError(t, oldGrant.Release(c.ctx))

	require.NoError(t, os.Remove(installedBinary))
	require.NoError(t, os.Symlink(meridianBinary, installedBinary))
	require.NoError(t, c.Restart(c.ctx, gateway))
	waitUntil(t, func(t *assert.CollectT) {
		output, err := os.ReadFile(c.getNode(gateway).LogPath)
		require.NoError(t, err)
		require.Contains(t, string(output), "runs a release before 0.7.0")
	})

	var nodes []string
	for _, node := range c.Config().Nodes {
		nodes = append(nodes, node.Name)
	}
	require.NoError(t, c.Restart(c.ctx, nodes...))
	c.waitForLatestFormat(t, c.newClient(usEast))
	oldest, err := c.newSession(usEast).AcquireShared(c.ctx, path, client.WithWaitForAvailability())
	require.NoError(t, err)
	require.Greater(t, oldest.Token(), oldGrant.Token())

	// A client of that release sees the oldest reader as the holder.
	_, err = c.newSession(usEast).AcquireShared(c.ctx, path, client.WithWaitForAvailability())
	require.NoError(t, err)
	c.newCLI(usEast).startBinary(obsoleteBinary, "get", path).waitForLine(fmt.Sprintf(".* held token=%d .*", oldest.Token()))
	c.newCLI(usEast).startBinary(obsoleteBinary, "lock", "--try", path, "--", "true").requireExit(exitLocked)
}
