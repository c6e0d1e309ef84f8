package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestLongStopTimeoutPrecedesTheNextHolder(t *testing.T) {
	const stopTimeout = time.Minute
	connection, successor, stop := connectToTestServer()
	defer stop()
	session, err := connection.NewSession(client.WithTTL(2*time.Second), client.WithStopTimeout(stopTimeout))
	require.NoError(t, err)
	_, err = session.Acquire(t.Context(), "us-east/a")
	require.NoError(t, err)
	closedAt := time.Now()
	_ = session.Close(t.Context()) // It fails if the deadline passes first.
	_, err = successor.Acquire(t.Context(), "us-east/a")
	require.NoError(t, err)
	failure := knownissuetest.Check(time.Since(closedAt) >= stopTimeout, "the lock passed on within the stop timeout")
	knownissuetest.ExpectFailure(t, failure, "within the stop timeout")
}
