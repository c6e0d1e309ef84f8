package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/access"
	"github.com/cinderholt/meridian/internal/pki"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	handshakeTimeout = 10 * time.Second
	// lingerTimeout is how long a refused client has to read the reason. Closing
	// with unread input would reset the connection and could discard it.
	lingerTimeout = time.Second
)

// connection is a client on a socket.
type connection struct {
	client
	socket *socket
	// stream is socket, or TLS over it.
	stream net.Conn
	// nextInTask belongs to the writer of the output queue.
	nextInTask *connection
}

func (g *Gateway) openConnection(conn *net.TCPConn) {
	c := &connection{client: client{gateway: g, address: conn.RemoteAddr().String()}}
	var err error
	if c.socket, err = newSocket(conn); err != nil {
		_ = conn.Close()
		return
	}
	unregister := context.AfterFunc(g.lifetime, c.abort)
	release := func() {
		unregister()
		c.abort()
	}
	identity, err := c.performHandshake()
	if err != nil {
		g.reportHandshakeFailure(c.address, err)
		release()
		return
	}
	// A new goroutine drops the stack that certificate verification has grown.
	g.goroutines.Go(func() {
		defer release()
		c.serve(identity)
	})
}

// reportHandshakeFailure logs at exponentially growing counts, because anyone
// who can reach the port can cause a failure.
func (g *Gateway) reportHandshakeFailure(address string, err error) {
	if g.lifetime.Err() != nil || errors.Is(err, io.EOF) {
		return
	}
	if count := g.counters.handshakeFailureCount.Add(1); count&(count-1) == 0 {
		g.options.Logger.Warn("client handshake failed", "address", address, "failure_count", count, "error", err)
	}
}

func (c *connection) performHandshake() (identity string, err error) {
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return "", err
	}
	c.socket.beginHandshake(c.gateway.handshakeSlots)
	defer c.socket.endHandshake()
	c.stream, identity = c.socket, access.Anonymous
	if c.gateway.tlsConfig != nil {
		stream := tls.Server(c.socket, c.gateway.tlsConfig)
		if err := stream.Handshake(); err != nil {
			return "", err
		}
		if identity, _, err = pki.GetPeerIdentity(stream.ConnectionState()); err != nil {
			return "", err
		}
		c.stream = stream
	}
	if err := protocol.WritePreface(c.stream, protocol.ClientMagic); err != nil {
		return "", err
	}
	if err := protocol.ReadPreface(c.stream, protocol.ClientMagic); err != nil {
		return "", err
	}
	return identity, c.socket.SetDeadline(time.Time{})
}

func (c *connection) serve(identity string) {
	if err := c.open(identity, func() { c.gateway.writers.addReady(c) }); err != nil {
		c.sendFinalResponse(newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, err))
		return
	}
	violation := c.readFrames()
	c.close()
	if violation != nil {
		c.sendFinalResponse(newFailure(meridianv1.Status_STATUS_INVALID_ARGUMENT, violation))
	}
}

// readFrames returns the protocol violation that ended the connection, or nil if
// it was closed, reset or silent.
func (c *connection) readFrames() (violation error) {
	reader := protocol.NewFrameReader(c.stream, protocol.MaxFrameSize)
	timeout := c.gateway.options.IdleTimeout
	now := time.Now()
	var deadline time.Time
	for {
		// The slack saves a timer update per frame.
		if deadline.Sub(now) < timeout {
			deadline = now.Add(timeout + timeout/10)
			_ = c.socket.SetReadDeadline(deadline) // If the socket is closed, the read fails too.
		}
		frame, err := reader.ReadFrame()
		if err != nil {
			if errors.Is(err, protocol.ErrFrameTooLarge) {
				violation = err
			}
			return violation
		}
		now = time.Now()
		needsWriter, err := c.submitFrame(frame, now)
		if needsWriter {
			c.writeOutput()
		}
		if err != nil {
			return err
		}
		if drained := c.output.getCongestion(); drained != nil {
			<-drained
			now = time.Now()
		}
	}
}

func (c *connection) sendFinalResponse(response *meridianv1.Response) {
	if c.output.add(protocol.AppendItem(nil, response)) {
		c.writeOutput()
	}
	if c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, c.socket)
	}
}

// writeOutput writes the queued frames without blocking. The caller must be the
// output queue's writer. If the socket is full, a new goroutine becomes the writer.
func (c *connection) writeOutput() {
	frames := c.output.take()
	if frames == nil {
		c.abort()
		return
	}
	_, err := c.stream.Write(frames.data)
	frames.release()
	if err != nil || c.socket.trySend() {
		c.finishWrite(err)
		return
	}
	go func() { c.finishWrite(c.socket.sendRemainder(c.gateway.options.IdleTimeout)) }()
}

func (c *connection) finishWrite(err error) {
	if err != nil {
		c.abort()
	} else if c.output.finish() {
		c.gateway.writers.dispatchTask(c)
	}
}

// abort makes the reader return. Any goroutine may call it, repeatedly.
func (c *connection) abort() {
	c.output.close()
	_ = c.socket.Close()
}
