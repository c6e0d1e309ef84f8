package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestReplicaRecoversFromDiskFaults(t *testing.T) {
	testDiskFaults(startCluster(t, devcluster.Options{Regions: oneRegion}), usEast)
}

func TestVoterRecoversFromDiskFaults(t *testing.T) {
	testDiskFaults(startCluster(t, devcluster.Options{Regions: threeRegions}), config.GlobalGroup)
}

// testDiskFaults damages the disk of each successive leader of group, so that
// later elections depend on members that have recovered.
func testDiskFaults(c *testCluster, group string) {
	load := c.startLoad(usEast, usEast)
	oldDiskDirectory := c.t.TempDir()
	for _, fault := range []struct {
		name string
		// prepareNode, if set, runs before the node is killed.
		prepareNode, damageDisk func(*testCluster, devcluster.NodeInfo)
	}{
		{name: "empty", damageDisk: func(c *testCluster, node devcluster.NodeInfo) { require.NoError(c.t, c.WipeDisk(node.Name)) }},
		{
			name: "restored",
			prepareNode: func(c *testCluster, node devcluster.NodeInfo) {
				require.NoError(c.t, c.Terminate(node.Name))
				require.NoError(c.t, c.SaveDisk(node.Name, oldDiskDirectory))
				c.recoverNodes(node.Name)
				c.requireWritableTiers("after-save")
			},
			damageDisk: func(c *testCluster, node devcluster.NodeInfo) {
				require.NoError(c.t, c.RestoreDisk(node.Name, oldDiskDirectory))
			},
		},
		{name: "torn", damageDisk: func(c *testCluster, node devcluster.NodeInfo) {
			editLastSegment(c.t, node, func(records []byte) { clear(records[len(records)-200:]) })
		}},
		{name: "corrupt", damageDisk: func(c *testCluster, node devcluster.NodeInfo) {
			editLastSegment(c.t, node, func(records []byte) { records[len(records)/2] ^= 0xff })
		}},
	} {
		c.runStep(fault.name, func(t *testing.T, c *testCluster) {
			node := c.getNode(c.findLeader(group))
			if fault.prepareNode != nil {
				fault.prepareNode(c, node)
			}
			require.NoError(t, c.Kill(node.Name))
			fault.damageDisk(c, node)
			c.recoverNodes(node.Name)
			c.requireWritableTiers(fault.name)
		})
		load.requireNoLockLost()
	}
	c.newCLI(usEast).waitUntilHealthy()
}

// requireWritableTiers commits entries to the global log and to that of us-east.
func (c *testCluster) requireWritableTiers(newNamespace string) {
	c.t.Helper()
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", newNamespace)
	cli.acquireAndRelease(newNamespace + "/probe")
}

// editLastSegment passes the node's newest log segment, without its zeroed
// remainder, to editRecords.
func editLastSegment(t *testing.T, node devcluster.NodeInfo, editRecords func([]byte)) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*", "*.log"))
	require.NoError(t, err)
	paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Ext(filepath.Dir(path)) == ".corrupt" })
	require.NotEmpty(t, paths)
	segment := readFile(t, slices.Max(paths))
	editRecords(bytes.TrimRight(segment, "\x00"))
	require.NoError(t, os.WriteFile(slices.Max(paths), segment, 0o600))
}

func TestReplicasRecoverFromSnapshots(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	load := c.startLoad(usEast, usEast)
	require.NoError(t, c.Pause("us-east-3"))
	c.writeUntilSnapshot("us-east-1")
	require.NoError(t, c.Resume("us-east-3"))

	for _, damageDisk := range []func(devcluster.NodeInfo){
		func(devcluster.NodeInfo) {},
		func(node devcluster.NodeInfo) { require.NoError(t, c.WipeDisk(node.Name)) },
		func(node devcluster.NodeInfo) {
			require.NoError(t, os.Truncate(filepath.Join(node.DataDirectory, "regional", "snapshot"), 100))
		},
	} {
		for _, name := range c.Config().ListReplicas(usEast) {
			require.NoError(t, c.Kill(name))
			damageDisk(c.getNode(name))
			c.recoverNodes(name)
			load.requireNoLockLost()
		}
	}
}

// writeUntilSnapshot logs large values until node has compacted its log.
func (c *testCluster) writeUntilSnapshot(node string) {
	getSnapshotIndex := func() uint64 {
		status, err := c.GetNodeStatus(c.ctx, node, meridianv1.Role_ROLE_REPLICA)
		require.NoError(c.t, err)
		return status.Consensus.SnapshotIndex
	}
	session, value := c.newSession(node), client.WithValue(make([]byte, protocol.MaxValueSize))
	for initialIndex := getSnapshotIndex(); getSnapshotIndex() == initialIndex; {
		var writers errgroup.Group
		for index := range 256 {
			writers.Go(func() error {
				grant, err := session.Acquire(c.ctx, fmt.Sprint("us-east/large/", index), value, client.WithWaitForAvailability())
				if err == nil {
					grant.ReleaseAsync(nil)
				}
				return err
			})
		}
		require.NoError(c.t, writers.Wait())
	}
}

// A restored member and one that missed a grant are a majority without it.
func TestRestoredDiskCannotFormStaleMajority(t *testing.T) {
	const path = "us-east/acknowledged"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	cli, oldDiskDirectory := c.newCLI(usEast), t.TempDir()
	require.NoError(t, c.Terminate("us-east-1"))
	require.NoError(t, c.SaveDisk("us-east-1", oldDiskDirectory))
	c.recoverNodes("us-east-1")
	require.NoError(t, c.Pause("us-east-3"))
	token := c.acquireLock(usEast, path).Token()

	require.NoError(t, c.Kill("us-east-1", "us-east-2", "us-east-3"))
	require.NoError(t, c.RestoreDisk("us-east-1", oldDiskDirectory))
	require.NoError(t, c.StartNodes(c.ctx, "us-east-1", "us-east-3"))
	cli.runFailingCommand(exitUnavailable, "lock", "--try", path, "--", "true")
	cli.runFailingCommand(exitUnavailable, "get", path)

	c.recoverNodes("us-east-2")
	require.Greater(t, cli.acquireAndRelease("us-east/next"), token)
}

func TestAttestDiskCurrentUnblocksRecovery(t *testing.T) {
	const path = "us-east/attested"
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	cli := c.newCLI(usEast)
	load := c.startLoad(usEast, usEast)
	token := cli.acquireAndRelease(path)
	for _, tier := range []struct {
		role, missingNode string
		restartedNodes    []string
	}{
		{"replica", "us-east-3", []string{"us-east-1", "us-east-2"}},
		{"voter", "witness-2", []string{"us-east-voter", "eu-central-voter", "sa-east-voter", "witness-1"}},
	} {
		require.NoError(t, c.Kill(append(tier.restartedNodes, tier.missingNode)...))
		require.NoError(t, c.EmulateReboot(tier.restartedNodes...))
		require.NoError(t, c.StartNodes(c.ctx, tier.restartedNodes...))
		cli.waitForWarning("recovery_blocked")
		for _, node := range tier.restartedNodes[:len(tier.restartedNodes)/2+1] {
			cli.runCommand("attest", "disk-current", node, "--role", tier.role, "--confirm", node)
		}
		c.recoverNodes(tier.restartedNodes...)
		c.requireWritableTiers(tier.role)
		load.waitForProgress()
		c.recoverNodes(tier.missingNode)
	}
	require.Greater(t, cli.acquireAndRelease(path), token)
}
