package knownissues

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	// leaseTimeout exceeds the default delegation duration, so a lock that outlasts it was renewed.
	leaseTimeout = 17 * time.Second
	// recoveryTimeout is the promised bound after a power failure.
	recoveryTimeout = 30 * time.Second
)

func TestLockSurvivesARebootWithOneReplicaDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	grant := c.acquireLock("us-east/book")
	require.NoError(t, c.Kill("us-east-3"))
	require.True(t, isHeldFor(grant, leaseTimeout), "the lock was lost before the reboot")

	c.rebootNodes("us-east-2")
	expectFailure(t, isHeldFor(grant, recoveryTimeout), "a lock on the disks of both running replicas survives")
}

func TestLockSurvivesAWitnessRebootDuringASplit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: twoRegions})
	c.runCommand("namespace", "create", "orders", "--policy", "majority")
	grant := c.acquireLock("orders/book")
	require.NoError(t, c.Partition(euCentral))
	require.True(t, isHeldFor(grant, leaseTimeout), "the lock was lost before the reboot")

	c.rebootNodes("witness-1")
	expectFailure(t, isHeldFor(grant, recoveryTimeout), "a lock on the side with the global majority survives")
}

func TestLockSurvivesWitnessRestartsWithoutAGlobalMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: twoRegions})
	c.runCommand("namespace", "create", "orders", "--policy", "majority")
	grant := c.acquireLock("orders/book")
	require.NoError(t, c.Kill("us-east-voter", "eu-central-voter"))
	require.True(t, isHeldFor(grant, leaseTimeout), "the lock was lost before the restarts")

	require.NoError(t, c.Restart(c.ctx, "witness-1"))
	time.Sleep(8 * time.Second)
	require.NoError(t, c.Restart(c.ctx, "witness-2"))
	expectFailure(t, isHeldFor(grant, recoveryTimeout), "a lock survives a rolling restart of the witnesses")
}

func TestLockSurvivesARebootOfAllOtherRegions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	grant := c.acquireLock("us-east/book")
	require.True(t, isHeldFor(grant, leaseTimeout), "the lock was lost before the reboots")

	c.rebootNodes(slices.Concat(c.Config().ListReplicas(euCentral), c.Config().ListReplicas(saEast))...)
	expectFailure(t, isHeldFor(grant, recoveryTimeout), "a lock of the region without a fault survives")
}

func TestCompleteRegionServesAfterAPowerFailureWithTwoDeadReplicasElsewhere(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: threeRegions, ReplicaCount: 5})
	c.acquireLock("us-east/book")
	require.NoError(t, c.Kill(c.ListSites()...))
	c.rebootNodes(c.Config().SelectNodes(func(node *config.Node) bool { return node.Name != "sa-east-4" && node.Name != "sa-east-5" })...)

	// With twice the bound, a slow machine cannot cause the expected failure.
	ctx, cancel := context.WithTimeout(c.ctx, 2*recoveryTimeout)
	defer cancel()
	_, err := c.newSession().Acquire(ctx, "us-east/other", client.WithWaitForAvailability())
	if err != nil {
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	expectFailure(t, err == nil, "a region with all of its replicas grants a lock within %s", 2*recoveryTimeout)
}
