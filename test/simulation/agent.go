package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/agent/multiplexer"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const agentTickInterval = 20 * time.Millisecond

// hostAgent is the agent of one region's clients, across its restarts.
type hostAgent struct {
	simulation *simulation
	gateways   []*node
	process    *agentProcess
	// bypassProbability is that of a connection that goes to a gateway instead, and of a
	// session that outlives its process.
	bypassProbability float64
}

// agentProcess drives a production multiplexer.Multiplexer, as package agent does.
type agentProcess struct {
	thread
	simulation  *simulation
	multiplexer *multiplexer.Multiplexer
	upstream    *connection
	sockets     []*localSocket
}

// localSocket is the agent's end of a client's connection.
type localSocket struct {
	process    *agentProcess
	client     *client
	connection *connection
	stream     *multiplexer.Stream
	// unread has the requests that wait for the stream's window.
	unread   []byte
	isClosed bool
}

func (s *simulation) getAgent(gateways []*node) *hostAgent {
	if len(gateways) == 0 {
		return nil
	}
	return s.agentsByGateway[gateways[0]]
}

// startAgent gives an agent to the clients that start in region from now on.
func (s *simulation) startAgent(region string, bypassProbability float64) *hostAgent {
	a := &hostAgent{simulation: s, gateways: s.listGateways(region), bypassProbability: bypassProbability}
	if s.agentsByGateway == nil {
		s.agentsByGateway = map[*node]*hostAgent{}
	}
	s.agentsByGateway[a.gateways[0]] = a
	a.startProcess()
	return a
}

func (a *hostAgent) startProcess() {
	s := a.simulation
	p := &agentProcess{simulation: s, multiplexer: multiplexer.New(clock.Instant(s.now))}
	p.thread, a.process = thread{scheduler: &s.scheduler, stepCost: s.stepCost, flush: p.flushOutput}, p
	s.pollUntil(agentTickInterval, func() bool {
		p.post(func() {
			if p.upstream == nil || p.upstream.gateway.isStopped || p.upstream.gateway.node.isPaused() && s.random.drawBool(0.05) {
				p.connectToGateway(drawItem(s.random, a.gateways...).roles[roleGateway])
			}
		})
		return p.isStopped
	})
}

// restartProcess loses all of the agent's state. Its requests in flight still arrive.
func (a *hostAgent) restartProcess() {
	p := a.process
	p.isStopped = true
	p.connectToGateway(nil)
	for _, socket := range p.sockets {
		socket.sendResponses(nil, true)
	}
	a.startProcess()
}

// connectToGateway only disconnects if gateway is nil.
func (p *agentProcess) connectToGateway(gateway *role) {
	s := p.simulation
	if p.upstream != nil {
		p.upstream.close()
	}
	p.upstream = nil
	p.multiplexer.SetDisconnected(errConnectionLost)
	if gateway == nil {
		return
	}
	opened := &connection{gateway: gateway}
	opened.route = gateway.router.NewConnection(routing.ConnectionOptions{Identity: clientIdentity, Deliver: func(items []byte) {
		items = slices.Clone(items)
		opened.responseArrivalAt = max(opened.responseArrivalAt, s.now+s.drawLANDelay())
		p.postAfter(opened.responseArrivalAt-s.now, func() {
			if p.upstream == opened {
				s.requireNoError(p.multiplexer.Receive(clock.Instant(s.now), items))
			}
		})
	}})
	p.upstream = opened
	p.multiplexer.SetConnected(clock.Instant(s.now))
}

func (p *agentProcess) flushOutput() {
	p.multiplexer.Advance(clock.Instant(p.simulation.now))
	for _, socket := range p.sockets {
		for len(socket.unread) > 0 && socket.stream.NextForwardTime() <= p.multiplexer.Now() {
			socket.unread = socket.stream.Forward(socket.unread)
		}
		socket.sendResponses(socket.stream.TakeOutput(nil))
	}
	if upstream := p.upstream; p.multiplexer.HasOutput() {
		frame := p.multiplexer.TakeOutput(nil)
		upstream.sendToGateway(func() { upstream.gateway.submitFrame(upstream.route, frame) })
	}
}

// acceptClient returns false if c must connect to a gateway instead.
func (a *hostAgent) acceptClient(c *client) bool {
	s, p := a.simulation, a.process
	if p.upstream == nil || s.random.drawBool(a.bypassProbability) {
		s.countEvent("connections that bypass an agent")
		return false
	}
	name := &meridianv1.ProcessName{BootId: c.name, PidfdInode: 1}
	socket := &localSocket{process: p, client: c}
	socket.stream = p.multiplexer.OpenStream(&multiplexer.Process{Name: name}, multiplexer.StreamHooks{
		NotifyOutput: func() {}, NotifyWindow: func() {}, // flushOutput polls instead.
		ReportRejectedBinding: func(cause string) { s.failCheck(checkNoFailure, "a binding of %s was rejected: %s", c.name, cause) },
	})
	socket.connection = &connection{gateway: p.upstream.gateway, local: socket}
	p.sockets, c.connection = append(p.sockets, socket), socket.connection
	c.core.SetProcess(name)
	c.core.SetDirectoryPosition(p.upstream.gateway.router.GetDirectoryPosition())
	c.core.SetConnected(c.clock.read())
	return true
}

func (l *localSocket) sendRequests(frame []byte) {
	l.connection.sendToThread(&l.process.thread, func() { l.unread = append(l.unread, frame...) })
}

// sendResponses discards the last items, as a reset connection may.
func (l *localSocket) sendResponses(items []byte, isLast bool) {
	switch c := l.client; {
	case l.isClosed:
	case isLast:
		l.isClosed = true
		c.runStepAt(c.simulation.now+c.simulation.drawLANDelay(), func() {
			if c.connection == l.connection {
				c.disconnect()
			}
		})
	case len(items) > 0:
		c.deliverResponses(l.connection, items)
	}
}

// exitProcess kills c, and tells the agent. Unlike after replaceClient, only the grants
// of a session that outlives its process stay protected.
func (c *client) exitProcess() {
	s, p := c.simulation, c.agent.process
	s.tracef("%s exits", c.name)
	c.isStopped = true
	c.disconnect()
	for _, history := range s.namespaces {
		for _, g := range history.grants {
			g.isReleased = g.isReleased || g.client == c && !g.outlivesProcess
		}
	}
	p.postAfter(s.drawLANDelay(), func() {
		for _, socket := range p.sockets {
			if socket.client == c && socket.stream.HandleExit() > 0 {
				s.countEvent("exits with bound sessions")
			}
		}
	})
}
