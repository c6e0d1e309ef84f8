package simulation

import (
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

const (
	probeInterval = 400 * time.Millisecond
	// probeTTL is the clients' default.
	probeTTL = 10 * time.Second
)

// probe is a client that holds one lock of a namespace for as long as it can, and
// acquires and releases another in each probeInterval.
type probe struct {
	*client
	site        *siteModel
	namespace   string
	allGateways nodeSet
	callCount   int
	lastGrantAt time.Duration
	held        *grant
	heldSince   time.Duration

	// The oracle sets the other fields.
	hasGateway, mustBeServed, mustKeepLock condition
	countedAt                              time.Duration
}

func (s *simulation) startProbe(site *siteModel, namespace string) *probe {
	gateways := s.listGateways(site.name)
	p := &probe{client: s.addClient(gateways, probeTTL), site: site, namespace: namespace, allGateways: newNodeSet(gateways...)}
	s.scheduleAfter(s.random.drawDuration(0, probeInterval), func() {
		s.pollUntil(probeInterval, func() bool {
			p.runStep(p.sendProbe)
			return s.now >= s.faultsEndAt
		})
	})
	return p
}

func (p *probe) sendProbe() {
	s := p.simulation
	if s.now >= s.faultsEndAt {
		return
	}
	if p.held != nil && p.held.Deadline() == 0 {
		// A lock from before the obligation may have had too little validity left.
		if start := p.mustKeepLock.getStart(); start <= p.heldSince || s.now-start > probeTTL {
			s.failCheck(checkAvailability, "%s was lost, although its owner has had to renew it since %s", p.held, start)
		}
		p.held = nil
	}
	p.callCount++
	p.acquire(&clientcore.Acquisition{Namespace: p.namespace, Name: fmt.Sprint(p.name, "/", p.callCount)}, func(g *grant) {
		if p.lastGrantAt = s.now; p.held == nil {
			p.held, p.heldSince = g, s.now
		} else {
			g.release("")
		}
	})
}

// selectGateways stands for the failover of package client, which leaves a gateway
// that is frozen or off the network.
func (p *probe) selectGateways(upNodes nodeSet) (hasGateway bool) {
	usable := p.allGateways & upNodes
	if usable != 0 && (p.connection == nil || !usable.contains(p.connection.gateway.node)) {
		p.gateways = p.simulation.selectNodes(usable.contains)
		p.runStep(p.reconnect)
	}
	return usable != 0
}
