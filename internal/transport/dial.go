package transport

import (
	"net"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	minDialBackoff = 50 * time.Millisecond
	maxDialBackoff = 400 * time.Millisecond
	// A connect that began during a partition is in TCP's exponential backoff, so
	// an unresponsive link overlaps them. One has handshakeTimeout, to succeed on a
	// very slow link. The others have overlappingDialTimeout, to notice a heal.
	overlappingDialTimeout = 1500 * time.Millisecond
	maxOverlappingDials    = 4
)

// dialState paces a link's connection attempts.
type dialState struct {
	hasPrimaryAttempt bool
	overlappingCount  int
	nextAttemptAt     time.Time
	backoff           time.Duration
	lastError         error
	// isHandshaking stops further attempts. A peer that accepts a connection and
	// answers late is overloaded, and more TLS handshakes would keep it so
	// (journal/history-checker.md).
	isHandshaking bool
	// suspectsExit is set from the failure of a connection until the result of the next attempt.
	suspectsExit bool
}

// checkForExitLocked follows the failure of the link's connection. A kernel closes the connections of a
// process that has ended, and rejects new ones, which shows its end long before a timeout does.
func (l *link) checkForExitLocked(now time.Time) {
	isInUse := l.lane != peerpb.Lane_LANE_BULK && now.Sub(l.lastUsedAt) < idleTimeout
	if isInUse && l.peer.region == l.transport.region && l.transport.reportExit != nil {
		l.dialer.suspectsExit = true
		l.startDialLocked(now)
	}
}

// startDialLocked starts an attempt, unless the backoff or a running attempt forbids it.
func (l *link) startDialLocked(now time.Time) {
	d := &l.dialer
	isPrimary := !d.hasPrimaryAttempt
	switch {
	case d.isHandshaking || now.Before(d.nextAttemptAt):
		return
	case isPrimary:
		d.hasPrimaryAttempt = true
	case l.isUnresponsiveLocked(now) && d.overlappingCount < maxOverlappingDials:
		d.overlappingCount++
	default:
		return
	}
	d.backoff = min(max(2*d.backoff, minDialBackoff), maxDialBackoff)
	d.nextAttemptAt = now.Add(d.backoff)
	l.expectAnswerLocked(now)
	l.transport.startGoroutine(func() { l.runAttempt(isPrimary, now) })
}

// runAttempt dials and, if the link adopts the connection, serves it until it ends.
func (l *link) runAttempt(isPrimary bool, startedAt time.Time) {
	timeout := overlappingDialTimeout
	if isPrimary {
		timeout = handshakeTimeout
	}
	socket, err := (&net.Dialer{Timeout: timeout}).DialContext(l.peer.ctx, "tcp", l.peer.address)
	if !l.finishConnect(isPrimary, err) {
		if err == nil {
			socket.Close()
		}
		return
	}
	stream, err := l.transport.openStream(socket, l)
	connection := l.finishHandshake(startedAt, stream, err)
	if connection != nil {
		_ = connection.run() // The link has recorded the error.
	} else if err == nil {
		stream.close()
	}
}

// finishConnect reports whether the attempt continues with a handshake.
func (l *link) finishConnect(isPrimary bool, err error) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isPrimary {
		l.dialer.hasPrimaryAttempt = false
	} else {
		l.dialer.overlappingCount--
	}
	if err != nil {
		l.recordDialFailureLocked(err)
		return false
	}
	if l.dialer.isHandshaking || !l.needsConnectionLocked(time.Now()) {
		return false
	}
	l.dialer.isHandshaking = true
	return true
}

func (l *link) recordDialFailureLocked(err error) {
	l.transport.counters.dialFailures.Add(1)
	l.dialer.lastError = err
	if l.transport.reportDialFailure != nil {
		l.transport.reportDialFailure(l.peer.name)
	}
	if l.dialer.suspectsExit {
		l.dialer.suspectsExit = false
		l.transport.startGoroutine(func() { l.transport.reportExit(l.peer.name) })
	}
}

// finishHandshake returns the link's new connection, or nil if it does not adopt stream.
func (l *link) finishHandshake(startedAt time.Time, stream *stream, err error) *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dialer.isHandshaking = false
	if err != nil {
		l.recordDialFailureLocked(err)
		return nil
	}
	l.peer.listeningProcessID.Store(stream.peerProcessID)
	if l.adoptOfferedLocked() {
		return nil
	}
	// A connection that answered during the attempt is slow, not broken.
	if l.connection != nil && (l.unansweredSince.IsZero() || l.unansweredSince.After(startedAt)) {
		return nil
	}
	l.transport.counters.connections.Add(1)
	l.setConnectionLocked(newConnection(l, stream, diallerSignals))
	l.recordAnswerLocked()
	return l.connection
}
