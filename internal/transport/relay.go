package transport

import (
	"math"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/redundancy"
)

// relayState is zero while the direct link works.
type relayState = redundancy.Search[*peer]

// selectRelaysLocked returns the relays that an unresponsive link must probe now, on its own lane.
func (l *link) selectRelaysLocked(now time.Time) []*peer {
	if l.peer.region == l.transport.region {
		return nil
	}
	return l.relay.SelectProbes(l.transport.topology.Load().relayCandidates, l.peer.region, now)
}

// FindRelay returns the node that relays any of the traffic to the peer called name, or "".
func (t *Transport) FindRelay(name string) (relayName string) {
	destination := t.findPeer(name)
	if destination == nil {
		return ""
	}
	for _, link := range destination.links {
		link.mutex.Lock()
		if relay := link.relay.Relay(); relay != nil {
			relayName = relay.name
		}
		link.mutex.Unlock()
	}
	return relayName
}

func (t *Transport) sendProbe(kind messageKind, relay, destination *peer, lane peerpb.Lane) {
	relay.links[lane].sendDirectly(newMessage(kind, &peerpb.Envelope{From: t.name, To: destination.name}))
}

// handleProbeReply adopts or confirms relay.
func (l *link) handleProbeReply(relay *peer, now time.Time) {
	var backlog []message
	l.mutex.Lock()
	isAdopted := l.isUnresponsiveLocked(now) && l.relay.HandleReply(relay, now)
	if isAdopted {
		backlog = l.queue.popBatch(nil, math.MaxInt)
	}
	l.mutex.Unlock()

	for _, m := range backlog {
		if m.envelope.From == l.transport.name && m.envelope.To == l.peer.name {
			l.sendThroughRelay(relay, m)
		} else {
			l.sendDirectly(m)
		}
	}
	if isAdopted {
		l.transport.logger.Info("sending through a relay", "peer", l.peer.name, "lane", l.lane.String(), "relay", relay.name)
	}
}

func (l *link) sendThroughRelay(relay *peer, m message) {
	l.transport.counters.relayed.Add(1)
	relay.links[l.lane].sendDirectly(m)
}

// spansThreeRegions reports whether a and b are known nodes that may share a
// relayed path with the local node.
func (t *Transport) spansThreeRegions(a, b *peer) bool {
	return a != nil && b != nil && a.region != b.region && a.region != t.region && b.region != t.region
}
