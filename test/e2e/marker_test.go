package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestRestartedMajorityKeepsItsLocksWithoutAnOperator(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	load := c.startLoad(usEast, usEast)
	for tier, members := range map[string][]string{"replicas": c.Config().ListReplicas(usEast), "voters": c.Config().ListVoters()} {
		c.runStep(tier, func(t *testing.T, c *testCluster) {
			require.NoError(t, c.Kill(members...))
			c.recoverNodes(members[:len(members)/2+1]...)
			c.requireWritableTiers(tier)
			c.recoverNodes(members...)
		})
		load.requireNoLockLost()
	}
}

func TestSecondProcessWithANodeNameIsRejected(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	load := c.startLoad(usEast, usEast)
	node, copyDirectory := c.getNode("us-east-1"), t.TempDir()
	require.NoError(t, c.Terminate(node.Name))
	require.NoError(t, c.SaveDisk(node.Name, copyDirectory))
	// startCopy runs the node from the copied disk, with each of replacements in its file.
	startCopy := func(replacements ...string) *process {
		replacer := strings.NewReplacer(append(replacements, node.DataDirectory, filepath.Join(copyDirectory, node.Name))...)
		configPath := filepath.Join(filepath.Dir(node.ConfigPath), "copy.toml")
		require.NoError(t, os.WriteFile(configPath, []byte(replacer.Replace(string(readFile(t, node.ConfigPath)))), 0o600))
		return commandRunner{t: t}.startCommand("server", "--config", configPath, "--node", node.Name)
	}
	waitForLog := func(text string) {
		waitUntil(t, func(collector *assert.CollectT) { require.Contains(collector, string(readFile(t, node.LogPath)), text) })
	}

	// The copy replaces the node. The original disk and its marker are then out of date.
	replacement := startCopy()
	waitUntil(t, func(t *assert.CollectT) { require.Contains(t, replacement.stderr.String(), "recovered") })
	load.requireNoLockLost()
	replacement.sendSignal(syscall.SIGTERM)
	replacement.requireExit(0)
	c.recoverNodes(node.Name)
	waitForLog("a later process has used this node's name")

	// The copy runs beside the node, at other addresses.
	var ports devcluster.PortAllocator
	t.Cleanup(ports.ReleaseBlocks)
	var replacements []string
	for _, address := range []string{node.PeerAddress, node.ClientAddress, node.HTTPAddress} {
		otherAddress, err := ports.AllocateAddress(c.ctx)
		require.NoError(t, err)
		replacements = append(replacements, address, otherAddress)
	}
	duplicate := startCopy(replacements...)
	waitForLog("another process is running with this node's name")
	require.NotContains(t, duplicate.stderr.String(), "recovered")
	load.requireNoLockLost()
}

func TestInitOnAMemberOfALiveGroupLosesNoLock(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	load := c.startLoad(usEast, usEast)
	node := c.getNode(c.findLeader(usEast))
	require.NoError(t, c.Kill(node.Name))
	require.NoError(t, c.WipeDisk(node.Name))
	commandRunner{t: t}.runCommand("init", "--config", node.ConfigPath, "--node", node.Name)
	c.recoverNodes(node.Name)
	load.requireNoLockLost()
}

// Every disk of a group returns to a copy that lacks a grant whose holder still runs.
func TestRestoredGroupRepeatsNoToken(t *testing.T) {
	const path = "us-east/restored"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, Timing: shortTiming})
	replicas, copyDirectory := c.Config().ListReplicas(usEast), t.TempDir()
	copyDisks := func(c *testCluster, copyDisk func(target, backupDirectory string) error) {
		require.NoError(c.t, c.Kill(replicas...))
		for _, replica := range replicas {
			require.NoError(c.t, copyDisk(replica, copyDirectory))
		}
	}
	for name, rebootedNodes := range map[string][]string{"behind the markers": nil, "after a reboot": replicas} {
		c.runStep(name, func(t *testing.T, c *testCluster) {
			copyDisks(c, c.SaveDisk)
			c.recoverNodes(replicas...)
			forgotten := c.acquireLock(usEast, path)

			copyDisks(c, c.RestoreDisk)
			require.NoError(t, c.EmulateReboot(rebootedNodes...))
			require.NoError(t, c.StartNodes(c.ctx, replicas...))
			next := c.acquireLock(usEast, path)
			require.False(t, forgotten.Valid())
			require.Greater(t, next.Token(), forgotten.Token())
			require.NoError(t, next.Release(c.ctx))
		})
	}
}
