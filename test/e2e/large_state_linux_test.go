package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func (c *testCluster) readPeakRSS(node string) (mebibytes uint64) {
	process, err := procfs.NewProc(c.getNode(node).PID)
	require.NoError(c.t, err)
	status, err := process.NewStatus()
	require.NoError(c.t, err)
	return status.VmHWM >> 20
}

// The state is 128 MiB of values, so it dominates each replica's memory.
func TestCatchUpAndMoveOfLargeStateNeedNoCopyInMemory(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, euCentral}})
	session, value := c.newSession(usEast), make([]byte, 4<<10)
	var grants []*client.Grant
	for i := range 1024 {
		var paths []string
		for j := range 32 {
			paths = append(paths, fmt.Sprintf("us-east/large/%d/%d", i, j))
		}
		grant, err := session.AcquireAll(c.ctx, paths, client.WithValue(value), client.WithWaitForAvailability())
		require.NoError(t, err)
		grants = append(grants, grant)
	}
	leader, replicas := c.findLeader(usEast), c.Config().ListReplicas(usEast)
	// Any traffic lets the heap grow to the garbage collector's goal.
	for range 2 {
		for _, err := range c.newClient(leader).ListLocks(c.ctx, usEast, "") {
			require.NoError(t, err)
		}
	}
	steadyRSS := c.readPeakRSS(leader)
	checkMemory := func(step string, startedAt time.Time, nodes []string) {
		for _, node := range nodes {
			t.Logf("%s took %s; %s has a peak RSS of %d MiB, from %d", step, time.Since(startedAt), node, c.readPeakRSS(node), steadyRSS)
			assert.LessOrEqual(t, c.readPeakRSS(node), steadyRSS*3/2, "%s after %s", node, step)
		}
	}

	follower := replicas[(slices.Index(replicas, leader)+1)%len(replicas)]
	require.NoError(t, c.Kill(follower))
	require.NoError(t, c.WipeDisk(follower))
	startedAt := time.Now()
	c.recoverNodes(follower)
	checkMemory("the catch-up", startedAt, replicas)

	startedAt = time.Now()
	c.newCLI(usEast).runCommand("namespace", "move", usEast, "--to", euCentral)
	checkMemory("the move", startedAt, slices.Concat(replicas, c.Config().ListReplicas(euCentral)))
	for _, grant := range grants {
		require.NoError(t, grant.Context().Err())
	}
	state, err := c.newClient(euCentral).Get(c.ctx, "us-east/large/1023/31", client.WithWaitForAvailability())
	require.NoError(t, err)
	require.Equal(t, grants[1023].Token(), state.Token)
	require.Equal(t, value, state.Value)
}
