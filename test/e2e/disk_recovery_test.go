package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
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

// A restored member and one that missed a grant are a majority without it. They must
// outlast that grant, and exceed its token.
func TestRestoredDiskCannotFormStaleMajority(t *testing.T) {
	const path = "us-east/acknowledged"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: declareUniqueIDs})
	c.waitForMachines()
	oldDiskDirectory := t.TempDir()
	require.NoError(t, c.Terminate("us-east-1"))
	require.NoError(t, c.SaveDisk("us-east-1", oldDiskDirectory))
	c.recoverNodes("us-east-1")
	require.NoError(t, c.Pause("us-east-3"))
	forgotten := c.acquireLock("us-east-2", path, client.WithTTL(15*time.Second))

	require.NoError(t, c.Kill("us-east-1", "us-east-2", "us-east-3"))
	require.NoError(t, c.RestoreDisk("us-east-1", oldDiskDirectory))
	require.NoError(t, c.StartNodes(c.ctx, "us-east-1", "us-east-3"))
	reader := c.newClient("us-east-1")
	waitUntil(t, func(t *assert.CollectT) {
		_, err := reader.Get(c.ctx, path)
		require.NoError(t, err)
	})
	require.False(t, forgotten.Valid(), "a majority without the grant answered a read")
	successor := c.requireSuccessor("us-east-1", path, forgotten)

	c.recoverNodes("us-east-2")
	require.NoError(t, successor.Release(c.ctx))
}

// The file still lists three removed replicas, which could be running as the group.
func TestNoAttestationReplacesAMajorityOfTheConfiguredNodes(t *testing.T) {
	const path, gateway = "us-east/attested", "us-east-1"
	survivors, removed := []string{gateway, "us-east-2"}, []string{"us-east-3", "us-east-4", "us-east-5"}
	c := startCluster(t, devcluster.Options{Regions: oneRegion, ReplicaCount: 5, Timing: shortTiming})
	cli := c.newCLI(gateway)
	for _, node := range removed {
		cli.runCommand("member", "remove", node, "--group", usEast)
	}
	c.waitForDirectory(func(t *assert.CollectT, current *meridianv1.Directory) {
		require.Equal(t, survivors, current.Groups[0].Members.Nodes)
		for _, lease := range current.Groups[0].Leases {
			require.Nil(t, lease.PreviousTerms)
		}
	})
	require.NoError(t, c.Kill(removed...))
	previous := c.acquireLock(gateway, path)
	c.rebootNodes(survivors...)
	cli.waitForWarning("recovery_blocked")
	for _, node := range survivors {
		cli.runCommand("attest", "disk-current", node, "--role", "replica", "--confirm", node)
	}
	cli.runCommand("attest", "stopped", strings.Join(removed, ","), "--confirm", strings.Join(removed, ","))
	// A recovery that accepted the attestations would elect a leader shortly after MissingMemberTimeout.
	for deadline := time.Now().Add(3 * recovery.MissingMemberTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		require.Empty(t, cli.getStatus().Groups[0].Leader)
	}
	require.NoError(t, c.RemoveNodes(c.ctx, removed...))
	c.requireSuccessor(gateway, path, previous)
}
