package knownissues

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestElectorCampaignsAgainAfterTheDurationFallsBelowItsTTL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	connection, terms, result := c.newClient(), make(chan context.Context), make(chan error, 1)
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
	c.runCommand("delegation", "set-duration", "8s")
	require.True(t, isMetWithin(stepTimeout, func() bool {
		session, err := connection.NewSession()
		require.NoError(t, err)
		_, err = session.TryAcquire(c.ctx, "us-east/probe")
		return errors.Is(err, client.ErrInvalidArgument)
	}), "the group still accepts the default TTL")

	require.NoError(t, c.Pause(usEast))
	<-term.Done()
	require.NoError(t, c.Resume(usEast))
	if _, err = waitForTerm(); err != nil {
		require.ErrorContains(t, err, "exceeds the delegation duration")
	}
	expectFailure(t, err == nil, "the elector leads again; it returned: %v", err)
}
