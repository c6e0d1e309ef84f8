// Package steering decides which of a gateway's clients should use another gateway of its region.
//
// The gateways exchange their load and their round trips. Each then decides only for its own
// clients, so there is no coordinator. Once per window it applies the first rule that fits:
//
//  1. A gateway that is slow, cut off or stopping sends all of its clients away (health.go).
//  2. A machine whose connections are divided moves to the gateway that has most of them, and
//     a gateway with more than its share of the load passes on whole machines (plan.go).
//
// A redirect is only advice. The client keeps its connection until the new one works, and no
// guarantee depends on where it is connected. docs/design/steering.md describes the rules.
package steering

import (
	"sync/atomic"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/peerdelay"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Routes is what the gateway's router knows about the groups.
type Routes struct {
	// Local covers the groups of this region, and Remote those of the others.
	Local, Remote Reachability
	// LeaderShare is the fraction of the region's groups that this node leads.
	LeaderShare float32
}

// Reachability describes a set of groups. Each is unresponsive if its leader has not answered recently.
type Reachability struct {
	// LeaderCount counts the groups whose leader has answered.
	LeaderCount uint32
	// HasUnresponsiveGroup is also set while the gateway has no directory.
	HasUnresponsiveGroup bool
}

// Balancer is one gateway's part in steering. Except for IsAvoided, its methods must run on
// the actor's thread.
type Balancer struct {
	environment actor.Environment
	now         clock.Instant
	routes      Routes
	meter       peerdelay.Meter[*peerpb.GatewayReport]
	// peers is derived from peerConfig.
	peers      map[string]*peer
	peerConfig *config.Config
	health     health
	// degradation is the cause for which the current moves were planned.
	degradation string
	isAvoided   atomic.Bool

	clients clientSet
	// hosts is the list that this gateway reports.
	hosts *peerpb.HostList
	// excessWindowCount counts the consecutive windows with too much load.
	excessWindowCount int
	moves             moveQueue
}

// peer is another gateway of the region.
type peer struct {
	// clientAddress is empty if this gateway's clients cannot reach the peer.
	clientAddress string
	// hosts is the peer's latest list, and sentHosts the latest that it was sent.
	hosts, sentHosts *peerpb.HostList
}

// NewBalancer returns a balancer that has no clients.
func NewBalancer(environment actor.Environment) *Balancer {
	return &Balancer{environment: environment, now: environment.Now()}
}

// AddRun counts consecutive requests of one frame, which cost a gateway little more than one.
// The balancer retains client until Client.Close.
func (b *Balancer) AddRun(client *Client) {
	if !client.isAdded {
		b.clients.addClient(client, b.now)
	}
	client.runCount++
}

// IsDegraded reports that the gateway sends its clients away.
func (b *Balancer) IsDegraded() bool { return b.degradation != "" }

// IsAvoided reports that a dialing client should try the other gateways first. That is false for one that
// only lags: a client that has lost its gateway gets its answers sooner here, and is redirected afterwards.
// Any goroutine may call it.
func (b *Balancer) IsAvoided() bool { return b.isAvoided.Load() }

// StartDrain sends all clients away, because the gateway is stopping.
func (b *Balancer) StartDrain() {
	b.health.isStopping = true
	b.updateDegradation()
}

// HasPendingRedirects reports whether some clients have yet to be told of their move.
func (b *Balancer) HasPendingRedirects() bool { return len(b.moves.pending) > 0 }

// ReceiveReport handles a message from the gateway called from.
func (b *Balancer) ReceiveReport(from string, report *peerpb.GatewayReport) {
	if reply := b.meter.ReceiveReport(from, report, b.environment.Now()); reply != nil {
		b.sendReport(from, &peerpb.GatewayReport{Probe: reply})
		if hosts := report.Hosts; hosts != nil && len(hosts.HostHashes) == len(hosts.ConnectionCounts) {
			b.peers[from].hosts = hosts
		}
	}
}

// Tick sends the probes and redirects that are due, and plans moves at the end of a window.
func (b *Balancer) Tick(now clock.Instant, routes Routes) {
	isNewLeader := routes.LeaderShare > b.routes.LeaderShare
	b.now, b.routes = now, routes
	b.updatePeers()
	isWindowFinished := b.meter.FinishWindow(now)
	if isWindowFinished {
		b.clients.updateLoads(now)
		b.checkSlowness()
	}
	b.checkReachability()
	if !b.updateDegradation() && isWindowFinished {
		b.planMoves()
	} else if b.moves.isCutOff && now < b.moves.repeatingUntil {
		b.newPlan().evacuateClients()
	}
	if isNewLeader && !b.IsDegraded() {
		b.newPlan().shedForLeadership()
	}
	b.meter.SendProbes(now, peerdelay.ProbeInterval, b.sendProbe)
	b.moves.sendRedirects(now, b.meter.PeerCount())
}

// updateDegradation reports whether the cause of degradation has changed. If so, it replaces the planned moves.
func (b *Balancer) updateDegradation() bool {
	cause := b.health.describeDegradation()
	if cause == b.degradation {
		return false
	}
	b.degradation = cause
	b.isAvoided.Store(cause != "" && cause != causeLag)
	if logger := b.environment.Logger(); cause == "" {
		logger.Info("the gateway takes clients again")
	} else if !b.health.isStopping {
		logger.Warn("sending clients to other gateways", "cause", cause, "round_trip", b.meter.RoundTrip())
	}
	b.moves.cancelMoves()
	if cause != "" {
		b.clients.resetBackoffs()
	}
	if b.moves.isCutOff = cause == causeCutOff; b.moves.isCutOff && b.routes.Local.HasUnresponsiveGroup {
		b.moves.redirectAtOnce(b.clients.all, b.now)
	}
	b.planMoves()
	return true
}

func (b *Balancer) updatePeers() {
	current, self := b.environment.Config(), b.environment.Node()
	if current == b.peerConfig {
		return
	}
	names := current.SelectNodes(func(node *config.Node) bool {
		return node.IsGateway() && node.Region == self.Region && node.Name != self.Name
	})
	b.meter.SetPeers(names, b.now, b.environment.Random())
	b.peerConfig, b.peers = current, map[string]*peer{}
	for _, name := range names {
		b.peers[name] = &peer{clientAddress: getClientAddress(self, current.FindNode(name))}
	}
}

// getClientAddress returns "" for a loopback address of another machine, at which
// a client would find nothing, or a server that is not the peer.
func getClientAddress(self, peer *config.Node) string {
	if address := peer.GetRedirectAddress(); !config.IsLoopbackAddress(address) || config.IsLoopbackAddress(self.PeerAddress) {
		return address
	}
	return ""
}

func (b *Balancer) buildReport() *peerpb.GatewayReport {
	return &peerpb.GatewayReport{
		Load: uint32(b.clients.load), LeaderShare: b.routes.LeaderShare,
		LocalLeaderCount: b.routes.Local.LeaderCount, RemoteLeaderCount: b.routes.Remote.LeaderCount,
		SmoothedRoundTripUs: peerdelay.ToMicroseconds(b.health.smoothedRoundTrip), IsDegraded: b.IsDegraded(), IsLagging: b.health.isLagging,
		TailRoundTripUs: peerdelay.ToMicroseconds(b.meter.TailRoundTrip()),
	}
}

func (b *Balancer) sendProbe(name string, probe *peerpb.DelayProbe) {
	report, recipient := b.buildReport(), b.peers[name]
	if report.Probe = probe; recipient.sentHosts != b.hosts {
		report.Hosts, recipient.sentHosts = b.hosts, b.hosts
	}
	b.sendReport(name, report)
}

func (b *Balancer) sendReport(name string, report *peerpb.GatewayReport) {
	b.environment.Send(&peerpb.Envelope{To: name, ToRole: meridianv1.Role_ROLE_GATEWAY, Body: &peerpb.Envelope_GatewayReport{GatewayReport: report}})
}

// countReports counts the peers that are not unresponsive, and whose report matches.
func (b *Balancer) countReports(matches func(name string, report *peerpb.GatewayReport) bool) (count int) {
	for name, report := range b.meter.ListReports(b.now) {
		if matches(name, report) {
			count++
		}
	}
	return count
}

// GetStatus describes the gateway to an operator.
func (b *Balancer) GetStatus() *meridianv1.SteeringStatus {
	return &meridianv1.SteeringStatus{
		Degradation: b.health.describeDegradation(), RoundTripUs: peerdelay.ToMicroseconds(b.meter.RoundTrip()), Load: uint32(b.clients.load),
	}
}

// RedirectCount returns the number of redirects that have been sent.
func (b *Balancer) RedirectCount() uint64 { return b.moves.redirectCount }
