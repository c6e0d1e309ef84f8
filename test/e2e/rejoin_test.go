package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// Two disks of five are lost, one before and one after the rejoin of an intact member.
func TestRejoinedMemberCompletesTheRemainingMajority(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, ReplicaCount: 5})
	token := c.newCLI(usEast).acquireAndRelease("us-east/rejoin")
	leader := c.findLeader(usEast)
	followers := slices.DeleteFunc(c.Config().ListReplicas(usEast), func(node string) bool { return node == leader })
	missing, restarted := followers[0], followers[1]
	require.NoError(t, c.Kill(missing, restarted))
	require.NoError(t, c.WipeDisk(missing))
	require.NoError(t, c.EmulateReboot(restarted))
	memberID := c.readMemberID(restarted)

	require.NoError(t, c.StartNodes(c.ctx, restarted))
	waitUntil(t, func(t *assert.CollectT) {
		status, err := c.GetNodeStatus(c.ctx, restarted, meridianv1.Role_ROLE_REPLICA)
		require.NoError(t, err)
		require.Positive(t, status.GetCounters()["rejoins"])
	})
	require.NoError(t, c.Kill(leader))
	require.NoError(t, c.WipeDisk(leader))
	require.Greater(t, c.acquireLock(restarted, "us-east/rejoin").Token(), token)

	c.recoverNodes(missing, leader)
	require.NoError(t, c.Kill(restarted))
	// A new ID would have had no vote until its promotion, whenever the leader was killed.
	require.Equal(t, memberID, c.readMemberID(restarted))
}

// readMemberID opens the store of a stopped replica of us-east.
func (c *testCluster) readMemberID(node string) uint64 {
	store, recovered, err := storage.Open(storage.Options{
		FS: vfs.OS, Directory: filepath.Join(c.getNode(node).DataDirectory, "regional"), SegmentSize: 1 << 20,
		Identity: storage.Identity{Cluster: c.Config().Cluster, Generation: c.Config().Generation, Group: usEast, Node: node},
	})
	require.NoError(c.t, err)
	require.NoError(c.t, store.Close())
	return recovered.HardState.MemberID
}
