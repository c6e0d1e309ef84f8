package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestCrashedElectionSetIsReportedAfterAMoveAndATakeover(t *testing.T) {
	// Within reportDelay, the previous owner drops the set and the next one must report it.
	const reportDelay = 5 * time.Second
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	agent, cli, leading := c.startAgent(), c.newCLI(usEast), make(chan struct{}, 1)
	_, err := agent.connectClient().StartElector(c.ctx, client.ElectorConfig{
		Set: "us-east/books", Label: "matcher", Elections: []string{"book"},
		Lead: func(ctx context.Context, _ string, _ *client.Leadership) {
			leading <- struct{}{}
			<-ctx.Done()
		},
	})
	require.NoError(t, err)
	receiveValue(t, leading)
	killProcess(agent.process)
	// Until then, a warning can be from before the election got its leader.
	waitUntil(t, func(t *assert.CollectT) { require.False(t, cli.getLock("us-east/books/book").Held) })
	cli.waitForWarning("elections_leaderless")

	cli.runCommand("namespace", "move", usEast, "--to", euCentral)
	time.Sleep(reportDelay)
	require.Contains(t, cli.listWarningCodes(), "elections_leaderless")

	require.NoError(t, c.Kill(euCentral))
	c.acquireLock(usEast, "us-east/after-takeover")
	time.Sleep(reportDelay)
	require.Contains(t, cli.listWarningCodes(), "elections_leaderless")
}
