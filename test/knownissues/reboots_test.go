package knownissues

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	grant := c.acquireLock()
	require.NoError(t, c.Kill("us-east-3"))
	require.True(t, isHeldFor(grant, leaseTimeout), "the lock was lost before the reboot")

	c.rebootNodes("us-east-2")
	expectFailure(t, isHeldFor(grant, recoveryTimeout), "a lock on the disks of both running replicas survives")
}
