package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/redundancy"
)

// nodeSet has one bit for each node index.
type nodeSet uint64

const allNodes = ^nodeSet(0)

func newNodeSet(nodes ...*node) (set nodeSet) {
	for _, n := range nodes {
		set |= 1 << n.index
	}
	return set
}

func (set nodeSet) with(other nodeSet) nodeSet { return set | other }

func (set nodeSet) without(other nodeSet) nodeSet { return set &^ other }

func (set nodeSet) contains(n *node) bool { return set&(1<<n.index) != 0 }

func (s *simulation) selectRegion(region string) nodeSet {
	return newNodeSet(s.listRegionNodes(region)...)
}

type effect string

const (
	effectDrop effect = "drop"
	// effectHold delivers a message when its rule ends, as TCP does after a short cut.
	effectHold effect = "hold"
	// effectDelay lets later messages overtake a message.
	effectDelay effect = "delay"
	// effectDuplicate also delivers a delayed copy.
	effectDuplicate effect = "duplicate"
)

// rule is a network fault.
type rule struct {
	from, to nodeSet
	kinds    kindSet
	effect   effect
	// passProbability is the share of matching messages that the rule ignores.
	passProbability float64
	maxDelay        time.Duration
	addedAt         time.Duration
	heldMessages    []func()
}

// link is one direction between two nodes. Without a fault, each lane is in order.
type link struct {
	delay                                        time.Duration
	lastArrivalAt, lastDepartureAt, queueEmptyAt [peerpb.Lane_LANE_BULK + 1]time.Duration
	// These apply while the simulation has a capacity. bandwidth replaces that capacity's unless it is 0.
	bandwidth int
	// A lost packet delays its message, and the later ones of its lane, by retransmissionDelay.
	lossRate            float64
	retransmissionDelay time.Duration
}

type network struct {
	links [][]link
	rules []*rule
	// observeMessage, if set, sees each message as it is sent.
	observeMessage func(from, to *node, kind kindSet)
	// shouldDrop, if set, selects messages to drop by their content.
	shouldDrop func(envelope *peerpb.Envelope) bool
}

func (s *simulation) connectNodes() {
	for _, from := range s.nodes {
		links := make([]link, len(s.nodes))
		for i, to := range s.nodes {
			if from.Region != to.Region {
				links[i].delay = s.random.drawDuration(s.wanDelay/3, s.wanDelay)
			}
		}
		from.wanLinks, from.relayCandidates = make([]*wanLink, len(s.nodes)), redundancy.ListCandidates(s.config, s.nodesByName, from.Region)
		s.network.links = append(s.network.links, links)
	}
}

func (s *simulation) addRule(added *rule) *rule {
	s.tracef("network: %s kinds %#x from %v to %v, except %.2f", added.effect, added.kinds,
		s.selectNodes(added.from.contains), s.selectNodes(added.to.contains), added.passProbability)
	added.addedAt = s.now
	s.network.rules = append(s.network.rules, added)
	return added
}

func (s *simulation) addRuleUntil(end time.Duration, added *rule) {
	s.addRule(added)
	s.scheduleAt(end, func() { s.removeRules(added) })
}

func (s *simulation) removeRules(removed ...*rule) {
	for _, ended := range slices.Clone(removed) {
		s.tracef("network: the rule of %.6f ends", ended.addedAt.Seconds())
		s.network.rules = slices.DeleteFunc(s.network.rules, func(r *rule) bool { return r == ended })
		for _, send := range ended.heldMessages {
			send()
		}
	}
}

func (s *simulation) drawLANDelay() time.Duration {
	return s.random.drawDuration(s.lanDelay/4, s.lanDelay)
}

// resolveNode returns the machine that from reaches under name, or nil.
func (s *simulation) resolveNode(from *node, name string) *node {
	n := s.nodesByName[name]
	if n != nil && n.predecessorPeers.contains(from) {
		return n.predecessor
	}
	return n
}

