package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// RandomAgents is Random with clients behind host agents, which have faults of their own.
var RandomAgents = Scenario{"random-agents", (*simulation).runRandomAgents}

type agentFault struct {
	name   string
	inject func(*hostAgent)
}

var agentFaults = []agentFault{
	{"agent restart", (*hostAgent).restartProcess},
	{"agent pause", func(a *hostAgent) { a.process.pauseUntil(a.simulation.drawFaultEnd()) }},
	{"agent disconnect", (*hostAgent).dropUpstream},
	{"agent connection stall", (*hostAgent).stallUpstream},
	{"client exit", (*hostAgent).replaceExitedClient},
}

func (a *hostAgent) dropUpstream() {
	p := a.process
	p.post(func() { p.connectToGateway(nil) })
}

// stallUpstream lets requests arrive after those of a later agent, or of a direct connection.
func (a *hostAgent) stallUpstream() {
	if upstream := a.process.upstream; upstream != nil {
		upstream.requestArrivalAt = max(upstream.requestArrivalAt, a.simulation.drawFaultEnd())
	}
}

func (a *hostAgent) replaceExitedClient() {
	if c := a.simulation.drawClient(); c.agent != nil {
		c.exitProcess()
		a.simulation.startWorkload()
	}
}

func (s *simulation) runRandomAgents() {
	s.startRandomRun()
	var agents []*hostAgent
	for index := range s.groupSizes {
		agents = append(agents, s.startAgent(formatRegion(index), 0.2))
	}
	for range 4 {
		s.startWorkload()
	}
	s.pollUntil(s.random.drawLogDuration(100*time.Millisecond, time.Second), func() bool {
		kind := drawItem(s.random, agentFaults...)
		a := drawItem(s.random, agents...)
		s.injectFault(fault{name: kind.name, inject: func(*simulation, *node) { kind.inject(a) }}, a.gateways[0])
		return s.now >= s.faultsEndAt
	})
	s.injectRandomFaults()
	s.checkRecovery()
}

// runExitBehindAgent disconnects a holder and its agent, restarts the agent, and ends the holder's process.
//
// Expected: only the exit of a bound holder frees its lock before its TTL.
func runExitBehindAgent(s *simulation) {
	const reconnectTime = 2*connectionCheckInterval + exchangeTime
	s.configureScript(3, 1)
	s.startScript()
	agent := s.startAgent("a", 0)
	s.runFor(exchangeTime)
	held := s.holdLock("a", scriptDuration)

	var next *grant
	successor := s.addClient(s.listGateways("a"), scriptDuration)
	successor.sessions[0].OutlivesProcess = true
	successor.runStep(func() {
		successor.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock, Wait: true}, func(g *grant) { next = g })
	})
	for _, inject := range []func(){func() { held.client.runStep(held.client.disconnect) }, agent.dropUpstream, agent.restartProcess} {
		inject()
		s.runFor(reconnectTime)
	}
	s.requireHeld(held)

	if s.random.drawBool(0.5) {
		agent.dropUpstream()
	}
	held.client.exitProcess()
	if s.runFor(reconnectTime); next == nil {
		s.failCheck(checkLiveness, "%s has no successor %s after the exit", held, reconnectTime)
	}
	successor.exitProcess()
	s.holdLock("a", scriptDuration)
	s.finishScript()
}
