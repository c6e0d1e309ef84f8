package client

import (
	"net"
	"sync"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// maxRetainedBufferSize bounds each write buffer that is kept after a burst.
const maxRetainedBufferSize = 256 << 10

// connection is one connection to a gateway, with a reader and a writer goroutine.
type connection struct {
	region string
	// socket is what is closed: closing a TLS stream can block.
	socket net.Conn
	stream net.Conn
	frames *protocol.FrameReader

	// Client.mutex guards the fields below.
	liveness    liveness
	outputReady sync.Cond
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

// writeRequests sends, in each write, all that was queued during the previous one.
func (c *Client) writeRequests(connection *connection) {
	var items, frames []byte
	c.mutex.Lock()
	defer c.endUpdate()
	for c.connection == connection {
		if !c.core.HasOutput() {
			connection.outputReady.Wait()
			continue
		}
		items = c.core.TakeOutput(items)
		connection.liveness.recordSend(c.core.Now())
		c.mutex.Unlock()

		frames = appendFrames(frames[:0], items)
		_, err := connection.stream.Write(frames)
		if cap(items) > maxRetainedBufferSize {
			items, frames = nil, nil
		}

		c.mutex.Lock()
		if err != nil && c.connection == connection {
			c.dropConnection(err)
		}
	}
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
