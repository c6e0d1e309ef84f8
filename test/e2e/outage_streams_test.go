package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// A gRPC or HTTP stream that awaits EVENT_AVAILABLE has no timeout.
func TestWatchesResumeOrEndAfterAnOutage(t *testing.T) {
	const pinnedPath, movingPath = "pinned/lock", "eu-central/lock"
	hasRights := true
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming, EditConfig: func(cfg *config.Config) {
		if !hasRights {
			for index := range cfg.Access {
				cfg.Access[index].Namespaces = threeRegions
			}
		}
	}})
	c.newCLI(usEast).runCommand("namespace", "create", "pinned", "--region", euCentral, "--policy", "pinned")
	pinnedToken, movingToken := c.acquireLock(euCentral, pinnedPath).Token(), c.acquireLock(euCentral, movingPath).Token()
	unreachable, lapsed, takenOver := c.startWatches(usEast, pinnedPath), c.startWatches(euCentral, movingPath), c.startWatches(usEast, movingPath)
	unreachable.waitForToken(pinnedToken)
	lapsed.waitForToken(movingToken)
	takenOver.waitForToken(movingToken)

	require.NoError(t, c.Partition(euCentral))
	movingToken = c.acquireLock(usEast, movingPath).Token()
	takenOver.waitForToken(movingToken)
	unreachable.waitUntilStale()
	lapsed.waitUntilStale()
	c.Heal()
	unreachable.waitForToken(pinnedToken)
	lapsed.waitForToken(movingToken)

	require.NoError(t, c.Partition(euCentral))
	unreachable.waitUntilStale()
	observer := c.newClient(usEast)
	waitUntil(t, func(t *assert.CollectT) {
		_, err := observer.Get(c.ctx, pinnedPath)
		require.ErrorContains(t, err, "unreachable")
	})
	hasRights = false
	require.NoError(t, c.ReloadConfig(c.ctx))
	waitUntil(t, func(t *assert.CollectT) {
		for _, name := range []string{"gRPC, lock", "gRPC, prefix", "HTTP, lock", "HTTP, prefix"} {
			require.Contains(t, strings.ToLower(getLastLine(unreachable.outputs[name])), "permission_denied", name)
		}
	})
}
