package netio

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

type addressedConn struct {
	net.Conn
	host byte
}

func (c *addressedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.host)} }

func TestOldestHandshakeOfTheBusiestAddressIsEvicted(t *testing.T) {
	var queue handshakeQueue
	conns := []*addressedConn{{host: 1}, {host: 2}, {host: 2}, {host: 3}}
	for _, conn := range conns {
		queue.addConnection(conn)
	}
	require.Same(t, conns[1], queue.selectEviction())
	queue.removeConnection(conns[1])
	require.Same(t, conns[0], queue.selectEviction())
}
