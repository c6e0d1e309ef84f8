package simulation

import "time"

// RandomEarlyReplies deposes leaders that have uncommitted entries in their states, and disturbs their rollbacks.
var RandomEarlyReplies = Scenario{"random-early-replies", (*simulation).runRandomEarlyReplies}

func init() { Randomized = append(Randomized, RandomEarlyReplies) }

func (s *simulation) runRandomEarlyReplies() {
	s.groupSizes[0] = drawItem(s.random, 3, 3, 5)
	s.tuning.RetainedLogSize = drawItem(s.random, s.tuning.RetainedLogSize, 1<<20) // A leader's snapshot would replace the rollback.
	s.hasLockModes, s.hasPrefixWatches = s.random.drawBool(0.5), s.random.drawBool(0.3)
	hasSecondaries := s.random.drawBool(0.3)
	if hasSecondaries {
		s.useSecondaries()
	}
	s.startRandomRunFor(4 * time.Second)
	if hasSecondaries {
		s.startLongHolders()
		s.scheduleSecondaryFaults()
	}
	var quietUntil time.Duration
	s.network.observeMessage = func(from, _ *node, kind kindSet) {
		if kind != kindAppend || s.now < quietUntil || s.now >= s.faultsEndAt {
			return
		}
		for _, g := range from.groups {
			if leader := g.findLeader(); leader != nil && leader.node == from && leader.member.HasUncommittedState() && s.random.drawBool(0.3) {
				quietUntil = s.now + s.random.drawLogDuration(s.timing.RegionalElectionTimeout, 3*time.Second)
				s.strandEarlyEntries(leader)
				return
			}
		}
	}
	s.runFor(s.faultsEndAt - s.now)
	s.checkRecovery()
}

// strandEarlyEntries keeps the entry that leader is sending from some followers, and their acknowledgements from leader.
// Gateways still get the early replies and the notices. Another fault follows, and then leader loses its followers.
func (s *simulation) strandEarlyEntries(leader *role) {
	s.countEvent("stranded early entries")
	g, side, electionTimeout := leader.group, newNodeSet(leader.node), s.timing.RegionalElectionTimeout
	followers := newNodeSet(g.nodes...).without(side)
	cutAt := s.now + s.random.drawLogDuration(s.lanDelay, 2*electionTimeout)
	end := min(cutAt+s.random.drawDuration(electionTimeout, 5*electionTimeout), s.faultsEndAt)
	addRule := func(from, to nodeSet, kinds kindSet) {
		s.addRuleUntil(max(end, s.now), &rule{from: from, to: to, kinds: kinds, effect: drawItem(s.random, effectDrop, effectDrop, effectHold)})
	}
	uninformed := followers & drawItem(s.random, allNodes, nodeSet(s.random.Uint64()), nodeSet(s.random.Uint64()))
	addRule(side, uninformed, logKinds)
	addRule(followers, side, kindAppendReply)
	s.scheduleAt(cutAt, func() {
		majority := drawItem(s.random, followers, uninformed)
		minority := newNodeSet(g.nodes...).without(majority)
		if addRule(minority, majority, raftKinds); s.random.drawBool(0.7) {
			addRule(majority, minority, raftKinds)
		}
	})
	injectFaultAt := func(at time.Duration) {
		s.scheduleAt(at, func() {
			s.injectFault(drawItem(s.random, faults...), drawItem(s.random, leader.node, drawItem(s.random, g.nodes...)))
		})
	}
	if s.random.drawBool(0.5) {
		injectFaultAt(s.now + s.random.drawLogDuration(s.lanDelay, 3*electionTimeout))
	}
	rollbackAt := end + s.random.drawLogDuration(s.lanDelay, electionTimeout)
	if s.random.drawBool(0.4) {
		injectFaultAt(rollbackAt)
	}
	if s.random.drawBool(0.5) { // It then serves from the state that it has restored.
		s.scheduleAt(rollbackAt, func() { s.transferLeadership(g, leader.node) })
	}
	s.scheduleAt(end+2*electionTimeout, func() {
		counters := map[string]uint64{}
		if leader.member.AddCounters(counters); counters["state_rollbacks"] > 0 {
			s.countEvent("state rollbacks")
		}
	})
}
