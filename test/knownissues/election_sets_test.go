package knownissues

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	setPath      = "us-east/books"
	electionPath = setPath + "/book"
	secondGroup  = "us-east-g2"
)

// startElector joins setPath with work that ignores its stop signal, and returns the tokens of its terms.
func (c *testCluster) startElector(connection *client.Client, label string) <-chan int64 {
	tokens := make(chan int64, 1)
	_, err := connection.StartElector(c.ctx, client.ElectorConfig{
		Set: setPath, Label: label, Elections: []string{"book"},
		Lead: func(_ context.Context, _ string, leadership *client.Leadership) {
			select {
			case tokens <- leadership.Token():
			default:
			}
			<-c.ctx.Done()
		},
	})
	require.NoError(c.t, err)
	return tokens
}

func (c *testCluster) waitForTerm(tokens <-chan int64) int64 {
	require.True(c.t, isMetWithin(stepTimeout, func() bool { return len(tokens) > 0 }))
	return <-tokens
}

func TestRevocationEndsATermOnTimeDespiteMoves(t *testing.T) {
	t.Parallel()
	// Without moves, the bound is 2.3 TTLs.
	const timeout = 3 * client.DefaultTTL
	isOnTime := passesEveryAttempt(func() bool { return hasSuccessorDespiteMoves(t, timeout) })
	expectFailure(t, isOnTime, "the revoked term has a successor within %s", timeout)
}

func hasSuccessorDespiteMoves(t *testing.T, timeout time.Duration) bool {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, GroupsPerRegion: 2})
	connection := c.newClient()
	token := c.waitForTerm(c.startElector(c.newClient(), "first"))
	successorTokens := c.startElector(c.newClient(), "second")
	revocation := c.newCommand("election-set", "revoke", setPath, "book")
	require.True(t, isMetWithin(stepTimeout, func() bool {
		state, err := connection.Get(c.ctx, electionPath)
		return err == nil && state.WaiterCount == 1
	}))
	require.NoError(t, revocation.Start())
	t.Cleanup(func() { _ = revocation.Wait() })
	require.True(t, isMetWithin(stepTimeout, func() bool {
		validity, err := connection.ValidateToken(c.ctx, electionPath, token)
		return err == nil && validity == 0
	}))

	deadline := time.Now().Add(timeout)
	for _, group := range []string{secondGroup, usEast, secondGroup} {
		time.Sleep(client.DefaultTTL / 2)
		c.runCommand("namespace", "move", usEast, "--to-group", group)
	}
	isOnTime := isMetWithin(time.Until(deadline), func() bool { return len(successorTokens) > 0 })
	c.waitForTerm(successorTokens)
	t.Log("the revocation took", timeout+time.Since(deadline))
	return isOnTime
}
