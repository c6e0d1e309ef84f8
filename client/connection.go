package client

import (
	"net"
	"sync"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/nonblocking"
	"github.com/cinderholt/meridian/internal/protocol"
)

// connection is one connection to a gateway, with a reader and a writer goroutine.
type connection struct {
	endpoint string
	region   string
	// socket is what is closed: closing a TLS stream can block.
	socket net.Conn
	stream net.Conn
	frames *protocol.FrameReader
	// batcher is below stream. It is nil unless socket is a *net.TCPConn.
	batcher *nonblocking.BatchingConn

	// Client.mutex guards the fields below.
	liveness    liveness
	outputReady sync.Cond
	// While isWriterActive, the writer goroutine owns the buffers and all writes.
	isWriterActive          bool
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
