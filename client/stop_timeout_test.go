package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
)

func TestLongStopTimeoutPrecedesTheNextHolder(t *testing.T) {
	const stopTimeout = 4 * time.Second // It exceeds the TTL, and the time for which Client.Close awaits responses.
	_, successor, stop := connectToTestServer()
	t.Cleanup(stop)
	config, err := client.ConfigFromEnvironment()
	require.NoError(t, err)
	for _, target := range []string{"session", "client"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			connection, err := client.Connect(t.Context(), config)
			require.NoError(t, err)
			defer connection.Close()
			session, err := connection.NewSession(client.WithTTL(2*time.Second), client.WithStopTimeout(stopTimeout))
			require.NoError(t, err)
			_, err = session.Acquire(t.Context(), "us-east/"+target)
			require.NoError(t, err)
			closedAt := time.Now()
			if target == "session" {
				require.NoError(t, session.Close(t.Context()))
			} else {
				require.NoError(t, connection.Close())
			}
			_, err = successor.Acquire(t.Context(), "us-east/"+target)
			require.NoError(t, err)
			require.GreaterOrEqual(t, time.Since(closedAt), stopTimeout, "the lock passed on within the stop timeout")
		})
	}
}
