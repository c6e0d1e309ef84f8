package e2e

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func (c *testCluster) listInitArguments(name string, flags ...string) []string {
	return append([]string{"init", "--config", c.getNode(name).ConfigPath, "--node", name}, flags...)
}

// The cluster has a production name, under which only the flag omits the wait of 73 s.
func TestFirstClusterGrantsWithoutTheWaitAndRejectsAnEarlierCluster(t *testing.T) {
	nodes := []string{"us-east-voter", "us-east-1", "us-east-2", "us-east-3"}
	c := startCluster(t, devcluster.Options{
		Regions: oneRegion, SkipReadyWait: true, EditConfig: func(cfg *config.Config) { cfg.Cluster = "exchange" },
	})
	cli := commandRunner{t: t}
	initializeFirst := func(name string) []string { return c.listInitArguments(name, "--first-cluster") }
	require.NoError(t, c.Kill(nodes[1:]...))
	require.NoError(t, c.WipeDisk(nodes[1:]...))
	require.Contains(t, cli.runFailingCommand(1, initializeFirst(nodes[1])...), "initialized without --first-cluster")

	require.NoError(t, c.Kill(nodes[0]))
	require.NoError(t, c.WipeDisk(nodes[0]))
	initializedAt := time.Now()
	for _, name := range nodes { // Each init asks the nodes that run already.
		cli.runCommand(initializeFirst(name)...)
		require.NoError(t, c.StartNodes(c.ctx, name))
	}
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second) // No wait for earlier grants is that short.
	defer cancel()
	require.NoError(t, c.WaitUntilReady(ctx))
	c.acquireLock(usEast, "us-east/lock")
	t.Logf("the first grant took %s", time.Since(startedAt))
	require.Greater(t, time.Since(initializedAt), 2*time.Second, "an unlisted node must have time to connect")

	require.NoError(t, c.Kill(nodes[0]))
	require.NoError(t, c.WipeDisk(nodes[0]))
	require.Contains(t, cli.runFailingCommand(1, initializeFirst(nodes[0])...), "a cluster that has served")
	require.NoError(t, c.Kill(nodes[1:]...))
	require.Contains(t, cli.runFailingCommand(1, initializeFirst(nodes[1])...), "already initialized")
	for _, name := range nodes[1:] { // Unlike a reboot, this keeps the markers.
		require.NoError(t, os.RemoveAll(c.getNode(name).DataDirectory))
	}
	require.Contains(t, cli.runFailingCommand(1, initializeFirst(nodes[1])...), "since this machine booted")
}

func TestRestoreRejectsADestroyedNodeThatRuns(t *testing.T) {
	const voter, omitted = "us-east-voter", "us-east-3"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	cli, backupPath := c.newCLI(usEast), filepath.Join(t.TempDir(), "backup")
	cli.runCommand("backup", backupPath)
	content, err := backup.ReadContent(backupPath, devcluster.ClusterName)
	require.NoError(t, err)
	_, _, err = net.SplitHostPort(content.PeerAddresses[omitted])
	require.NoError(t, err)

	require.NoError(t, c.Kill(voter))
	require.NoError(t, c.WipeDisk(voter))
	c.deleteNodeTable(voter, omitted)
	arguments := c.listInitArguments(voter, "--from-backup", backupPath, "--destroyed", omitted)
	require.NoError(t, c.Pause(omitted))
	require.Contains(t, cli.runFailingCommand(1, arguments...), "accepts connections")
	require.NoError(t, c.Kill(omitted))
	cli.runCommand(arguments...)
}

// deleteNodeTable edits the file of the node called owner.
func (c *testCluster) deleteNodeTable(owner, omitted string) {
	path := c.getNode(owner).ConfigPath
	cfg, err := config.Load(path)
	require.NoError(c.t, err)
	cfg.Nodes = slices.DeleteFunc(cfg.Nodes, func(node config.Node) bool { return node.Name == omitted })
	data, err := cfg.Marshal()
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(path, data, 0o600))
}
