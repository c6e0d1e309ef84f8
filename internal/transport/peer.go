package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/redundancy"
)

const laneCount = peerpb.Lane_LANE_BULK + 1

// topology is what the transport derives from one configuration. It is immutable.
type topology struct {
	// peers holds every node but the local one.
	peers           map[string]*peer
	relayCandidates redundancy.Candidates[*peer]
}

// peer is another node at one address.
type peer struct {
	name, region, address string
	// ctx ends, and closes the connections in both directions, when the node
	// leaves the configuration or the transport closes.
	ctx    context.Context
	cancel context.CancelFunc
	// isUsed is set by the first message. Until then the links need no maintenance.
	isUsed atomic.Bool
	links  [laneCount]*link
	// listeningProcessID is the string that identifies the process last reached at address.
	listeningProcessID atomic.Value
	// isObsolete is the verdict of checkRelease. It also stops the messages that other nodes relay for the peer.
	isObsolete atomic.Bool
	// copier and spares are nil for a peer in the local region, which has no sessions either.
	copier   *copier
	spares   *spareLinks
	sessions sessionSet
}

func (t *Transport) newPeer(node *config.Node) *peer {
	p := &peer{name: node.Name, region: node.Region, address: node.PeerAddress}
	p.ctx, p.cancel = context.WithCancel(t.ctx)
	for lane := range laneCount {
		p.links[lane] = &link{transport: t, peer: p, lane: lane, queue: queue{limits: queueLimitsByLane[lane]}}
	}
	if p.region != t.region {
		p.copier, p.spares = t.newCopier(p), t.newSpareLinks(p)
	}
	return p
}

func (t *Transport) findPeer(name string) *peer { return t.topology.Load().peers[name] }

// SetConfig applies changes to the other nodes. It disconnects a node that was
// removed or has another address or region. The local node's settings, the
// cluster name and the generation stay as they were at Start.
func (t *Transport) SetConfig(cfg *config.Config) {
	t.topologyMutex.Lock()
	defer t.topologyMutex.Unlock()
	previous, peers := t.topology.Load().peers, make(map[string]*peer, len(cfg.Nodes))
	for i := range cfg.Nodes {
		switch node, existing := &cfg.Nodes[i], previous[cfg.Nodes[i].Name]; {
		case node.Name == t.name:
		case existing != nil && existing.address == node.PeerAddress && existing.region == node.Region:
			peers[node.Name] = existing
		default:
			peers[node.Name] = t.newPeer(node)
		}
	}
	candidates := redundancy.ListCandidates(cfg, peers, t.region)
	for _, p := range peers {
		if p.copier != nil {
			p.copier.setRelays(candidates.ListByRegion(p.region))
		}
	}
	t.topology.Store(&topology{peers: peers, relayCandidates: candidates})
	for name, existing := range previous {
		if peers[name] != existing {
			existing.cancel()
		}
	}
}

// peerActivity summarizes all the links to one peer.
type peerActivity struct {
	// wasSentTo and hasRecentSend count only the local node's own envelopes.
	wasSentTo, hasRecentSend bool
	hasUnresponsiveLink      bool
}

func (p *peer) maintainLinks(now time.Time) {
	if p.copier != nil {
		p.copier.runTimers()
	}
	if !p.isUsed.Load() {
		return
	}
	var activity peerActivity
	for _, link := range p.links {
		link.addActivity(&activity, now)
	}
	for _, link := range p.links {
		for _, relay := range link.runTimers(activity, now) {
			link.transport.sendProbe(kindProbe, relay, p, link.lane)
		}
	}
	if p.spares != nil {
		p.spares.runTimers(p.links[peerpb.Lane_LANE_CONTROL], now)
	}
}
