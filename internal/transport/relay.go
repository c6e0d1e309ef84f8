package transport

import (
	"math"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// A silent link searches in rounds. Each round probes the peer through one
// candidate in each third region, on the link's own lane. The reply returns
// through the same candidate, so the first reply identifies the fastest path
// that works in both directions.
const (
	probeInterval = 400 * time.Millisecond
	// After fastRoundCount rounds the peer is probably down, and the search slows.
	fastRoundCount    = 10
	slowProbeInterval = 2 * time.Second
	// The first preferredRoundCount rounds use only each region's best candidate,
	// and avoid witnesses, which are small machines.
	preferredRoundCount    = 3
	maxCandidatesPerRegion = 3
	// relayTimeout is how long a relay is used after its last probe reply.
	relayTimeout = 1500 * time.Millisecond
)

type relayCandidate struct {
	peer      *peer
	isWitness bool
}

// relayState is zero while the direct link works.
type relayState struct {
	// peer is the relay in use, or nil.
	peer        *peer
	lastReplyAt time.Time
	nextProbeAt time.Time
	roundCount  int
}

// listRelayCandidates prefers voters, which already have connections to every
// region, and then replicas.
func listRelayCandidates(cfg *config.Config, peers map[string]*peer, localRegion string) map[string][]relayCandidate {
	getRank := func(node config.Node) int { return slices.Index([]bool{node.Voter, node.Group != "", true}, true) }
	nodes := slices.SortedStableFunc(slices.Values(cfg.Nodes), func(a, b config.Node) int { return getRank(a) - getRank(b) })
	candidates := map[string][]relayCandidate{}
	for _, node := range nodes {
		if p := peers[node.Name]; p != nil && p.region != localRegion && len(candidates[p.region]) < maxCandidatesPerRegion {
			candidates[p.region] = append(candidates[p.region], relayCandidate{peer: p, isWitness: node.Witness})
		}
	}
	return candidates
}

// selectRelaysLocked returns the relays that a silent link must probe now.
func (l *link) selectRelaysLocked(now time.Time) []*peer {
	r := &l.relay
	if r.peer != nil && now.Sub(r.lastReplyAt) >= relayTimeout {
		*r = relayState{}
	}
	if l.peer.region == l.transport.region || now.Before(r.nextProbeAt) {
		return nil
	}
	r.nextProbeAt = now.Add(probeInterval)
	if r.peer != nil {
		return []*peer{r.peer}
	}
	if r.roundCount++; r.roundCount >= fastRoundCount {
		r.nextProbeAt = now.Add(slowProbeInterval)
	}
	return l.transport.topology.Load().selectCandidates(l.peer.region, r.roundCount)
}

// selectCandidates returns the candidates of a search round, counted from 1.
func (t *topology) selectCandidates(destinationRegion string, round int) []*peer {
	var selected, witnesses []*peer
	for region, candidates := range t.relayCandidates {
		switch candidate := candidates[max(round-preferredRoundCount, 0)%len(candidates)]; {
		case region == destinationRegion:
		case candidate.isWitness:
			witnesses = append(witnesses, candidate.peer)
		default:
			selected = append(selected, candidate.peer)
		}
	}
	if len(selected) == 0 || round > preferredRoundCount {
		selected = append(selected, witnesses...)
	}
	return selected
}

func (t *Transport) sendProbe(kind messageKind, relay, destination *peer, lane peerpb.Lane) {
	relay.links[lane].sendDirectly(newMessage(kind, &peerpb.Envelope{From: t.name, To: destination.name}))
}

// handleProbeReply adopts or confirms relay.
func (l *link) handleProbeReply(relay *peer, now time.Time) {
	var backlog []message
	l.mutex.Lock()
	isAdopted := l.relay.peer == nil && l.isSilentLocked(now)
	if isAdopted {
		l.relay = relayState{peer: relay}
		backlog = l.queue.popBatch(nil, math.MaxInt)
	}
	if l.relay.peer == relay {
		l.relay.lastReplyAt = now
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
