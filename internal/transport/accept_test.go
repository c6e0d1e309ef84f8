package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/netio"
)

func TestIdleConnectionsExcludeNoPeer(t *testing.T) {
	nodes := newCluster(t, "a1", "a2")
	startNodes(t, nodes[0])
	timesOutAt := time.Now().Add(handshakeTimeout)
	idle := make([]net.Conn, netio.MaxPendingHandshakes+1)
	for index := range idle {
		var err error
		idle[index], err = net.Dial("tcp", *nodes[0].listenAddress.Load())
		require.NoError(t, err)
		t.Cleanup(func() { _ = idle[index].Close() })
	}
	require.NoError(t, idle[0].SetReadDeadline(timesOutAt.Add(-time.Second)))
	_, err := idle[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	startNodes(t, nodes[1])
	retryUntilDelivered(t, nodes[1], nodes[0], controlLane)
}
