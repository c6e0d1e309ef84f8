package netio

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExitPriorityKeepsAHighDuplicateUntilItsRelease(t *testing.T) {
	if firstReserved, _, _ := getReserve(); firstReserved < 2*minExitDescriptor {
		t.Skip("the descriptor limit is too low")
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	var priority ExitPriority
	priority.Raise(listener)
	require.GreaterOrEqual(t, priority.duplicate, minExitDescriptor)
	require.NoError(t, listener.Close())
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()

	priority.Release()
	_, err = client.Read(make([]byte, 1))
	require.Error(t, err)
	priority.Raise(client.(*net.TCPConn))
	require.Zero(t, priority.duplicate)
}