func (s *simulation) sendEnvelope(from *node, envelope *peerpb.Envelope) {
	to, kind := s.resolveNode(from, envelope.To), classifyEnvelope(envelope)
	if to == nil {
		s.failCheck(checkNoFailure, "%s sent a message to the unknown node %q", from, envelope.To)
	}
	s.addToFingerprint(uint64(s.now) ^ uint64(kind)<<40 ^ uint64(from.index)<<8 ^ uint64(to.index))
	if s.hidesGroupUpgrades {
		hideGroupUpgrade(envelope)
	}
	if s.encodesMessages {
		decoded := &peerpb.Envelope{}
		s.requireNoError(decoded.UnmarshalVT(protocol.Marshal(envelope)))
		envelope = decoded
	}
	if s.network.observeMessage != nil {
		s.network.observeMessage(from, to, kind)
	}
	if s.network.shouldDrop != nil && s.network.shouldDrop(envelope) {
		return
	}
	s.sendPacket(from, from.selectRelay(to), to, kind, envelope.Lane, func() { to.receiveEnvelope(envelope) })
}

func hideGroupUpgrade(envelope *peerpb.Envelope) {
	switch body := envelope.Body.(type) {
	case *peerpb.Envelope_AcceptorReport:
		body.AcceptorReport.SupportsFastLease = false
	case *peerpb.Envelope_RecoveryReport:
		body.RecoveryReport.SupportsFastLease = false
	}
}

// sendPacket calls receive when the packet reaches the socket of to. via is the node
// that relays it, or nil.
func (s *simulation) sendPacket(from, via, to *node, kind kindSet, lane peerpb.Lane, receive func()) {
	if via != nil {
		s.sendPacket(from, nil, via, kind, lane, func() {
			via.runWhenResumed(func() { s.sendPacket(via, nil, to, kind, lane, receive) })
		})
		return
	}
	senderConfig := from.config
	s.routePacket(from, to, kind, lane, func() {
		if to.isRunning && to.acceptsHandshake(from, senderConfig) {
			receive()
		} else if r := to.roles[roleVoter]; to.isRunning && r != nil && to.config.FindNode(from.Name) == nil && (from.Voter || from.IsReplica()) {
			r.post(func() { r.voter.ObserveUnlistedNode(from.Name) })
		}
	})
}

// acceptsHandshake applies the transport's checks: equal generations, and nodes that list each other.
func (n *node) acceptsHandshake(sender *node, senderConfig *config.Config) bool {
	return n.config == senderConfig ||
		n.config.Generation == senderConfig.Generation && n.config.FindNode(sender.Name) != nil && senderConfig.FindNode(n.Name) != nil
}

func (s *simulation) routePacket(from, to *node, kind kindSet, lane peerpb.Lane, deliver func()) {
	route := &s.network.links[from.index][to.index]
	arrivalAt := s.now + route.delay + s.drawLANDelay()
	for _, r := range s.network.rules {
		if from == to || !r.from.contains(from) || !r.to.contains(to) || r.kinds&kind == 0 || s.random.drawBool(r.passProbability) {
			continue
		}
		switch r.effect {
		case effectHold:
			r.heldMessages = append(r.heldMessages, func() { s.routePacket(from, to, kind, lane, deliver) })
		case effectDelay, effectDuplicate:
			s.scheduleAt(max(arrivalAt, min(s.now+s.random.drawLogDuration(r.maxDelay/64, r.maxDelay), s.faultsEndAt)), deliver)
		case effectDrop:
		}
		if r.effect != effectDuplicate {
			return
		}
	}
	route.lastArrivalAt[lane] = max(route.lastArrivalAt[lane], arrivalAt)
	s.scheduleAt(route.lastArrivalAt[lane], deliver)
}

func (n *node) receiveEnvelope(envelope *peerpb.Envelope) {
	for _, r := range n.roles {
		if r == nil || r.kind != envelope.ToRole || r.kind == roleReplica && !actor.IsForGroup(envelope, n.Node, r.groupName) {
			continue
		}
		r.post(func() {
			if r.simulation.options.TracesMessages {
				r.simulation.tracef("message %s > %s %v", envelope.From, r, &peerpb.Envelope{Body: envelope.Body})
			}
			r.chargeEnvelope(envelope)
			r.actor.Receive(envelope)
		})
	}
}
