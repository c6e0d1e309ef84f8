package transport

import (
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// outgoingConnection writes a link's messages and reads the acknowledgements.
type outgoingConnection struct {
	link   *link
	stream *stream
	// hasWork wakes the writer. It uses the link's mutex.
	hasWork *sync.Cond
	// isIdle is true while the writer waits and no sender is writing in its
	// stead. The link's mutex guards it.
	isIdle bool
}

func newOutgoingConnection(l *link, stream *stream) *outgoingConnection {
	return &outgoingConnection{link: l, stream: stream, hasWork: sync.NewCond(&l.mutex)}
}

// run returns once the connection is closed.
func (c *outgoingConnection) run() {
	c.link.transport.startGoroutine(func() {
		if err := c.writeBatches(); err != nil {
			c.closeWithError(err)
		}
	})
	c.closeWithError(c.readAcknowledgements())
}

func (c *outgoingConnection) closeWithError(err error) {
	c.link.handleConnectionFailure(c, err)
	c.stream.close()
}

// writeBatches returns nil when the link stops using the connection.
func (c *outgoingConnection) writeBatches() error {
	var buffer []message
	for {
		batch, includesPing, isCurrent := c.link.waitForBatch(c, buffer)
		if !isCurrent {
			return nil
		}
		if err := c.writeBatch(batch, includesPing); err != nil {
			return err
		}
		clear(batch)
		buffer = batch
	}
}

func (c *outgoingConnection) writeBatch(batch []message, includesPing bool) error {
	frames := c.encodeBatch(batch, includesPing)
	defer releaseBuffer(frames)
	return c.stream.writeAll(*frames)
}

// writeInline writes m on the sender's goroutine, which has cleared isIdle.
func (c *outgoingConnection) writeInline(m message) {
	frames := c.encodeBatch([]message{m}, false)
	isComplete := c.stream.tryWrite(*frames)
	releaseBuffer(frames)

	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The writer sends the rest of the message ahead of the ping.
	c.isIdle, l.isPingRequested = true, l.isPingRequested || !isComplete
	if l.needsWriterLocked(c) {
		c.hasWork.Signal()
	}
}

func (c *outgoingConnection) encodeBatch(batch []message, includesPing bool) *[]byte {
	frames := acquireBuffer()
	for i := range batch {
		if batch[i].size > maxPooledBufferSize {
			*frames = append(allocateResidentBuffer(len(*frames)+batch[i].size+2*protocol.FrameHeaderSize), *frames...)
		}
		*frames = protocol.AppendMessageFrame(*frames, &batch[i], batch[i].size)
	}
	// The ping is last, so that writing its acknowledgement delays no delivery.
	if includesPing {
		*frames = protocol.AppendFrame(*frames, nil)
	}
	counters := &c.link.transport.counters
	counters.sentMessages.Add(uint64(len(batch)))
	counters.sentBytes.Add(uint64(len(*frames)))
	counters.writes.Add(1)
	return frames
}

func (c *outgoingConnection) readAcknowledgements() error {
	var congestion congestionSelector
	isRemote := c.link.peer.region != c.link.transport.region
	if isRemote {
		congestion.initializeSocket(c.stream.socket.Conn)
	}
	for {
		if err := c.stream.socket.SetReadDeadline(time.Now().Add(connectionTimeout)); err != nil {
			return err
		}
		if _, err := c.stream.frames.ReadFrame(); err != nil {
			return err
		}
		c.link.handleAcknowledgement(c)
		if isRemote {
			congestion.updateSocket(c.stream.socket.Conn)
		}
	}
}
