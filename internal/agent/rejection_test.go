package agent

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
)

func TestRejectionAppliesBrieflyToOneKnownProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache rejectionCache
		reply := cache.addRejection(7, maxConnectionsPerProcess)
		cache.addRejection(0, maxConnectionsPerProcess)
		require.Equal(t, reply, cache.findReply(7))
		require.Nil(t, cache.findReply(8))
		require.Nil(t, cache.findReply(0))
		time.Sleep(2 * rejectionDuration)
		require.Nil(t, cache.findReply(7))
	})
}

func TestClientWaitsForRoomInTheBacklog(t *testing.T) {
	f, attemptCount := startFixture(t), 0
	f.openSession()
	dial := func(context.Context, string, string) (net.Conn, error) {
		if attemptCount++; attemptCount < 5 {
			return nil, &net.OpError{Op: "dial", Net: "unix", Err: syscall.EAGAIN}
		}
		return f.dialSocket(), nil
	}
	connection, err := client.Connect(f.ctx, client.Config{Endpoints: []string{"unix:" + f.socketPath}, DialContext: dial})
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}
