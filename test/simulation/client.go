package simulation

import (
	"errors"
	"hash/crc32"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	connectionCheckInterval = 150 * time.Millisecond
	// clientIdentity is that of every client but the flooder.
	clientIdentity = 1
)

var errConnectionLost = errors.New("simulated connection loss")

// client drives a production clientcore.Core, as package client does.
type client struct {
	thread
	simulation *simulation
	name       string
	clock      *driftingClock
	core       *clientcore.Core
	// timerDeadline is the earliest deadline that a timer is scheduled for.
	timerDeadline clock.Instant
	gateways      []*node
	connection    *connection
	// agent is nil unless the client's host has one.
	agent *hostAgent

	sessions []session
	// grants has those whose end the core has not reported.
	grants  []*grant
	watches []*watch
	// unfinishedCallCount excludes watches.
	unfinishedCallCount int
	// lastError is that of the last call that failed.
	lastError error
	// prefixWatch is nil unless the scenario has prefix watches.
	prefixWatch *prefixWatch
}

// connection is an ordered, reliable stream between a client and a gateway.
type connection struct {
	gateway                             *role
	route                               *routing.Connection
	requestArrivalAt, responseArrivalAt time.Duration
	// local replaces route if the connection goes through a host agent.
	local *localSocket
}

func (s *simulation) newClient(name string, gateways []*node) *client {
	c := &client{simulation: s, name: name, clock: s.newClock(false, false), gateways: gateways, timerDeadline: clock.Never}
	c.thread = thread{scheduler: &s.scheduler, stepCost: s.stepCost, flush: c.flushCore}
	c.core = clientcore.New(c.clock.read(), s.random.deriveRandom())
	c.agent = s.getAgent(gateways)
	c.runStep(c.reconnect)
	s.pollUntil(connectionCheckInterval, func() bool {
		if current := c.connection; current == nil || current.gateway.isStopped || current.gateway.node.isPaused() && s.random.drawBool(0.3) {
			c.runStep(c.reconnect)
		}
		if s.random.drawBool(0.05) {
			c.runStep(c.jumpWallClock)
		}
		c.checkLossNotices()
		return c.isStopped
	})
	return c
}

// runStep calls action on the client's thread, with the core's time up to date.
func (c *client) runStep(action func()) {
	c.post(func() {
		c.core.Advance(c.clock.read())
		action()
	})
}

func (c *client) runStepAt(dueAt time.Duration, action func()) {
	c.simulation.scheduleAt(dueAt, func() { c.runStep(action) })
}

// trackCall returns the handler of a call that must finish once faults stop.
func (c *client) trackCall(done func(error)) clientcore.Handler {
	c.unfinishedCallCount++
	return clientcore.HandlerFunc(func(err error) {
		c.unfinishedCallCount--
		if err != nil {
			c.lastError = err
		}
		done(err)
	})
}

func (c *client) flushCore() {
	for c.core.HasCompletions() {
		for _, completion := range c.core.TakeCompletions(nil) {
			completion.Run()
		}
	}
	c.recordDeadlines()
	if address, isRedirected := c.core.TakeRedirect(); isRedirected {
		c.followRedirect(address)
	}
	if c.core.HasOutput() {
		c.sendRequests(c.core.TakeOutput(nil))
	}
	deadline := c.core.NextDeadline()
	if deadline >= c.timerDeadline {
		return
	}
	c.timerDeadline = deadline
	c.simulation.scheduleAfter(time.Duration(float64(deadline.Sub(c.clock.read()))/c.clock.rate)+time.Microsecond, func() {
		if c.timerDeadline == deadline {
			c.runStep(func() { c.timerDeadline = clock.Never })
		}
	})
}

func (c *client) sendRequests(frame []byte) {
	s, current := c.simulation, c.connection
	if s.options.TracesMessages {
		s.traceFrame(c.name, current.gateway.String(), &meridianv1.RequestFrame{}, frame)
	}
	if current.local != nil {
		current.local.sendRequests(frame)
		return
	}
	current.sendToGateway(func() { current.gateway.submitFrame(current.route, frame) })
}

func (c *connection) sendToGateway(input func()) { c.sendToThread(&c.gateway.thread, input) }

func (c *connection) sendToThread(receiver *thread, input func()) {
	s := c.gateway.simulation
	c.requestArrivalAt = max(c.requestArrivalAt, s.now+s.drawLANDelay())
	receiver.postAfter(c.requestArrivalAt-s.now, input)
}

func (c *client) deliverResponses(source *connection, frame []byte) {
	s := c.simulation
	source.gateway.chargeCopy(len(frame))
	source.responseArrivalAt = max(source.responseArrivalAt, s.now+source.gateway.stepWork+s.drawLANDelay())
	c.postAfter(source.responseArrivalAt-s.now, func() {
		if c.connection != source {
			return
		}
		if s.options.TracesMessages {
			s.traceFrame(source.gateway.String(), c.name, &meridianv1.ResponseFrame{}, frame)
		}
		s.addToFingerprint(uint64(crc32.ChecksumIEEE(frame)))
		s.requireNoError(c.core.Receive(c.clock.read(), frame))
	})
}

func (c *connection) close() {
	if c.local != nil {
		c.sendToThread(&c.local.process.thread, c.local.stream.Close)
	} else {
		c.sendToGateway(func() { c.gateway.router.Disconnect(c.route) })
	}
}

// disconnect closes the connection. Requests in flight still arrive.
func (c *client) disconnect() {
	if closed := c.connection; closed != nil {
		closed.close()
		c.connection = nil
		c.core.SetDisconnected(errConnectionLost)
	}
}

func (c *client) reconnect() {
	c.disconnect()
	c.core.SetProcess(nil)
	if c.agent != nil && c.agent.acceptClient(c) {
		return
	}
	if gateway := drawItem(c.simulation.random, c.gateways...).roles[roleGateway]; gateway != nil {
		c.connectToGateway(gateway)
	}
}

func (c *client) connectToGateway(gateway *role) {
	opened := &connection{gateway: gateway}
	opened.route = gateway.router.NewConnection(routing.ConnectionOptions{
		Identity: clientIdentity,
		Deliver:  func(items []byte) { c.deliverResponses(opened, slices.Clone(items)) },
	})
	c.connection = opened
	c.describeHost()
	c.core.SetDirectoryPosition(gateway.router.GetDirectoryPosition())
	c.core.SetConnected(c.clock.read())
}
