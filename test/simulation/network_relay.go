package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/redundancy"
)

// This file models the pings of package transport, and runs the production
// redundancy.Search for each link between regions whose pings are unanswered.
const (
	pingInterval      = 200 * time.Millisecond
	linkTimerInterval = 100 * time.Millisecond
)

// wanLink is what one process knows about its link to a node in another region.
type wanLink struct {
	from, to *node
	// isClosed is set when the process stops.
	isClosed   bool
	nextPingAt time.Duration
	// unansweredSince is the time of the first ping since the last answer, or zero.
	unansweredSince time.Time
	hasTimer        bool
	search          redundancy.Search[*node]
}

// selectRelay returns the node through which n sends a message to destination, or
// nil for the direct link.
func (n *node) selectRelay(destination *node) *node {
	if !n.simulation.hasRelays || n.Region == destination.Region {
		return nil
	}
	if n.wanLinks[destination.index] == nil {
		n.wanLinks[destination.index] = &wanLink{from: n, to: destination}
	}
	l := n.wanLinks[destination.index]
	l.sendPingIfDue()
	return l.search.Relay()
}

func (n *node) closeWANLinks() {
	for _, l := range n.wanLinks {
		if l != nil {
			l.isClosed = true
		}
	}
	clear(n.wanLinks)
}

func (l *wanLink) readClock() time.Time { return time.Unix(0, int64(l.from.clock.read())) }

func (l *wanLink) isUnresponsive() bool {
	return !l.isClosed && !l.unansweredSince.IsZero() && l.readClock().Sub(l.unansweredSince) >= redundancy.InactivityTimeout
}

func (l *wanLink) sendPingIfDue() {
	s := l.from.simulation
	if s.now < l.nextPingAt {
		return
	}
	l.nextPingAt = s.now + pingInterval
	if l.unansweredSince.IsZero() {
		l.unansweredSince = l.readClock()
	}
	l.sendRoundTrip(nil, func() { l.unansweredSince, l.search = time.Time{}, redundancy.Search[*node]{} })
	if !l.hasTimer {
		l.hasTimer = true
		s.pollUntil(linkTimerInterval, l.runTimer)
	}
}

func (l *wanLink) runTimer() (isDone bool) {
	if l.isClosed || l.unansweredSince.IsZero() {
		l.hasTimer = false
		return true
	}
	if l.from.isPaused() {
		return false
	}
	l.sendPingIfDue()
	if !l.isUnresponsive() {
		return false
	}
	for _, candidate := range l.search.SelectProbes(l.from.relayCandidates, l.to.Region, l.readClock()) {
		l.sendRoundTrip(candidate, func() {
			if l.isUnresponsive() && l.search.HandleReply(candidate, l.readClock()) {
				l.from.simulation.tracef("%s sends to %s through %s", l.from, l.to, candidate)
				l.from.simulation.countEvent("relayed links")
			}
		})
	}
	return false
}

// sendRoundTrip sends a ping, or a probe if via is not nil.
func (l *wanLink) sendRoundTrip(via *node, handleReply func()) {
	s := l.from.simulation
	s.sendPacket(l.from, via, l.to, kindOther, peerpb.Lane_LANE_CONTROL, func() {
		l.to.runWhenResumed(func() { s.sendPacket(l.to, via, l.from, kindOther, peerpb.Lane_LANE_CONTROL, handleReply) })
	})
}
