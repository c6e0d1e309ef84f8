package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

// Only us-east-3 is upgraded, and it starts after the others have elected a leader.
func TestLeaderOfThePreviousReleaseEndsNoRecoveryBesideAnUnlistedNode(t *testing.T) {
	const path, upgradedNode, unlistedNode = "us-east/lock", "us-east-3", "us-east-4"
	installedBinary := filepath.Join(t.TempDir(), "meridian")
	require.NoError(t, os.Symlink(clustertest.BuildPreviousRelease(t, t.TempDir()), installedBinary)) // Before t.Parallel, so that the build starves no cluster.
	t.Parallel()
	acquireNodeCapacity(t, len(oneRegion))
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: installedBinary, DataDirectory: createDataDirectory(t), Regions: oneRegion, VotersPerRegion: 3})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	c := bindCluster(t, cluster)
	previous := c.acquireLock(usEast, path)
	configPath := c.getNode(upgradedNode).ConfigPath
	outdatedConfig := readFile(t, configPath)
	require.NoError(t, c.AddNodes(c.ctx, devcluster.NodeSpec{Name: unlistedNode, Region: usEast, Group: usEast}))

	require.NoError(t, c.Kill("us-east-1", "us-east-2", upgradedNode))
	require.NoError(t, os.WriteFile(configPath, outdatedConfig, 0o600))
	c.rebootNodes("us-east-1", "us-east-2")
	_, err = c.FindGlobalLeader(c.ctx)
	require.NoError(t, err)
	require.NoError(t, os.Remove(installedBinary))
	require.NoError(t, os.Symlink(meridianBinary, installedBinary))
	c.rebootNodes(upgradedNode)
	cli := c.newCLI(upgradedNode)
	waitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, fmt.Sprint(cli.getStatus().Warnings), "stop "+unlistedNode)
	})

	require.NoError(t, c.Terminate(upgradedNode))
	time.Sleep(protocol.MaxValidity * 3 / 2)
	_, err = c.newSession("us-east-1").TryAcquire(c.ctx, path)
	require.ErrorIs(t, err, client.ErrUnavailable)

	require.NoError(t, c.Kill(unlistedNode))
	require.NoError(t, c.StartNodes(c.ctx, upgradedNode))
	c.requireSuccessor(upgradedNode, path, previous)
}
