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
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/server"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

// startManualUpgrade starts a cluster of the previous release. installBinary selects the binary of later starts.
func startManualUpgrade(t *testing.T) (c *testCluster, previousBinary string, installBinary func(string)) {
	previousBinary = clustertest.BuildRelease(t, clustertest.PreviousRelease)
	installedBinary := filepath.Join(t.TempDir(), "meridian")
	reserveNodes(t, 1)
	require.NoError(t, os.Symlink(previousBinary, installedBinary))
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: installedBinary, DataDirectory: createDataDirectory(t), Regions: []string{usEast}, EditConfig: omitLaterSettings,
		ConfigureProcess: func(devcluster.NodeSpec) devcluster.ProcessOptions {
			return devcluster.ProcessOptions{Environment: []string{server.UpgradeVariable + "=manual"}}
		},
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return bindCluster(t, cluster), previousBinary, func(binary string) {
		require.NoError(t, os.Remove(installedBinary))
		require.NoError(t, os.Symlink(binary, installedBinary))
	}
}

func TestRebuiltGroupReturnsToThePreviousRelease(t *testing.T) {
	c, previousBinary, installBinary := startManualUpgrade(t)
	replicas := c.Config().ListReplicas(usEast)
	installBinary(meridianBinary)
	require.NoError(t, c.Restart(c.ctx, "us-east-voter"))
	c.initializeAgain(replicas, "--replica-only")
	c.findLeader(usEast)

	installBinary(previousBinary)
	require.NoError(t, c.Restart(c.ctx, replicas...))
	c.findLeader(usEast)
	require.NoError(t, c.CheckProcesses())
}

func TestManualUpgradeIsReversibleUntilItIsFinished(t *testing.T) {
	const release, failedPreconditionExitCode = clustertest.PreviousRelease, 73
	c, previousBinary, installBinary := startManualUpgrade(t)
	cli, reader, session, nodes := c.newCLI(usEast), c.newClient(usEast), c.newSession(usEast), c.Config().Nodes

	// Each release applies what the other has logged, because a lock is granted after every restart.
	var grants []*client.Grant
	restartWith := func(binary string, restarted []config.Node) {
		installBinary(binary)
		for _, node := range restarted {
			require.NoError(t, c.Restart(c.ctx, node.Name))
			time.Sleep(time.Second) // The replica catches up before the next one stops.
			grant, err := session.Acquire(c.ctx, fmt.Sprintf("%s/%d", usEast, len(grants)), client.WithWaitForAvailability())
			require.NoError(t, err)
			grants = append(grants, grant)
		}
	}
	requireWarning := func(releaseCount int, expectedText string) {
		waitUntil(t, func(t *assert.CollectT) {
			report, err := clusterstatus.BuildReport(c.ctx, reader)
			require.NoError(t, err)
			require.Len(t, report.Releases, releaseCount)
			require.Len(t, report.Warnings, 1)
			require.Contains(t, report.Warnings[0].Message+report.Warnings[0].Action, expectedText)
		})
	}

	restartWith(meridianBinary, nodes)
	requireWarning(1, "meridian upgrade finish")
	restartWith(previousBinary, nodes)
	require.Contains(t, cli.runFailingCommand(failedPreconditionExitCode, "upgrade", "finish"), "every node runs an earlier release: v"+release)

	restartWith(meridianBinary, nodes[1:])
	requireWarning(2, "the previous release still runs on "+nodes[0].Name)
	require.Contains(t, cli.runFailingCommand(failedPreconditionExitCode, "upgrade", "finish"), nodes[0].Name)

	restartWith(meridianBinary, nodes[:1])
	requireWarning(1, "meridian upgrade finish")
	for range 2 {
		require.Contains(t, cli.runCommand("upgrade", "finish"), "the upgrade is finished")
	}
	c.waitForLatestFormat(t, reader)
	for index, grant := range grants {
		state, err := reader.Get(c.ctx, fmt.Sprintf("%s/%d", usEast, index))
		require.NoError(t, err)
		require.True(t, grant.Valid())
		require.Equal(t, grant.Token(), state.Token)
	}
}
