package agent

import (
	"errors"
	"net"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/agent/multiplexer"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// idleTimeout closes a connection that sends or reads nothing, as a gateway would.
	idleTimeout = 10 * time.Second
	// deadlineSlack is how much later that may happen, so that few reads move the deadline.
	deadlineSlack = time.Second
	// maxRetainedBufferSize bounds each write buffer that is kept after a burst.
	maxRetainedBufferSize = 64 << 10
)

// connection is one local client's socket. No call on it blocks while Agent.mutex is
// held, so a client that does not read delays only its own goroutines.
type connection struct {
	agent  *Agent
	socket *netio.Conn
	// windowChanged wakes the reader. finished is closed with the socket.
	windowChanged, finished chan struct{}
	closeSocket             func()

	// Agent.mutex guards the fields below.
	stream *multiplexer.Stream
	// While isWriting, a goroutine in finishWrite owns the socket's output.
	isWriting bool
	// frames has what precedes the next responses.
	items, frames []byte
}

// newConnection requires the mutex.
func (a *Agent) newConnection(socket *net.UnixConn, peer *meridianv1.ProcessName) *connection {
	c := &connection{
		agent: a, socket: netio.WrapConn(socket).(*netio.Conn), frames: protocol.AppendPreface(nil, protocol.ClientMagic),
		windowChanged: make(chan struct{}, 1), finished: make(chan struct{}),
	}
	c.closeSocket = sync.OnceFunc(func() {
		socket.Close()
		close(c.finished)
	})
	c.stream = a.multiplexer.OpenStream(peer, multiplexer.StreamHooks{
		NotifyOutput: func() { a.unflushed = append(a.unflushed, c) },
		NotifyWindow: func() {
			select {
			case c.windowChanged <- struct{}{}:
			default:
			}
		},
		ReportRejectedBinding: func(cause string) { a.logWarning(unboundWarning, cause) },
	})
	return c
}

// serve returns once the socket is closed.
func (c *connection) serve() (bindingLifetime time.Duration) {
	err := c.readRequests()
	c.agent.beginUpdate()
	if errors.Is(err, protocol.ErrFrameTooLarge) || errors.Is(err, protocol.ErrUnsupportedVersion) {
		c.stream.Fail(meridianv1.Status_STATUS_INVALID_ARGUMENT, err.Error())
	}
	c.stream.Close()
	bindingLifetime = c.stream.BindingLifetime()
	c.agent.endUpdate()
	<-c.finished
	return bindingLifetime
}

func (c *connection) readRequests() error {
	deadline := time.Now().Add(idleTimeout)
	_ = c.socket.SetReadDeadline(deadline) // It fails only on a closed socket, as the read then does.
	if err := protocol.ReadPreface(c.socket, protocol.ClientMagic); err != nil {
		return err
	}
	for frames := protocol.NewFrameReader(c.socket, protocol.MaxFrameSize); ; {
		if time.Until(deadline) < idleTimeout {
			deadline = time.Now().Add(idleTimeout + deadlineSlack)
			_ = c.socket.SetReadDeadline(deadline)
		}
		items, err := frames.ReadFrame()
		if err != nil {
			return err
		}
		c.forwardRequests(items)
	}
}

// forwardRequests blocks while the stream's window is closed, which in turn blocks the client's writes.
func (c *connection) forwardRequests(items []byte) {
	for len(items) > 0 {
		c.agent.beginUpdate()
		delay := c.stream.NextForwardTime().Sub(c.agent.multiplexer.Now())
		if delay <= 0 {
			items = c.stream.Forward(items)
		}
		c.agent.endUpdate()
		if delay > 0 {
			select {
			case <-c.windowChanged:
			case <-time.After(delay):
			}
		}
	}
}

// startWrite sends the stream's output, and never blocks. The caller holds the mutex.
func (c *connection) startWrite() {
	if c.isWriting {
		return
	}
	items, isLast := c.stream.TakeOutput(c.items)
	frames := protocol.AppendItemFrames(c.frames, items)
	if c.items, c.frames = items, frames[:0]; cap(items) > maxRetainedBufferSize {
		c.items, c.frames = nil, nil
	}
	if len(frames) > 0 && !c.socket.TryWriteThrough(c.socket, frames) {
		c.isWriting = true
		go c.finishWrite()
	} else if isLast {
		c.closeSocket()
	}
}

// finishWrite waits until the socket has taken the rest of the previous write.
func (c *connection) finishWrite() {
	_ = c.socket.SetWriteDeadline(time.Now().Add(idleTimeout))
	_, err := c.socket.Write(nil)
	_ = c.socket.SetWriteDeadline(time.Time{})
	c.agent.beginUpdate()
	defer c.agent.endUpdate()
	if err != nil {
		c.stream.Close()
		c.stream.TakeOutput(nil)
		c.closeSocket()
		return
	}
	c.isWriting = false
	c.startWrite()
}
