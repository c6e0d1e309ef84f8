package agent

import (
	"time"

	"github.com/cinderholt/meridian/internal/agent/multiplexer"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// idleTimeout closes a connection that sends or reads nothing, as a gateway would.
	idleTimeout       = 10 * time.Second
	idleCheckInterval = time.Second
	// maxRetainedBufferSize bounds each buffer that is kept after a burst.
	maxRetainedBufferSize = 64 << 10
)

// connection is one local client's socket. No call on it blocks while Agent.mutex is
// held, so a client that does not read delays only itself. That mutex guards all fields.
type connection struct {
	agent   *Agent
	process *process
	socket  *netio.DetachedSocket
	stream  *multiplexer.Stream
	input   input
	// While isWriting, a goroutine in finishWrite owns the socket's output.
	isWriting, isClosed bool
	// frames has what precedes the next responses.
	items, frames []byte
}

func (a *Agent) openConnection(socket *netio.DetachedSocket, owner *process) {
	c := &connection{agent: a, process: owner, socket: socket, frames: protocol.AppendPreface(nil, protocol.ClientMagic)}
	a.connections[socket.Descriptor()], owner.connections[c] = c, struct{}{}
	c.stream = a.multiplexer.OpenStream(owner.getWindow(), multiplexer.StreamHooks{
		NotifyOutput:          func() { a.unflushed = append(a.unflushed, c) },
		NotifyWindow:          func() { a.resumeAt = 0 },
		ReportRejectedBinding: func(cause string) { a.logWarning(unboundWarning, cause) },
	})
	c.setPolled(true)
}

// startWrite sends the stream's output, and never blocks.
func (c *connection) startWrite() {
	if c.isWriting || c.isClosed {
		return
	}
	items, isLast := c.stream.TakeOutput(c.items)
	frames := protocol.AppendItemFrames(c.frames, items, protocol.MaxFrameSize)
	if c.items, c.frames = items, frames[:0]; cap(items) > maxRetainedBufferSize {
		c.items, c.frames = nil, nil
	}
	if len(frames) > 0 {
		frames, _ = c.socket.TryWrite(frames) // finishWrite gets the error again.
	}
	if len(frames) > 0 {
		c.isWriting = true
		c.agent.goroutines.Go(func() { c.finishWrite(frames) })
	} else if isLast {
		c.close()
	}
}

func (c *connection) finishWrite(rest []byte) {
	err := c.socket.WriteWithin(rest, idleTimeout)
	c.agent.beginUpdate()
	defer c.agent.endUpdate()
	if c.isWriting = false; err != nil {
		c.close()
	}
	c.startWrite()
}

// close discards the unwritten output. The stream's bindings stay for their lifetime.
func (c *connection) close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.stream.Close()
	c.stream.TakeOutput(nil)
	c.discardInput()
	delete(c.agent.connections, c.socket.Descriptor())
	c.socket.ShutDown() // It ends finishWrite.
	c.socket.Close()
	c.agent.retainConnection(c)
}

// closeIdleConnections counts checks instead of time, so that a pause of the agent closes none.
func (a *Agent) closeIdleConnections() {
	for _, c := range a.connections {
		if !c.input.isPolled {
			continue
		}
		if c.input.idleCheckCount++; c.input.idleCheckCount > int(idleTimeout/idleCheckInterval) {
			c.stream.Close()
		}
	}
}
