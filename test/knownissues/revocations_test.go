package knownissues

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestRevocationEndsATermOnTimeDespiteLeaderChanges(t *testing.T) {
	t.Parallel()
	// The promised bound is 2.3 TTLs.
	const path, timeout = "us-east/books/book", 3 * client.DefaultTTL
	c := startCluster(t, devcluster.Options{Regions: oneRegion, ReplicaCount: 5})
	connection, tokens := c.newClient(), make(chan int64, 2)
	for _, label := range []string{"first", "second"} {
		_, err := c.newClient().StartElector(c.ctx, client.ElectorConfig{
			Set: "us-east/books", Label: label, Elections: []string{"book"},
			Lead: func(_ context.Context, _ string, leadership *client.Leadership) {
				tokens <- leadership.Token()
				<-c.ctx.Done() // The work ignores its stop signal.
			},
		})
		require.NoError(t, err)
	}
	hasNewTerm := func() bool { return len(tokens) > 0 }
	require.True(t, isMetWithin(stepTimeout, hasNewTerm))
	token := <-tokens
	waitForValidity := func(isExpectedPositive bool) {
		require.True(t, isMetWithin(stepTimeout, func() bool {
			validity, err := connection.ValidateToken(c.ctx, path, token)
			return err == nil && (validity > 0) == isExpectedPositive
		}))
	}
	c.waitForWaiterCount(path, 1)
	firstLeader, err := c.FindLeader(c.ctx, usEast)
	require.NoError(t, err)
	waitForValidity(true)
	c.startProgram(meridianBinary, "election-set", "revoke", "us-east/books", "book")
	waitForValidity(false)

	deadline := time.Now().Add(timeout)
	for _, replica := range c.Config().ListReplicas(usEast) {
		if replica != firstLeader {
			time.Sleep(client.DefaultTTL / 2)
			c.runCommand("member", "transfer-leadership", "--group", usEast, replica)
		}
	}
	time.Sleep(time.Until(deadline))
	expectFailure(t, hasNewTerm(), "the revoked term has a successor within %s", timeout)
}
