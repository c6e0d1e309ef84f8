package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

// omitLaterSettings makes the configuration readable for earlier releases.
func omitLaterSettings(cfg *config.Config) { cfg.RecoverByMachines = nil }

// waitForLatestFormat returns once both tiers have finished the upgrade.
func (c *testCluster) waitForLatestFormat(t *testing.T, reader *client.Client) {
	waitUntil(t, func(t *assert.CollectT) {
		response, err := reader.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		require.NoError(t, err)
		require.EqualValues(t, directory.LatestVersion, response.Directory.GetVersion())
		capabilities, err := reader.ListCapabilities(c.ctx)
		require.NoError(t, err)
		require.Contains(t, capabilities, "min-hold")
	})
}

// The second round of restarts loads the table from the snapshot after the upgrade entry.
func TestRollingUpgradeKeepsEveryLockAndQueue(t *testing.T) {
	const contended, reserved, waiterCount = "us-east/contended", "us-east/reserved", 4
	previousBinary := clustertest.BuildRelease(t, clustertest.PreviousRelease) // Before t.Parallel, so that the build starves no cluster.
	installedBinary := filepath.Join(t.TempDir(), "meridian")
	reserveNodes(t, 1)
	require.NoError(t, os.Symlink(previousBinary, installedBinary))
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: installedBinary, DataDirectory: createDataDirectory(t), Regions: []string{usEast}, EditConfig: omitLaterSettings,
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	c := bindCluster(t, cluster)

	reader := c.newClient(usEast)
	held, err := c.newSession(usEast).Acquire(c.ctx, contended, client.WithWaitForAvailability())
	require.NoError(t, err)
	grants := make([]chan *client.Grant, waiterCount)
	for index := range grants {
		paths, session := []string{contended, reserved}[:1+index%2], c.newSession(usEast)
		grants[index] = make(chan *client.Grant, 1)
		go func() {
			grant, _ := session.AcquireAll(c.ctx, paths, client.WithWaitForAvailability())
			grants[index] <- grant
		}()
		waitUntil(t, func(t *assert.CollectT) {
			state, err := reader.Get(c.ctx, contended)
			require.NoError(t, err)
			require.EqualValues(t, index+1, state.WaiterCount)
		})
	}
	listWaiters := func() (described []string) {
		waitUntil(t, func(t *assert.CollectT) {
			described = nil
			for waiter, err := range reader.ListWaiters(c.ctx, usEast, "") {
				require.NoError(t, err)
				described = append(described, fmt.Sprint(waiter.Name, waiter.SessionId, waiter.Revision))
			}
		})
		return described
	}
	expectedWaiters := listWaiters()

	require.NoError(t, os.Remove(installedBinary))
	require.NoError(t, os.Symlink(meridianBinary, installedBinary))
	for range 2 {
		for _, node := range c.Config().Nodes {
			require.NoError(t, c.Restart(c.ctx, node.Name))
			time.Sleep(time.Second) // The replica catches up before the next one stops.
		}
		c.waitForLatestFormat(t, reader)
		require.True(t, held.Valid())
		require.ElementsMatch(t, expectedWaiters, listWaiters())
	}

	const shared = "us-east/shared"
	for range 2 {
		_, err = c.newSession(usEast).AcquireShared(c.ctx, shared, client.WithWaitForAvailability())
		require.NoError(t, err)
	}
	c.newCLI(usEast).startBinary(previousBinary, "lock", "--try", shared, "--", "true").requireExit(exitLocked)

	// The holder's and the waiters' TTL is four times the duration of the fast policy.
	for _, policy := range []string{"fast", "majority"} {
		c.newCLI(usEast).runCommand("namespace", "set-policy", usEast, policy)
		if policy == "fast" {
			waitUntil(t, func(t *assert.CollectT) { require.LessOrEqual(t, held.Remaining(), directory.DefaultFastDuration) })
			time.Sleep(directory.DefaultFastDuration)
		}
		require.True(t, held.Valid())
		require.ElementsMatch(t, expectedWaiters, listWaiters())
	}

	// A waiter that a busy machine has suspended can be passed, so the listings alone show the order.
	require.NoError(t, held.Release(c.ctx))
	tokens := make(chan int64, waiterCount)
	for _, granted := range grants {
		go func() {
			if grant := <-granted; grant != nil && grant.Release(c.ctx) == nil {
				tokens <- grant.Token()
			}
		}()
	}
	for range grants {
		require.Greater(t, receiveValue(t, tokens), held.Token())
	}
}
