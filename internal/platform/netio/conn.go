package netio

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
)

// Conn reads and writes through a Socket. It allows one reader and one writer at a time.
type Conn struct {
	net.Conn
	socket *Socket
	// unsent precedes the data of the next Write.
	unsent []byte
	// These are atomic, because crypto/tls also writes alerts while it reads.
	mustNotBlock, hasUnsent atomic.Bool
}

// WrapConn returns a *Conn for a *net.TCPConn or a *net.UnixConn. It returns any other
// conn unchanged, because a Socket would bypass that type's methods.
func WrapConn(conn net.Conn) net.Conn {
	switch conn.(type) {
	case *net.TCPConn, *net.UnixConn:
		if socket, err := NewSocket(conn.(syscall.Conn)); err == nil {
			return &Conn{Conn: conn, socket: socket}
		}
	}
	return conn
}

func (c *Conn) Read(buffer []byte) (int, error) { return c.socket.Read(buffer) }

func (c *Conn) Write(data []byte) (int, error) {
	rest := data
	if len(c.unsent) > 0 {
		rest, c.unsent = slices.Concat(c.unsent, data), nil
		c.hasUnsent.Store(false)
	}
	rest, err := c.socket.TryWrite(rest)
	if err == nil && len(rest) > 0 {
		if c.mustNotBlock.Load() {
			c.unsent = append(c.unsent, rest...)
			c.hasUnsent.Store(true)
			return len(data), nil
		}
		var count int
		count, err = c.Conn.Write(rest)
		rest = rest[count:]
	}
	return max(len(data)-len(rest), 0), err
}

// TryWriteThrough writes data to stream, which is c or TLS over it, and does not
// wait for the socket. If it reports false, the caller must write to stream again.
// That write sends the rest of data first, or reports the error.
func (c *Conn) TryWriteThrough(stream io.Writer, data []byte) (isComplete bool) {
	c.mustNotBlock.Store(true)
	defer c.mustNotBlock.Store(false)
	_, err := stream.Write(data)
	return err == nil && !c.hasUnsent.Load()
}

// DelayAcknowledgements lets the next write carry TCP's acknowledgement of the next
// input. It lasts until the kernel's delayed acknowledgement timer fires.
func (c *Conn) DelayAcknowledgements() {
	_ = c.socket.raw.Control(delayAcknowledgements) // It fails only on a closed socket.
}
