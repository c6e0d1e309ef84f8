package transport

import (
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/redundancy"
)

const (
	// pingInterval is the minimum time between pings that accompany messages.
	pingInterval = 200 * time.Millisecond
	// keepaliveInterval is the time between pings on an idle connection.
	keepaliveInterval = 4 * time.Second
	// inactivityTimeout is how long a ping or dial is unanswered before the link is
	// unresponsive. Inactivity closes nothing, so a false detection loses no message.
	inactivityTimeout = redundancy.InactivityTimeout
	// slowRedialTimeout replaces inactivityTimeout for dialing, during idleTimeout
	// after an unresponsive connection has answered. Late answers can mean that CPU is
	// short, and TLS handshakes would keep it so (journal/end-to-end-findings.md).
	slowRedialTimeout = 8 * time.Second
	// connectionTimeout closes a connection that has no acknowledgements.
	connectionTimeout = 20 * time.Second
	// idleTimeout is how long after its last message a link dials and probes.
	idleTimeout = 30 * time.Second
	// maxInlineSize is the largest queue that its sender writes. On a busy server
	// the writer goroutine waits longer for a processor than such a write takes.
	maxInlineSize = 128 << 10
	// maxInlineSendSize replaces it for a single envelope. A leader's longer appends are then
	// written to all followers at once, while it applies their entry (journal/leader-thread.md).
	maxInlineSendSize = 2 << 10
)

// link sends to one peer on one lane. No goroutine holds two links' mutexes.
type link struct {
	transport *Transport
	peer      *peer
	lane      peerpb.Lane
	// isSpare is set if the link carries only copies (spares.go).
	isSpare bool

	mutex sync.Mutex
	queue queue
	// connection is the one that takes messages from queue, or nil.
	connection *connection
	// offered is the last shared connection with input that is not adopted yet, or nil.
	offered *connection
	dialer  dialState
	relay   relayState
	// lastSentAt is the time of the local node's last envelope. lastUsedAt also
	// counts probes and messages that are forwarded for other nodes.
	lastSentAt, lastUsedAt time.Time
	lastPingAt             time.Time
	isPingRequested        bool
	// unansweredSince is the time of the first ping or dial since the last
	// answer, or zero.
	unansweredSince    time.Time
	isInactivityLogged bool
	// lastLateAnswerAt is when a period of inactivity last ended on the same connection.
	lastLateAnswerAt time.Time
}

// routeMessage passes an envelope of the local node to the relay, or queues it for
// flushQueue. A queue above maxWaitingSize goes to the writer at once.
func (l *link) routeMessage(m message, maxWaitingSize int) (needsFlush bool) {
	l.mutex.Lock()
	l.lastSentAt, l.lastUsedAt = m.createdAt, m.createdAt
	if relay := l.relay.Relay(); relay != nil {
		l.mutex.Unlock()
		l.sendThroughRelay(relay, m)
		return false
	}
	defer l.mutex.Unlock()
	return l.enqueueLocked(m, maxWaitingSize)
}

// sendDirectly bypasses the link's relay, so that no message takes two relays.
func (l *link) sendDirectly(m message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastUsedAt = time.Now()
	l.enqueueLocked(m, 0)
}

func (l *link) enqueueLocked(m message, maxWaitingSize int) (needsFlush bool) {
	switch {
	case !l.queue.push(m):
		l.transport.counters.droppedFull.Add(1)
	case l.connection == nil:
		l.peer.isUsed.Store(true)
		l.startDialLocked(l.lastUsedAt)
	case l.queue.size > maxWaitingSize:
		l.connection.hasWork.Signal()
	default:
		return true
	}
	return false
}

// flushQueue writes a short queue on the caller's goroutine, and never blocks.
func (l *link) flushQueue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := l.connection
	if c == nil || !c.isIdle {
		return // The next connection, or the end of the current write, takes the queue.
	}
	if !l.queue.isEmpty() && l.queue.size <= maxInlineSize && !c.isWriteDue {
		c.writeInlineLocked()
	}
	if c.needsWriterLocked() {
		c.hasWork.Signal()
	}
}

// requestPingLocked starts the inactivity timeout at once, so that it also covers a
// writer that is blocked on a full socket.
func (l *link) requestPingLocked(now time.Time) {
	if l.connection != nil {
		l.isPingRequested = true
		l.expectAnswerLocked(now)
		l.connection.hasWork.Signal()
	}
}

func (l *link) expectAnswerLocked(now time.Time) {
	if l.unansweredSince.IsZero() {
		l.unansweredSince = now
	}
}

func (l *link) isUnresponsiveLocked(now time.Time) bool {
	return !l.unansweredSince.IsZero() && now.Sub(l.unansweredSince) >= inactivityTimeout
}

func (l *link) handleAcknowledgement(connection *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == connection {
		if now := time.Now(); l.isUnresponsiveLocked(now) {
			l.lastLateAnswerAt = now
		}
		l.recordAnswerLocked()
	}
}

