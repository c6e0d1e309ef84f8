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
	for {
		next, isOpen := c.waitForBatch()
		if !isOpen {
			return nil
		}
		frames := c.encodeBatch(next)
		err := c.stream.writeAll(*frames)
		releaseBuffer(frames)
		if err != nil {
			return err
		}
	}
}

// waitForBatch returns what the writer must write next, once there is something.
func (c *connection) waitForBatch() (next batch, isOpen bool) {
	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for c.isIdle = true; !c.isIdle || !c.needsWriterLocked(); {
		c.hasWork.Wait()
	}
	return c.beginWriteLocked(), !c.isClosed
}

func (c *connection) needsWriterLocked() bool {
	l := c.link
	return c.isClosed || c.isWriteDue || l.connection == c && (!l.queue.isEmpty() || l.isPingRequested)
}

// beginWriteLocked gives the caller the stream, and what is due on it.
func (c *connection) beginWriteLocked() batch {
	l, next := c.link, batch{includesAcknowledgement: c.owesAcknowledgement}
	c.isIdle, c.isWriteDue, c.owesAcknowledgement = false, false, false
	if l.connection != c {
		return next
	}
	c.messages = l.queue.popBatch(c.messages[:0], targetWriteSize)
	next.messages = c.messages
	if now := time.Now(); l.isPingRequested || now.Sub(l.lastPingAt) >= pingInterval {
		next.includesPing, l.lastPingAt, l.isPingRequested = true, now, false
		l.expectAnswerLocked(now)
	}
	return next
}

// writeAcknowledgementLocked is flushAcknowledgementLocked without the writer's wake-up, if that
// is possible. It may release the link's mutex.
func (c *connection) writeAcknowledgementLocked() {
	if !c.isIdle || c.needsWriterLocked() {
		c.flushAcknowledgementLocked()
	} else if c.writeInlineLocked(); c.needsWriterLocked() {
		c.hasWork.Signal()
	}
}

// flushAcknowledgementLocked does nothing for a nil connection.
func (c *connection) flushAcknowledgementLocked() {
	if c != nil && c.owesAcknowledgement {
		c.isWriteDue = true
		c.hasWork.Signal()
	}
}

// writeInlineLocked releases the link's mutex while it writes. It leaves to the
// writer what the socket does not accept at once.
func (c *connection) writeInlineLocked() {
	next := c.beginWriteLocked()
	c.link.mutex.Unlock()
	frames := c.encodeBatch(next)
	isComplete := c.stream.tryWrite(*frames)
	releaseBuffer(frames)
	c.link.mutex.Lock()
	c.isIdle, c.isWriteDue = true, c.isWriteDue || !isComplete
}

// encodeBatch also clears next.messages.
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
	clear(next.messages)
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
