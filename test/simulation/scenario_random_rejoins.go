package simulation

import (
	"slices"
	"time"
)

// rejoinFaultWeights selects the faults that are aimed at a rejoin.
var rejoinFaultWeights = map[string]int{
	"old disk": 6, "empty disk": 4, "corrupt disk": 1, "node destruction": 1,
	"kill": 2, "power loss": 3, "group power loss": 1, "power loss in a disk operation": 2,
	"node pause": 2, "stalled disk": 2, "node cut": 1, "link cut": 2, "cut of some message kinds": 1,
	"message delay": 1, "message duplication": 1,
}

// runRandomRejoins makes the members of one group rejoin again and again, and
// injects faults into that group within a few round trips of each request to join
// and each membership change.
func (s *simulation) runRandomRejoins() {
	s.groupSizes[0], s.witnessCount = drawItem(s.random, 3, 5, 5), drawItem(s.random, 1, 2, 2)
	s.startRandomRun()
	g := drawItem(s.random, s.groups[0], s.global)
	roundTrip := 2 * (s.lanDelay + s.diskDelay)
	if g == s.global {
		roundTrip += 2 * s.wanDelay
	}
	enabled := []fault{
		{name: "leadership transfer", inject: func(s *simulation, n *node) { s.transferLeadership(g, n) }},
	}
	for _, kind := range drawSubset(s.random, faults, 0.7) {
		enabled = append(enabled, slices.Repeat([]fault{kind}, rejoinFaultWeights[kind.name])...)
	}
	probability := drawItem(s.random, 0.2, 0.5, 0.9)
	injectBurst := func(from, to *node) {
		for remainingCount := 3; remainingCount > 0 && s.random.drawBool(probability); remainingCount-- {
			target := drawItem(s.random, from, to, drawItem(s.random, g.nodes...))
			delay := s.random.drawDuration(0, drawItem(s.random, roundTrip, 4*roundTrip, 200*time.Millisecond))
			s.scheduleAfter(delay, func() { s.injectFault(drawItem(s.random, enabled...), target) })
		}
	}
	members, membership := newNodeSet(g.nodes...), g.membership
	s.network.observeMessage = func(from, to *node, kind kindSet) {
		if members.contains(from) && members.contains(to) && (kind == kindJoin || g.membership != membership) {
			s.countEvent("rejoin steps of a " + g.role.String())
			membership = g.membership
			to.saveDiskImage()
			injectBurst(from, to)
		}
	}
	for s.now < s.faultsEndAt {
		s.provokeRejoin(g)
		s.advanceReplacement(nil)
		s.runFor(min(s.random.drawDuration(200*time.Millisecond, 3*time.Second), s.faultsEndAt-s.now))
	}
	s.network.observeMessage = nil
	s.checkRecovery()
}

// provokeRejoin reboots or restarts a member with an empty disk, or with an intact or old disk
// and without the recovery replies of another member.
func (s *simulation) provokeRejoin(g *group) {
	order := s.random.Perm(len(g.nodes))
	restarted, unresponsive := g.nodes[order[0]], g.nodes[order[1]]
	s.addRuleUntil(min(s.now+3*time.Second, s.faultsEndAt),
		&rule{from: newNodeSet(unresponsive), to: newNodeSet(restarted), kinds: kindRecovery, effect: effectDrop})
	if s.random.drawBool(0.4) && restarted.mayLoseData() {
		s.damageDisk(restarted, s.now, drawItem(s.random, restarted.eraseDisk, restarted.restoreRandomImage))
	} else {
		drawItem(s.random, restarted.cutPower, restarted.cutPower, restarted.kill)(s.now)
	}
}
