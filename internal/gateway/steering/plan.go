package steering

import (
	"cmp"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/peerdelay"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// A gateway's share of the load is inversely proportional to its round trip plus baseDelay,
	// which hides the differences between machines that are all fast.
	baseDelay = 2 * time.Millisecond
	// leaderLoadShare is the work of leading all groups, as a fraction of the gateways' work.
	leaderLoadShare = 0.1
	// A host moves for balance only if its gateway has balanceHysteresis times the utilization
	// that the new one will have.
	balanceHysteresis = 1.15
	// A gateway that stays above excessTolerance times its fair load passes on balanceGain of the excess.
	excessTolerance = 1.08
	balanceGain     = 0.7
	// Below minBalancedLoad, in runs per second, a gateway is too idle for a move to gain anything.
	minBalancedLoad = 500
	// A gateway with overloadedRoundTrip is given no load for balance, so general overload moves nobody.
	overloadedRoundTrip = 25 * time.Millisecond

	// A host stays for minBalanceAge before it moves for balance, and for minJoinAge before it
	// joins its other connections. The latter outlasts the reports from before its last move.
	minBalanceAge = 8 * time.Second
	minJoinAge    = 3 * time.Second
	// A host is spread over the gateways if it has more than maxHostLoadShare of a gateway's
	// mean load, or more than maxHostConnections at one gateway.
	maxHostLoadShare   = 0.5
	maxHostConnections = 256
	maxReportedHosts   = 1024

	// With fewer than minSheddingTargets other gateways, those are filled by the clients of a failed leader.
	minSheddingTargets = 3
)

// gateway is what a plan assumes about a gateway. Planned moves change its load.
type gateway struct {
	name string
	// load includes the work of the node's leaders.
	load         float64
	roundTrip    time.Duration
	fairLoad     float64
	isOverloaded bool
	leaderShare  float32
}

func (g *gateway) getCapacity() float64 { return 1 / (g.roundTrip + baseDelay).Seconds() }

func (g *gateway) getUtilization(addedLoad float64) float64 {
	return (g.load + addedLoad) / g.getCapacity()
}

// plan is the state of one call of planMoves.
type plan struct {
	*Balancer
	self *gateway
	// targets are the peers that take clients.
	targets     []*gateway
	maxHostLoad float64
}

func (b *Balancer) planMoves() {
	p := b.newPlan()
	b.hosts = &peerpb.HostList{}
	if b.IsDegraded() {
		p.evacuateClients()
		return
	}
	whole, parts := splitLargeHosts(b.clients.groupByHost(b.now, func(c *Client) bool { return c.isDirect }), p.maxHostLoad)
	if !b.HasPendingRedirects() {
		whole = p.joinHosts(whole)
		p.shedExcessLoad(slices.Concat(whole, parts))
	}
	for _, h := range whole {
		if first := h.clients[0]; !first.IsLeaving(b.now) && len(b.hosts.HostHashes) < maxReportedHosts {
			b.hosts.HostHashes, b.hosts.ConnectionCounts = append(b.hosts.HostHashes, first.hostHash), append(b.hosts.ConnectionCounts, uint32(len(h.clients)))
		}
	}
}

func (b *Balancer) newPlan() *plan {
	names, reports, totalLoad := []string{b.environment.Node().Name}, []*peerpb.GatewayReport{b.buildReport()}, b.clients.load
	for name, report := range b.meter.ListReports(b.now) {
		if !report.IsDegraded && report.SmoothedRoundTripUs > 0 && b.compareReachability(report) >= 0 && b.peers[name].clientAddress != "" {
			names, reports, totalLoad = append(names, name), append(reports, report), totalLoad+float64(report.Load)
		}
	}
	var gateways []*gateway
	var totalWork, totalCapacity float64
	for index, report := range reports {
		g := &gateway{
			name: names[index], leaderShare: report.LeaderShare, roundTrip: peerdelay.FromMicroseconds(report.SmoothedRoundTripUs),
			isOverloaded: peerdelay.FromMicroseconds(max(report.SmoothedRoundTripUs, report.Probe.GetRoundTripUs())) >= overloadedRoundTrip,
			load:         float64(report.Load) + float64(report.LeaderShare)*leaderLoadShare*totalLoad,
		}
		gateways, totalWork, totalCapacity = append(gateways, g), totalWork+g.load, totalCapacity+g.getCapacity()
	}
	for _, g := range gateways {
		g.fairLoad = totalWork * g.getCapacity() / totalCapacity
	}
	return &plan{b, gateways[0], gateways[1:], max(maxHostLoadShare*totalLoad/float64(len(gateways)), minBalancedLoad)}
}

func (p *plan) moveHost(h *host, target *gateway) {
	p.self.load, p.clients.load, target.load = p.self.load-h.load, max(p.clients.load-h.load, 0), target.load+max(h.load, 1)
	p.moves.addMove(h.clients, p.peers[target.name].clientAddress)
}

