package knownissues

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

func TestRestartedTryProlongsNoLostLockOnThePreviousRelease(t *testing.T) {
	if !clustertest.HasPreviousRelease(t) {
		t.Skipf("the checkout lacks the commit %s", clustertest.PreviousRelease)
	}
	binary := clustertest.BuildPreviousRelease(t) // Before t.Parallel, so that the build starves no cluster.
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool { return isLostLockFreedOnTime(t, binary) }), "the lock passes on within a TTL of its loss")
}

func isLostLockFreedOnTime(t *testing.T, binary string) bool {
	const path = "us-east/lost"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, Binary: binary})
	ttl := c.Config().Timing.DelegationDuration
	connection, proxy := c.newProxiedClient()
	session, err := connection.NewSession(client.WithTTL(ttl))
	require.NoError(t, err)
	grant, err := session.Acquire(c.ctx, path, client.WithWaitForAvailability())
	require.NoError(t, err)

	proxy.CutLinks()
	tryResult := make(chan error, 1)
	go func() {
		_, err := session.TryAcquire(c.ctx, "us-east/other", client.WithWaitForAvailability())
		tryResult <- err
	}()
	<-grant.Context().Done()
	lostAt := time.Now()
	proxy.DropConnections() // It discards the delayed renewals.
	proxy.RestoreLinks()
	require.NoError(t, <-tryResult)
	c.acquireLock(path)
	return time.Since(lostAt) < ttl
}
