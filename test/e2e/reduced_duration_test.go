package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestElectorCampaignsAgainAfterTheDurationFallsBelowItsTTL(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}})
	connection, terms, result := c.newClient(usEast), make(chan context.Context), make(chan error, 1)
	go func() {
		result <- connection.RunElector(c.ctx, client.ElectorConfig{
			Set: "us-east/books", Label: "matcher", Elections: []string{"AAPL"},
			Lead: func(term context.Context, _ string, _ *client.Leadership) {
				select {
				case terms <- term:
				case <-term.Done():
				}
				<-term.Done()
			},
		})
	}()
	waitForTerm := func() (context.Context, error) {
		select {
		case term := <-terms:
			return term, nil
		case err := <-result:
			return nil, err
		}
	}
	term, err := waitForTerm()
	require.NoError(t, err)
	c.newCLI(usEast).runCommand("delegation", "set-duration", "8s")
	waitUntil(t, func(t *assert.CollectT) {
		session, err := connection.NewSession()
		require.NoError(t, err)
		_, err = session.TryAcquire(c.ctx, "us-east/probe")
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})

	require.NoError(t, c.Pause(usEast))
	<-term.Done()
	require.NoError(t, c.Resume(usEast))
	_, err = waitForTerm()
	require.NoError(t, err)
}
