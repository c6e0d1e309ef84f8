package e2e

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestConnectionsLeaveDescriptorsForTheLog(t *testing.T) {
	const name, descriptorLimit = "us-east-3", 256
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	load := c.startLoad(usEast, usEast)
	require.NoError(t, unix.Prlimit(c.getNode(name).PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	node := c.Config().FindNode(name)
	settings := c.getSettings(name)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(t, err)
	// Clients connect until one is rejected. Connections without a handshake follow.
	for {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Second}, "tcp", node.ClientAddress, tlsConfig)
		if err != nil {
			break
		}
		t.Cleanup(func() { _ = conn.Close() })
		if protocol.WritePreface(conn, protocol.ClientMagic) != nil || !isPingAnswered(conn) {
			break
		}
	}
	for range descriptorLimit {
		for _, address := range []string{node.ClientAddress, node.HTTPAddress, cmp.Or(node.PeerListenAddress, node.PeerAddress)} {
			conn, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
		}
	}
	// A further client is served or rejected at once, however many were rejected before it.
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", node.ClientAddress, tlsConfig)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	if err == nil {
		require.NoError(t, conn.NetConn().Close())
	}
	c.writeUntilSnapshot("us-east-1")
	require.NotEqual(t, devcluster.StateExited, c.getNode(name).State)
	load.requireNoLockLost()
}

func TestUnauthenticatedConnectionsExcludeNoClient(t *testing.T) {
	const name, descriptorLimit = "us-east-3", 256
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	require.NoError(t, unix.Prlimit(c.getNode(name).PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	node, settings := c.Config().FindNode(name), c.getSettings(name)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(t, err)
	// A mass reconnect that leaves enough descriptors evicts no client.
	pending := make([]net.Conn, descriptorLimit/3)
	for index := range pending {
		pending[index], err = net.Dial("tcp", node.ClientAddress)
		require.NoError(t, err)
	}
	time.Sleep(time.Second) // The node accepts them meanwhile.
	for _, conn := range pending {
		require.NoError(t, tls.Client(conn, tlsConfig).Handshake())
		require.NoError(t, conn.Close())
	}
	for _, address := range []string{node.ClientAddress, node.HTTPAddress, cmp.Or(node.PeerListenAddress, node.PeerAddress)} {
		for range descriptorLimit {
			idle, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = idle.Close() })
		}
		time.Sleep(time.Second) // The node accepts them meanwhile.
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", node.ClientAddress, tlsConfig)
		require.NoError(t, err, "idle connections to %s", address)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, protocol.WritePreface(conn, protocol.ClientMagic))
		require.True(t, isPingAnswered(conn), "idle connections to %s", address)
	}
}

func TestIdleConnectionsExcludeNoClientOfABusyGateway(t *testing.T) {
	const name, descriptorLimit = "us-east-3", 256
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	require.NoError(t, unix.Prlimit(c.getNode(name).PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	address, settings := c.Config().FindNode(name).ClientAddress, c.getSettings(name)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(t, err)
	var lastClient net.Conn
	connectClient := func() bool {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", address, tlsConfig)
		if err != nil {
			return false
		}
		lastClient = conn
		t.Cleanup(func() { _ = conn.Close() })
		return protocol.WritePreface(conn, protocol.ClientMagic) == nil && isPingAnswered(conn)
	}
	for range descriptorLimit * 2 / 5 {
		require.True(t, connectClient())
	}
	addIdleConnection := func() {
		idle, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = idle.Close() })
	}
	requireConnection := func() {
		if !connectClient() {
			require.True(t, connectClient(), "only the connection that finds no descriptor is closed")
		}
	}
	// A client needs two descriptors for a moment, so every count of free ones is tried.
	for range descriptorLimit / 2 {
		addIdleConnection()
		requireConnection()
		require.NoError(t, lastClient.Close())
	}
	for range descriptorLimit {
		addIdleConnection()
	}
	time.Sleep(time.Second) // The node accepts them meanwhile.
	requireConnection()
}

func isPingAnswered(conn net.Conn) bool {
	ping := protocol.AppendItem(nil, &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_PING})
	_, writeErr := conn.Write(protocol.AppendFrame(nil, ping))
	_, readErr := io.ReadFull(conn, make([]byte, protocol.PrefaceSize+protocol.FrameHeaderSize))
	return writeErr == nil && readErr == nil
}
