package nonblocking

import "net"

type directConn struct {
	net.Conn
	socket *Socket
}

// WrapConn makes a *net.TCPConn read and write through a Socket, and so allows one
// reader and one writer at a time. It returns any other conn unchanged, because a
// Socket would bypass that type's methods.
func WrapConn(conn net.Conn) net.Conn {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		if socket, err := NewSocket(tcp); err == nil {
			return &directConn{conn, socket}
		}
	}
	return conn
}

func (c *directConn) Read(buffer []byte) (int, error) { return c.socket.Read(buffer) }

func (c *directConn) Write(data []byte) (int, error) {
	rest, err := c.socket.TryWrite(data)
	if err != nil || len(rest) == 0 {
		return len(data) - len(rest), err
	}
	count, err := c.Conn.Write(rest)
	return len(data) - len(rest) + count, err
}
