package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

func TestElectionSetThatCrashesJustBeforeAMoveIsReported(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, GroupsPerRegion: 2})
	c.requireCrashReportedAfter(func() {
		for _, group := range []string{"us-east-g2", usEast} {
			c.newCLI(usEast).runCommand("namespace", "move", usEast, "--to-group", group)
			time.Sleep(time.Second) // The previous owner drops the set.
		}
	})
}

func TestElectionSetThatCrashesWithItsGroupsLeaderIsReported(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	c.requireCrashReportedAfter(func() { require.NoError(t, c.Kill(c.findLeader(usEast))) })
}

// requireCrashReportedAfter cuts off the only instance of a set, and calls replacePlanner at once.
func (c *testCluster) requireCrashReportedAfter(replacePlanner func()) {
	// copyDelay covers several of a follower's requests to its leader.
	const copyDelay, reportTimeout = 5 * time.Second, 10 * time.Second
	clientConfig, err := c.GetClientConfig(usEast)
	require.NoError(c.t, err)
	proxy, err := wanproxy.StartClientProxy(clientConfig.Endpoints[0])
	require.NoError(c.t, err)
	defer proxy.Close()
	clientConfig.Endpoints, clientConfig.OnlyListedEndpoints = proxy.Endpoints, true
	connection, err := client.Connect(c.ctx, clientConfig)
	require.NoError(c.t, err)
	defer connection.Close()
	cli, leading := c.newCLI(usEast), make(chan struct{}, 1)
	_, err = connection.StartElector(c.ctx, client.ElectorConfig{
		Set: "us-east/books", Label: "matcher", Elections: []string{"book"},
		Lead: func(ctx context.Context, _ string, _ *client.Leadership) {
			leading <- struct{}{}
			<-ctx.Done()
		},
	})
	require.NoError(c.t, err)
	receiveValue(c.t, leading)
	time.Sleep(copyDelay)

	proxy.CutLinks()
	replacePlanner()
	observer := c.newClient(usEast)
	waitUntil(c.t, func(t *assert.CollectT) {
		state, err := observer.Get(c.ctx, "us-east/books/book")
		require.NoError(t, err)
		require.False(t, state.Held)
	})
	expiredAt := time.Now()
	cli.waitForWarning("elections_leaderless")
	require.Less(c.t, time.Since(expiredAt), reportTimeout)
}
