package transport

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// batch is the content of one write.
type batch struct {
	messages                              []message
	includesPing, includesAcknowledgement bool
}

// writeBatches returns nil when the connection is closed.
func (c *connection) writeBatches() error {
	var buffer []message
	for {
		next, isOpen := c.waitForBatch(buffer[:0])
		if !isOpen {
			return nil
		}
		frames := c.encodeBatch(next)
		err := c.stream.writeAll(*frames)
		releaseBuffer(frames)
		if err != nil {
			return err
		}
		buffer = next.messages
		clear(buffer)
	}
}

// waitForBatch returns what the writer must write next, once there is something.
// It appends the messages to buffer.
func (c *connection) waitForBatch(buffer []message) (next batch, isOpen bool) {
	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for c.isIdle = true; !c.isIdle || !c.needsWriterLocked(); {
		c.hasWork.Wait()
	}
	if l.connection == c {
		buffer = l.queue.popBatch(buffer, targetWriteSize)
	}
	return c.beginWriteLocked(buffer, time.Now()), !c.isClosed
}

func (c *connection) needsWriterLocked() bool {
	l := c.link
	return c.isClosed || c.isWriteDue || l.connection == c && (!l.queue.isEmpty() || l.isPingRequested)
}

// beginWriteLocked gives the caller the stream, and adds the signals that are due.
func (c *connection) beginWriteLocked(messages []message, now time.Time) batch {
	next := batch{messages: messages, includesAcknowledgement: c.owesAcknowledgement}
	c.isIdle, c.isWriteDue, c.owesAcknowledgement = false, false, false
	if l := c.link; l.connection == c && (l.isPingRequested || now.Sub(l.lastPingAt) >= pingInterval) {
		next.includesPing, l.lastPingAt, l.isPingRequested = true, now, false
		l.expectAnswerLocked(now)
	}
	return next
}

// flushAcknowledgementLocked does nothing for a nil connection.
func (c *connection) flushAcknowledgementLocked() {
	if c != nil && c.owesAcknowledgement {
		c.isWriteDue = true
		c.hasWork.Signal()
	}
}

// writeInline writes next on the sender's goroutine, and leaves to the writer what
// the socket does not accept at once.
func (c *connection) writeInline(next batch) {
	frames := c.encodeBatch(next)
	isComplete := c.stream.tryWrite(*frames)
	releaseBuffer(frames)

	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	c.isIdle, c.isWriteDue = true, c.isWriteDue || !isComplete
	if c.needsWriterLocked() {
		c.hasWork.Signal()
	}
}

func (c *connection) encodeBatch(next batch) *[]byte {
	// maxOverhead covers a message's header and both signals.
	const maxOverhead = 3*protocol.FrameHeaderSize + 1
	frames := acquireBuffer()
	for i := range next.messages {
		m := &next.messages[i]
		if m.size > maxPooledBufferSize {
			*frames = append(allocateResidentBuffer(len(*frames)+m.size+maxOverhead), *frames...)
		}
		*frames = protocol.AppendMessageFrame(*frames, m, m.size)
	}
	if next.includesAcknowledgement {
		*frames = protocol.AppendFrame(*frames, c.signals.peerPing)
	}
	if next.includesPing {
		*frames = protocol.AppendFrame(*frames, c.signals.ownPing)
	}
	counters := &c.link.transport.counters
	counters.sentMessages.Add(uint64(len(next.messages)))
	counters.sentBytes.Add(uint64(len(*frames)))
	counters.writes.Add(1)
	return frames
}
