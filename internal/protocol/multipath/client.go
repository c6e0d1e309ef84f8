package multipath

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// RetransmissionTimeout is half of TCP's least on Linux. A shorter one would add traffic to an overload.
	RetransmissionTimeout = 100 * time.Millisecond
	// RepeatDelay is the part of that timeout after which both ends repeat their retained bytes in a datagram.
	// It exceeds the two ticks for which a renewal may wait.
	RepeatDelay = 45 * time.Millisecond
	// The delay between failed probes doubles from RetransmissionTimeout, and a suspension from minSuspension.
	minSuspension = time.Second
	maxBackoff    = time.Minute
	// A loss is isolated, and causes no suspension, if isolationCount datagrams have arrived since the previous one.
	isolationCount = 256
)

// ClientEnd is the client's end of a connection. It selects the path, and detects losses in both
// directions. The zero value uses only the stream. It is not safe for concurrent use.
type ClientEnd struct {
	// deadline is 0 unless a datagram of either end may be lost. So it runs from a datagram of this end
	// until a segment acknowledges all requests and announces no response.
	deadline clock.Instant
	// isConfirmed is set if the last answered probe was in time, and no timeout or suspension has followed it.
	isConfirmed, needsStream bool
	// isRepeatSuppressed lasts from a repeat until a loss or a prompt segment, so a path that is only slow gets no more traffic.
	isRepeatSuppressed bool
	probe              probe
	sequence

	suspendedUntil, nextProbeAt clock.Instant
	probeDelay, suspension      time.Duration
	// isolationNumber is the receivedNumber from which a loss is isolated.
	isolationNumber uint64
}

// SetSecret enables datagrams. It may be called once.
func (c *ClientEnd) SetSecret(secret Secret) {
	c.sealer = sealer{secret: secret, ownName: clientName, peerName: gatewayName}
}

// EncodeOutput takes the connection's next items, and overwrites buffer with the result. That is either
// a datagram that has them, or the bytes that must precede their frames on the stream.
func (c *ClientEnd) EncodeOutput(buffer, items []byte, now clock.Instant) (encoded []byte, isDatagram bool) {
	if c.isConfirmed && !c.needsStream && !c.probe.isOutdated(c.sentNumber, now) && c.fitsInDatagram(items) {
		if c.deadline == 0 {
			c.deadline = now.Add(RetransmissionTimeout)
		}
		return c.encodeDatagram(buffer, items, 0), true
	}
	c.needsStream = false
	return c.appendStreamPrefix(buffer[:0], len(items), 0), false
}

// RequireStream keeps the next output out of datagrams.
func (c *ClientEnd) RequireStream() { c.needsStream = true }

// ResetConfirmation keeps all output out of datagrams until a probe is answered.
func (c *ClientEnd) ResetConfirmation() { c.isConfirmed = false }

// TakeProbe returns the datagram to send beside a write to the stream, or nil if none is due.
func (c *ClientEnd) TakeProbe(now clock.Instant) []byte {
	if c.isConfirmed && !c.probe.isOutdated(c.sentNumber, now) || c.ownName == "" || now < max(c.nextProbeAt, c.suspendedUntil) {
		return nil
	}
	c.probeDelay = min(max(2*c.probeDelay, RetransmissionTimeout), maxBackoff)
	c.nextProbeAt = now.Add(c.probeDelay)
	c.probe = probe{number: c.sentNumber + 1, sentAt: now, streamSize: c.sentSize}
	return c.encodeProbe(make([]byte, overheadSize), 0)
}

// NextDeadline returns when TakeRepeat or CheckTimeout is due.
func (c *ClientEnd) NextDeadline() clock.Instant {
	switch {
	case c.deadline == 0:
		return clock.Never
	case c.isRepeatSuppressed:
		return c.deadline
	default:
		return c.getRepeatTime()
	}
}

func (c *ClientEnd) getRepeatTime() clock.Instant {
	return c.deadline.Add(RepeatDelay - RetransmissionTimeout)
}

// TakeRepeat returns a datagram that repairs a loss in either direction, or nil if none is due.
func (c *ClientEnd) TakeRepeat(now clock.Instant) []byte {
	if c.isRepeatSuppressed || now < c.NextDeadline() {
		return nil
	}
	if c.isRepeatSuppressed = true; !c.fitsInDatagram(nil) {
		return nil
	}
	return c.encodeDatagram(make([]byte, overheadSize+len(c.retained)), nil, flagRepeat)
}

// CheckTimeout reports whether the caller must send a PING. That and its answer take the
// stream, and so carry whatever has been lost.
func (c *ClientEnd) CheckTimeout(now clock.Instant) (needsPing bool) {
	if c.deadline == 0 || now < c.deadline {
		return false
	}
	c.deadline, c.isConfirmed, c.needsStream = 0, false, true
	return true
}

// ReceiveFrame takes the payload of a frame from the stream, and returns its new items.
func (c *ClientEnd) ReceiveFrame(payload []byte, now clock.Instant) (items []byte, err error) {
	received := c.decodeFrame(payload)
	// A gateway that has had no datagram acknowledges nothing.
	if c.probe.streamAnsweredAt == 0 && (received.acknowledgedSize >= c.probe.streamSize || !c.isActive()) {
		c.probe.streamAnsweredAt = now
	}
	return c.receiveSegment(received, now)
}

// ReceiveDatagram decrypts in place, and returns the new items. After an error the connection must be closed.
func (c *ClientEnd) ReceiveDatagram(datagram []byte, now clock.Instant) (items []byte, err error) {
	lostCount := c.CountLostDatagrams()
	received, isValid := c.decodeDatagram(datagram)
	if !isValid {
		return nil, nil
	}
	if c.CountLostDatagrams() != lostCount {
		c.recordLoss(now)
	}
	if len(received.items) > 0 {
		return c.receiveSegment(received, now)
	}
	if received.offset == c.probe.number {
		if c.isConfirmed = now >= c.suspendedUntil && !c.probe.isReplyLate(now); c.isConfirmed {
			c.nextProbeAt, c.probeDelay = 0, 0
		}
	}
	return nil, nil
}

// recordLoss leaves a lossy path to TCP, which has congestion control.
func (c *ClientEnd) recordLoss(now clock.Instant) {
	if c.receivedNumber >= c.isolationNumber {
		c.suspension = 0
	} else if now >= c.suspendedUntil {
		c.suspension = min(max(2*c.suspension, minSuspension), maxBackoff)
		c.suspendedUntil, c.isConfirmed = now.Add(c.suspension), false
	}
	c.isolationNumber, c.isRepeatSuppressed = c.receivedNumber+isolationCount, false
}

func (c *ClientEnd) receiveSegment(received segment, now clock.Instant) (items []byte, err error) {
	acknowledgedSize := c.acknowledgedSize
	items, err = c.acceptSegment(received)
	c.isRepeatSuppressed = c.isRepeatSuppressed && now >= c.getRepeatTime() // Without a timer, that time is negative.
	switch {
	case c.deadline == 0:
	case received.acknowledgedSize == c.sentSize && received.flags&flagResponsesAreDue == 0:
		c.deadline = 0
	case c.acknowledgedSize > acknowledgedSize || len(items) > 0 && received.acknowledgedSize == c.sentSize:
		c.deadline = now.Add(RetransmissionTimeout)
	}
	return items, err
}
