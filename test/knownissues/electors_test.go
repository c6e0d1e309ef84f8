package knownissues

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestRevocationDuringAHandoverOutlastsAValidation(t *testing.T) {
	t.Parallel()
	const set, election, path = "us-east/books", "AAPL", "us-east/books/AAPL"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	work, finishWork := context.WithCancel(c.ctx)
	defer finishWork()
	handover, startHandover := context.WithCancel(c.ctx)
	defer startHandover()
	startElector := func(label string) {
		connection := c.newClient()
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
	operator := c.newClient()
	waitForNextToken := func(previousToken int64) (token int64) {
		require.True(t, isMetWithin(stepTimeout, func() bool {
			state, err := operator.Get(c.ctx, path, client.WithWaitForAvailability())
			require.NoError(t, err)
			token = state.Token
			return state.Held && token > previousToken
		}))
		return token
	}
	startElector("first")
	token := waitForNextToken(0)
	startElector("second")
	require.True(t, isMetWithin(stepTimeout, func() bool {
		_ = operator.MoveElection(handover, set, token, &client.ElectionMove{Election: election}) // It fails until the second has joined.
		return handover.Err() != nil
	}))

	getValidity := func() time.Duration {
		validity, err := operator.ValidateToken(c.ctx, path, token, client.WithWaitForAvailability())
		require.NoError(t, err)
		return validity
	}
	var deadline time.Time
	require.True(t, isMetWithin(stepTimeout, func() bool {
		deadline = time.Now().Add(getValidity())
		return time.Until(deadline) > 7*time.Second
	}))
	revocation := make(chan error, 1)
	go func() {
		revocation <- operator.MoveElection(c.ctx, set, token, &client.ElectionMove{Election: election, Revoke: true}, client.WithWaitForAvailability())
	}()
	require.True(t, isMetWithin(stepTimeout, func() bool { return getValidity() == 0 }), "the revocation is not committed")
	finishWork()
	require.NoError(t, <-revocation)
	waitForNextToken(token)
	expectFailure(t, time.Now().After(deadline), "the next term starts after the reported validity, of which %s remain", time.Until(deadline))
}
