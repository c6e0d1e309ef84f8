package client

import (
	"net"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/nonblocking"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxRetainedBufferSize bounds each write buffer that is kept after a burst.
	maxRetainedBufferSize = 256 << 10
	// After delayedAcknowledgementTimeout without a write, Linux may have gone back
	// to acknowledging each response in a packet of its own.
	delayedAcknowledgementTimeout = 40 * time.Millisecond
)

// connection is one connection to a gateway, with a reader and a writer goroutine.
type connection struct {
	region string
	// socket is what is closed: closing a TLS stream can block.
	socket net.Conn
	// direct is the layer beneath TLS, or nil if socket is not plain TCP.
	direct *nonblocking.Conn
	stream net.Conn
	frames *protocol.FrameReader

	// Client.mutex guards the fields below.
	liveness    liveness
	outputReady sync.Cond
	// While isWriting, the writer goroutine owns stream's output and both buffers.
	isWriting               bool
	itemBuffer, frameBuffer []byte
}

// adoptConnection makes next the client's connection. The caller holds the mutex.
func (c *Client) adoptConnection(next *connection) {
	c.closeConnection()
	c.connection = next
	c.core.SetConnected(clock.Now())
	next.outputReady.L, next.liveness.lastSentAt = &c.mutex, c.core.Now()
	go c.readResponses(next)
	go c.writeRequests(next)
}

// dropConnection closes the connection and dials a new one, unless the client is
// closed. The caller holds the mutex.
func (c *Client) dropConnection(cause error) {
	c.closeConnection()
	c.core.SetDisconnected(cause)
	c.startDialing()
}

func (c *Client) closeConnection() {
	if c.connection != nil {
		c.connection.socket.Close()
		c.connection.outputReady.Signal()
		c.connection = nil
	}
}

func (c *Client) readResponses(connection *connection) {
	for {
		payload, err := connection.frames.ReadFrame()
		c.mutex.Lock()
		if c.connection != connection {
			c.mutex.Unlock()
			return
		}
		if err == nil {
			err = c.core.Receive(clock.Now(), payload)
		}
		if err != nil {
			c.dropConnection(err)
			c.endUpdate()
			return
		}
		connection.liveness.recordReceive(c.core.Now(), c.core.IsAwaitingResponse())
		if !c.isDispatching {
			// Running the callbacks here saves a goroutine switch per batch.
			c.isDispatching = true
			c.dispatchCompletions()
		}
		c.mutex.Unlock()
	}
}

// startWrite sends the core's output, and never blocks. The caller holds the mutex.
//
// If no response is expected, the caller writes, which saves waking a thread.
// Otherwise more requests are likely to follow, and the writer joins them.
func (c *Client) startWrite(connection *connection) {
	now := c.core.Now()
	if connection.direct != nil && connection.liveness.state == livenessIdle && !connection.isWriting {
		if now.Sub(connection.liveness.lastSentAt) >= delayedAcknowledgementTimeout {
			connection.direct.DelayAcknowledgements() // A release then acknowledges its grant.
		}
		frames := connection.encodeFrames(c.core.TakeOutput(connection.itemBuffer))
		if !connection.direct.TryWriteThrough(connection.stream, frames) {
			c.core.SendPing() // The writer sends the rest ahead of it.
		}
	}
	connection.liveness.recordSend(now)
	if c.core.HasOutput() {
		connection.outputReady.Signal()
	}
}

// writeRequests sends, in each write, all that was queued during the previous one.
func (c *Client) writeRequests(connection *connection) {
	c.mutex.Lock()
	defer c.endUpdate()
	for c.connection == connection {
		if !c.core.HasOutput() {
			connection.outputReady.Wait()
			continue
		}
		items := c.core.TakeOutput(connection.itemBuffer)
		connection.liveness.recordSend(c.core.Now())
		connection.isWriting = true
		c.mutex.Unlock()

		_, err := connection.stream.Write(connection.encodeFrames(items))

		c.mutex.Lock()
		connection.isWriting = false
		if err != nil && c.connection == connection {
			c.dropConnection(err)
		}
	}
}

// encodeFrames returns frames that are valid until the next call, and keeps items
// as the core's next buffer.
func (c *connection) encodeFrames(items []byte) []byte {
	frames := appendFrames(c.frameBuffer[:0], items)
	c.itemBuffer, c.frameBuffer = items, frames
	if cap(items) > maxRetainedBufferSize {
		c.itemBuffer, c.frameBuffer = nil, nil
	}
	return frames
}

// appendFrames appends items as the fewest frames that MaxFrameSize allows. The
// core outputs only well-formed items that are far smaller than a frame.
func appendFrames(frames, items []byte) []byte {
	for len(items) > protocol.MaxFrameSize {
		size := 0
		for {
			_, rest, _ := protocol.CutItem(items[size:])
			if len(items)-len(rest) > protocol.MaxFrameSize {
				break
			}
			size = len(items) - len(rest)
		}
		frames, items = protocol.AppendFrame(frames, items[:size]), items[size:]
	}
	return protocol.AppendFrame(frames, items)
}