// evacuateClients moves every client, the busiest first. A client that cannot be given an
// address, or that has stayed after a redirect, searches among its own endpoints. A search could
// end at another gateway that lags, so lag causes none.
func (p *plan) evacuateClients() {
	if p.health.isStopping && len(p.targets) == 0 {
		return // The end of the connection starts the same search.
	}
	unresponsivePeers := slices.DeleteFunc(p.meter.ListUnresponsivePeers(p.now), func(name string) bool { return p.peers[name].clientAddress == "" })
	needsSearch := func(c *Client) bool {
		return len(p.targets)+len(unresponsivePeers) == 0 || !c.isDirect || p.IsAvoided() && c.redirectCount%2 == 1
	}
	hosts := slices.Concat(splitLargeHosts(p.clients.groupByHost(p.now, func(c *Client) bool { return !needsSearch(c) }), p.maxHostLoad))
	slices.SortStableFunc(hosts, func(a, b *host) int { return cmp.Compare(b.load, a.load) })
	for _, h := range hosts {
		if first := h.clients[0]; len(p.targets) == 0 { // The inactivity may be this gateway's own fault.
			guess := unresponsivePeers[(first.hostHash+uint64(first.redirectCount/2))%uint64(len(unresponsivePeers))]
			p.moves.addMove(h.clients, p.peers[guess].clientAddress)
			continue
		}
		p.moveHost(h, slices.MinFunc(p.targets, func(a, b *gateway) int { return cmp.Compare(a.getUtilization(h.load), b.getUtilization(h.load)) }))
	}
	if !p.IsAvoided() {
		return
	}
	for _, h := range slices.Concat(splitLargeHosts(p.clients.groupByHost(p.now, needsSearch), p.maxHostLoad)) {
		p.moves.addMove(h.clients, "")
	}
}

// joinHosts moves each host to the gateway that has most of its connections, and returns the others.
// All parts of a host move at once, so the limits of splitLargeHosts apply to their sum.
func (p *plan) joinHosts(hosts []*host) (remaining []*host) {
	type part struct {
		gateway         *gateway
		connectionCount int
	}
	isLarger := func(a, b part) bool {
		return a.connectionCount > b.connectionCount || a.connectionCount == b.connectionCount && a.gateway.name > b.gateway.name
	}
	largestParts, otherCounts := map[uint64]part{}, map[uint64]int{}
	for _, h := range hosts {
		largestParts[h.clients[0].hostHash] = part{p.self, len(h.clients)}
	}
	for _, target := range p.targets {
		list := p.peers[target.name].hosts
		for index, hash := range list.GetHostHashes() {
			if largest, isHere := largestParts[hash]; isHere {
				other := part{target, int(list.ConnectionCounts[index])}
				if otherCounts[hash] += other.connectionCount; isLarger(other, largest) {
					largestParts[hash] = other
				}
			}
		}
	}
	return slices.DeleteFunc(hosts, func(h *host) bool {
		largest, totalCount := largestParts[h.clients[0].hostHash], otherCounts[h.clients[0].hostHash]+len(h.clients)
		shouldMove := largest.gateway != p.self && !largest.gateway.isOverloaded && h.isMovable(p.now, minJoinAge) &&
			totalCount <= maxHostConnections && h.load/float64(len(h.clients))*float64(totalCount) <= p.maxHostLoad
		if shouldMove {
			p.moveHost(h, largest.gateway)
		}
		return shouldMove
	})
}

// shedExcessLoad moves random hosts until the gateway is closer to its fair load. Its own
// load is current, so outdated reports cannot make it pass on too much.
func (p *plan) shedExcessLoad(hosts []*host) {
	goal := max(p.self.load-balanceGain*max(p.self.load-p.self.fairLoad, 0), minBalancedLoad)
	if p.excessWindowCount++; p.self.load <= max(p.self.fairLoad*excessTolerance, minBalancedLoad) {
		p.excessWindowCount = 0
	}
	if p.excessWindowCount < peerdelay.SustainedWindowCount {
		return
	}
	p.excessWindowCount = 0 // The next decision sees reports that include these moves.
	p.moveRandomHosts(hosts, goal, minBalanceAge)
}

// shedForLeadership moves all of the excess at once, because the node's new work is known without a measurement.
// It begins with the backlog of the election, so the leader needs its processors most in the first second.
func (p *plan) shedForLeadership() {
	// Such a report is from before the election, so its sender has probably failed.
	p.targets = slices.DeleteFunc(p.targets, func(target *gateway) bool { return target.leaderShare+p.self.leaderShare > 1 })
	if len(p.targets) >= minSheddingTargets {
		hosts := slices.Concat(splitLargeHosts(p.clients.groupByHost(p.now, func(c *Client) bool { return c.isDirect }), p.maxHostLoad))
		p.moveRandomHosts(hosts, max(p.self.fairLoad, minBalancedLoad), 0)
	}
}

// moveRandomHosts moves hosts that have been here for minAge, while the gateway's load exceeds goal.
func (p *plan) moveRandomHosts(hosts []*host, goal float64, minAge time.Duration) {
	for _, index := range p.environment.Random().Perm(len(hosts)) {
		h := hosts[index]
		if p.self.load > goal && h.load > 0 && h.load/2 < p.self.load-p.self.fairLoad && h.isMovable(p.now, minAge) {
			if target := p.drawTarget(h); target != nil {
				p.moveHost(h, target)
			}
		}
	}
}

// drawTarget returns nil if no move of h would gain enough. It draws in proportion to the
// missing load, because all gateways would otherwise choose the same one.
func (p *plan) drawTarget(h *host) (chosen *gateway) {
	var totalDeficit float64
	for _, target := range p.targets {
		deficit := target.fairLoad - target.load
		if deficit > 0 && !target.isOverloaded && balanceHysteresis*target.getUtilization(h.load) < p.self.getUtilization(0) {
			if totalDeficit += deficit; p.environment.Random().Float64()*totalDeficit < deficit {
				chosen = target
			}
		}
	}
	return chosen
}
