package cohort

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnresponsiveSocketSendsNothingAndStaysOpen(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var sockets Sockets
	connection, err := sockets.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	_, err = io.WriteString(connection, "before")
	require.NoError(t, err)
	require.True(t, sockets.isAwaitingResponse())
	sockets.fault.Store(&socketFault{isUnresponsive: true})
	_, err = io.WriteString(connection, "after")
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	_, err = sockets.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.ErrorIs(t, err, errSocketFault)

	_, err = io.WriteString(accepted, "response")
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 100))
	require.NoError(t, err)
	require.False(t, sockets.isAwaitingResponse())
	sockets.closeAll()
	received, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.Equal(t, "before", string(received))
}

func TestCohortMustEndWithinTheRun(t *testing.T) {
	options := Options{Start: 5 * time.Second, Duration: 10 * time.Second, RunDuration: 10 * time.Second}
	require.NoError(t, options.Validate())
	options.DyingSessionCount = 10
	require.ErrorContains(t, options.Validate(), "cohort duration (10s) must be from 0s to 5s")
	require.ErrorContains(t, options.Validate(), "dying lock count (0) must be from 10")
}