// recordAnswerLocked returns the link to direct operation.
func (l *link) recordAnswerLocked() {
	l.unansweredSince, l.relay = time.Time{}, relayState{}
	l.dialer.backoff, l.dialer.lastError, l.dialer.suspectsExit = 0, nil, false
}

func (l *link) handleConnectionFailure(connection *connection, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection.isClosed = true
	connection.hasWork.Signal()
	if l.connection == connection {
		l.setConnectionLocked(nil)
		l.dialer.lastError = err
		l.checkForExitLocked(time.Now())
	}
}

// adoptConnection makes the link send on a connection that the peer shares.
func (l *link) adoptConnection(shared *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.offered = shared
	l.adoptOfferedLocked()
}

// adoptOfferedLocked reports whether the link now sends on the offered connection.
// Only the process at the peer's configured address may receive its messages. Any
// other process with that name would take turns with it in superseding the other.
func (l *link) adoptOfferedLocked() bool {
	shared := l.offered
	if shared == nil || shared.isClosed || l.peer.listeningProcessID.Load() != shared.stream.peerProcessID {
		return false
	}
	l.offered = nil
	if l.connection != shared {
		l.setConnectionLocked(shared)
		l.recordAnswerLocked()
		shared.hasWork.Signal()
	}
	return true
}

// setConnectionLocked leaves the previous connection open until connectionTimeout,
// to deliver what it holds.
func (l *link) setConnectionLocked(connection *connection) {
	l.connection.flushAcknowledgementLocked()
	l.connection = connection
}

// handleIncomingConnection uses the evidence that the peer is reachable, and may
// have restarted without closing its connections.
func (l *link) handleIncomingConnection(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.needsConnectionLocked(now) && now.Sub(l.lastUsedAt) < idleTimeout {
		l.dialer.nextAttemptAt = now
		l.startDialLocked(now)
	}
	l.requestPingLocked(now)
}

func (l *link) needsConnectionLocked(now time.Time) bool {
	mayBeSlow := now.Sub(l.lastLateAnswerAt) < idleTimeout && now.Sub(l.unansweredSince) < slowRedialTimeout
	return l.connection == nil || l.isUnresponsiveLocked(now) && !mayBeSlow
}

func (l *link) addActivity(activity *peerActivity, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	activity.wasSentTo = activity.wasSentTo || !l.lastSentAt.IsZero()
	activity.hasRecentSend = activity.hasRecentSend || (!l.lastSentAt.IsZero() && now.Sub(l.lastSentAt) < idleTimeout)
	activity.hasUnresponsiveLink = activity.hasUnresponsiveLink || l.isUnresponsiveLocked(now)
}

// runTimers handles the link's timeouts and returns the relays to probe.
func (l *link) runTimers(activity peerActivity, now time.Time) (relays []*peer) {
	l.mutex.Lock()
	l.transport.counters.droppedStale.Add(l.queue.dropStale(now))
	l.connection.flushAcknowledgementLocked()

	// The data lane is kept ready while the local node sends on any lane.
	isStandby := l.lane == peerpb.Lane_LANE_DATA && activity.hasRecentSend
	isInUse := isStandby || now.Sub(l.lastUsedAt) < idleTimeout
	if isInUse && l.needsConnectionLocked(now) {
		l.startDialLocked(now)
	} else if l.connection == nil {
		l.unansweredSince, l.isInactivityLogged = time.Time{}, false
	}

	interval := keepaliveInterval
	if activity.hasUnresponsiveLink || !l.queue.isEmpty() {
		interval = pingInterval
	}
	staysOpen := isInUse || (activity.wasSentTo && l.lane != peerpb.Lane_LANE_BULK)
	if staysOpen && now.Sub(l.lastPingAt) >= interval {
		l.requestPingLocked(now)
	}

	isUnresponsive := l.isUnresponsiveLocked(now)
	if isUnresponsive && (isStandby || now.Sub(l.lastSentAt) < idleTimeout) {
		relays = l.selectRelaysLocked(now)
	} else {
		l.relay = relayState{}
	}
	hasChanged, lastError := isUnresponsive != l.isInactivityLogged, l.dialer.lastError
	l.isInactivityLogged = isUnresponsive
	stall, roundTrip := l.getStallLocked(now)
	l.mutex.Unlock()

	// Without a session the peer has never answered, and probing would only dial every relay.
	if stall -= l.transport.scheduling.getAllowance(); stall > roundTrip && l.peer.sessions.outgoing.Load() != nil {
		l.peer.copier.reportStall(stall, roundTrip)
	}
	if hasChanged && !l.isSpare {
		l.logInactivity(isUnresponsive, lastError)
	}
	return relays
}

func (l *link) logInactivity(isUnresponsive bool, lastError error) {
	logger := l.transport.logger.With("peer", l.peer.name, "lane", l.lane.String())
	if !isUnresponsive {
		logger.Info("the direct link has recovered")
		return
	}
	l.transport.counters.inactivityPeriods.Add(1)
	logger.Warn("the direct link is unresponsive", "address", l.peer.address, "error", lastError)
}
