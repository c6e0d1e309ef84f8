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

func TestRevocationDuringAHandoverOutlastsAValidation(t *testing.T) {
	const set, election, path = "us-east/books", "AAPL", "us-east/books/AAPL"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	work, finishWork := context.WithCancel(c.ctx)
	defer finishWork()
	handover, startHandover := context.WithCancel(c.ctx)
	defer startHandover()
	startElector := func(label string) {
		connection := c.newClient(usEast)
		go func() {
			_ = connection.RunElector(c.ctx, client.ElectorConfig{
				Set: set, Label: label, Elections: []string{election},
				Lead: func(term context.Context, _ string, _ *client.Leadership) {
					<-term.Done()
					startHandover()
					<-work.Done()
				},
			})
		}()
	}
	operator := c.newClient(usEast)
	waitForNextToken := func(previousToken int64) (token int64) {
		waitUntil(t, func(t *assert.CollectT) {
			state, err := operator.Get(c.ctx, path, client.WithWaitForAvailability())
			require.NoError(t, err)
			token = state.Token
			require.True(t, state.Held && token > previousToken)
		})
		return token
	}
	startElector("first")
	token := waitForNextToken(0)
	startElector("second")
	waitUntil(t, func(t *assert.CollectT) {
		_ = operator.MoveElection(handover, set, token, &client.ElectionMove{Election: election}) // It fails until the second has joined.
		require.Error(t, handover.Err())
	})

	getValidity := func() time.Duration {
		validity, err := operator.ValidateToken(c.ctx, path, token, client.WithWaitForAvailability())
		require.NoError(t, err)
		return validity
	}
	var deadline time.Time
	waitUntil(t, func(t *assert.CollectT) {
		deadline = time.Now().Add(getValidity())
		require.Greater(t, time.Until(deadline), 7*time.Second)
	})
	revocation := make(chan error, 1)
	go func() {
		revocation <- operator.MoveElection(c.ctx, set, token, &client.ElectionMove{Election: election, Revoke: true}, client.WithWaitForAvailability())
	}()
	waitUntil(t, func(t *assert.CollectT) { require.Zero(t, getValidity(), "the revocation is not committed") })
	finishWork()
	waitForNextToken(token)
	require.True(t, time.Now().After(deadline), "the next term starts after the reported validity, of which %s remain", time.Until(deadline))
	require.NoError(t, <-revocation)
}
