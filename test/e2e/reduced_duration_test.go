package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func (c *testCluster) lowerDurationBelowDefaultTTL(connection *client.Client) {
	c.newCLI(usEast).runCommand("delegation", "set-duration", "8s")
	waitUntil(c.t, func(t *assert.CollectT) {
		session, err := connection.NewSession()
		require.NoError(t, err)
		_, err = session.TryAcquire(c.ctx, "us-east/probe")
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})
}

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
	c.lowerDurationBelowDefaultTTL(connection)

	require.NoError(t, c.Pause(usEast))
	<-term.Done()
	require.NoError(t, c.Resume(usEast))
	_, err = waitForTerm()
	require.NoError(t, err)
}

func TestIdleElectorCampaignsAfterTheDurationFallsBelowItsTTL(t *testing.T) {
	const setPath = "us-east/books"
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}})
	connection, outcomes := c.newClient(usEast), make(chan error, 2)
	othersContext, stopOthers := context.WithCancel(c.ctx)
	defer stopOthers()
	config := client.ElectorConfig{Set: setPath, Elections: []string{"book"}, Lead: func(ctx context.Context, _ string, _ *client.Leadership) { <-ctx.Done() }}
	for _, config.Label = range []string{"first", "second"} {
		_, err := connection.StartElector(othersContext, config)
		require.NoError(t, err)
	}
	c.waitForWaiterCount(setPath+"/book", 1)
	config.Label, config.Lead = "idle", func(term context.Context, _ string, _ *client.Leadership) {
		outcomes <- nil
		<-term.Done()
	}
	go func() { outcomes <- connection.RunElector(c.ctx, config) }()
	waitUntil(t, func(t *assert.CollectT) {
		status, err := connection.GetElectionSet(c.ctx, setPath)
		require.NoError(t, err)
		require.Len(t, status.Members, 3)
	})

	c.lowerDurationBelowDefaultTTL(connection)
	stopOthers()
	require.NoError(t, receiveValue(t, outcomes))
}
