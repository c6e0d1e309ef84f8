package transport

// Without datagrams, one lost packet delays every later renewal on its connection, and two can outlast a TTL on a slow link.
// So while the control lane answers late, its envelopes are also sent on spare connections. They go in batches, because a
// connection with fewer packets stalls less often. The receiver drops the duplicates by their sequence, as for datagrams.

import (
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	spareLinkCount = 2
	// After sessionTimeout on one control connection without a datagram session, UDP counts as blocked.
	sessionTimeout = time.Second
)

// spareQueueLimits admit about 2.5 MiB/s, in one write for each pingInterval.
var spareQueueLimits = queueLimits{maxSize: 512 << 10, maxAge: queueLimitsByLane[peerpb.Lane_LANE_CONTROL].maxAge}

// spareLinks are further control links to a peer in another region.
type spareLinks struct {
	links     [spareLinkCount]*link
	isCopying atomic.Bool
	// sessionAwaitedSince is zero unless the control link has a connection and no session. It belongs to runTimers.
	sessionAwaitedSince time.Time
}

func (t *Transport) newSpareLinks(p *peer) *spareLinks {
	spares := &spareLinks{}
	for i := range spares.links {
		spares.links[i] = &link{transport: t, peer: p, lane: peerpb.Lane_LANE_CONTROL, isSpare: true, queue: queue{limits: spareQueueLimits}}
	}
	return spares
}

// copyMessage takes a message of the control lane. It wakes no writer: link.runTimers pings on a link
// whose queue is not empty, and that write takes the queue.
func (s *spareLinks) copyMessage(m message) {
	if !s.isCopying.Load() {
		return
	}
	for _, l := range s.links {
		l.mutex.Lock()
		if l.connection != nil && l.queue.push(m) {
			l.transport.counters.copiedMessages.Add(1)
		}
		l.mutex.Unlock()
	}
}

// runTimers connects the links in advance where UDP is blocked, because a handshake on a slow link outlasts a TTL.
func (s *spareLinks) runTimers(control *link, now time.Time) {
	control.mutex.Lock()
	isInUse := control.connection != nil && now.Sub(control.lastSentAt) < idleTimeout
	isUnresponsive, lateAnswerAt := control.isUnresponsiveLocked(now), control.lastLateAnswerAt
	control.mutex.Unlock()

	p := control.peer
	if !isInUse || p.sessions.outgoing.Load() != nil {
		s.sessionAwaitedSince = time.Time{}
	} else if s.sessionAwaitedSince.IsZero() {
		s.sessionAwaitedSince = now
	}
	isBlocked := !s.sessionAwaitedSince.IsZero() && now.Sub(s.sessionAwaitedSince) >= sessionTimeout
	isCopying := now.Sub(lateAnswerAt) < idleTimeout
	if isBlocked {
		isCopying = isCopying || isUnresponsive
	} else if isCopying {
		// A stall starts probes, which a working session answers. On a saturated machine, more handshakes would keep it so.
		isCopying = !control.transport.scheduling.isSaturated() && !p.copier.hasReceivedSince(lateAnswerAt.Add(-idleTimeout))
	}
	s.isCopying.Store(isCopying)
	for _, l := range s.links {
		if isBlocked || isCopying {
			l.keepConnected()
		}
		l.runTimers(peerActivity{}, now)
	}
}
