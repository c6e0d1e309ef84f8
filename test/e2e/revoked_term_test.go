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

func TestRevocationEndsATermOnTimeDespiteLeaderChanges(t *testing.T) {
	// The promised bound is 2.3 TTLs.
	const path, timeout = "us-east/books/book", 3 * client.DefaultTTL
	c := startCluster(t, devcluster.Options{Regions: oneRegion, ReplicaCount: 5})
	connection, tokens := c.newClient(usEast), make(chan int64, 2)
	for _, label := range []string{"first", "second"} {
		_, err := c.newClient(usEast).StartElector(c.ctx, client.ElectorConfig{
			Set: "us-east/books", Label: label, Elections: []string{"book"},
			Lead: func(_ context.Context, _ string, leadership *client.Leadership) {
				tokens <- leadership.Token()
				<-c.ctx.Done() // The work ignores its stop signal.
			},
		})
		require.NoError(t, err)
	}
	token, cli := receiveValue(t, tokens), c.newCLI(usEast)
	waitForValidity := func(isExpectedPositive bool) {
		waitUntil(t, func(t *assert.CollectT) {
			validity, err := connection.ValidateToken(c.ctx, path, token)
			require.NoError(t, err)
			require.Equal(t, isExpectedPositive, validity > 0)
		})
	}
	c.waitForWaiterCount(path, 1)
	firstLeader := c.findLeader(usEast)
	waitForValidity(true)
	cli.startCommand("election-set", "revoke", "us-east/books", "book")
	waitForValidity(false)

	deadline := time.Now().Add(timeout)
	for _, replica := range c.Config().ListReplicas(usEast) {
		if replica != firstLeader {
			time.Sleep(client.DefaultTTL / 2)
			cli.runCommand("member", "transfer-leadership", "--group", usEast, replica)
		}
	}
	time.Sleep(time.Until(deadline))
	require.NotEmpty(t, tokens, "the revoked term has a successor within %s", timeout)
}
