package simulation

import (
	"cmp"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// RandomInterruptedMoves changes the owner, the policy, the maximum TTL or a duration of one namespace, and injects
// a fault at a step of that change. Unlike those of Random, such a fault can outlast the residual validity.
var RandomInterruptedMoves = Scenario{"random-interrupted-moves", (*simulation).runRandomInterruptedMoves}

func init() { Randomized = append(Randomized, RandomInterruptedMoves) }

const longestInterruptedTTL = 12 * time.Second

func (s *simulation) runRandomInterruptedMoves() {
	s.groupSizes = drawItem(s.random, []int{1, 1, 1}, []int{3, 1, 1}, []int{1, 1, 1, 1})
	s.policies, s.witnessCount, s.votersPerRegion = s.policies[:1], 2-len(s.groupSizes)%3, 1
	s.hasSpares, s.hasSharedNodes, s.spareGroupSize = false, false, 0
	s.hidesGroupUpgrades = s.policies[0] != "fast" && s.random.drawBool(0.2)
	s.timing.DelegationDuration, s.maxTTL = drawDelegationDuration(s.random), s.drawMaxTTL()
	drift := s.timing.MaxClockDrift
	s.livenessTimeout += 2 * drift.AddMargin(drift.AddMargin(longestInterruptedTTL))
	s.startRandomRun()
	s.faultsEndAt += 3 * longestInterruptedTTL
	s.startLongHolders()
	s.pollUntil(exchangeTime, func() bool {
		s.maxTTL = clock.FromMilliseconds(s.getScriptNamespace().GetMaxTtlMs()) // New sessions use it.
		return s.now >= s.faultsEndAt
	})
	for s.now < s.faultsEndAt {
		s.runFor(min(s.random.drawLogDuration(exchangeTime, 4*time.Second), s.faultsEndAt-s.now))
		source := s.getScriptNamespace().GetGroup()
		s.injectFault(drawItem(s.random, namespaceChanges...), s.nodes[0])
		s.waitForRandomStep()
		if namespace := s.getScriptNamespace(); s.now < s.faultsEndAt && s.random.drawBool(0.6) {
			s.interruptRegion(cmp.Or(drawItem(s.random, source, namespace.GetGroup(), namespace.GetMove().GetDestinationGroup()), s.drawRegion()))
		}
	}
	s.checkRecovery()
}

func (s *simulation) drawMaxTTL() time.Duration {
	return drawItem(s.random, 0, protocol.MinSessionTTL, longestInterruptedTTL/2, longestInterruptedTTL, longestInterruptedTTL)
}

var namespaceChanges = []fault{
	{name: "namespace move", inject: (*simulation).moveRandomNamespace},
	{name: "policy change", inject: (*simulation).changePolicy},
	{name: "maximum TTL change", inject: func(s *simulation, _ *node) { s.setMaxTTL(scriptNamespace, s.drawMaxTTL()) }},
	{name: "move with new settings", inject: func(s *simulation, _ *node) {
		s.moveNamespace(&meridianv1.MoveNamespace{
			Name: scriptNamespace, Region: s.drawRegion(), Policy: s.drawPolicy(), MaxTtlMs: new(clock.ToMilliseconds(s.drawMaxTTL())),
		})
	}},
	{name: "duration change or deletion", inject: func(s *simulation, _ *node) {
		duration := drawItem(s.random, protocol.MinSessionTTL, scriptDuration, longestInterruptedTTL/2)
		drawItem(s.random, s.setDuration, s.setDuration, s.setFastDuration, func(time.Duration) { s.deleteNamespace(scriptNamespace) })(duration)
	}},
}

// waitForRandomStep returns after up to four directories, or within a round trip after the last of them.
func (s *simulation) waitForRandomStep() {
	deadline := min(s.now+time.Second+10*s.wanDelay, s.faultsEndAt)
	for range s.random.IntN(5) {
		for previous := s.directory; s.directory == previous && s.now < deadline; {
			s.runFor(s.lanDelay)
		}
	}
	s.runFor(drawItem(s.random, 0, s.random.drawDuration(0, 2*s.wanDelay)))
}

// interruptRegion may also pause the holders, so that they keep the last deadlines that they have received.
func (s *simulation) interruptRegion(region string) {
	end := min(s.now+s.random.drawDuration(0, drawItem(s.random, scriptDuration, 2*longestInterruptedTTL)), s.faultsEndAt)
	side := s.selectRegion(region)
	cutSide := func(side nodeSet, kinds kindSet) {
		s.addRuleUntil(end, &rule{from: side, to: ^side, kinds: kinds, effect: effectDrop})
		s.addRuleUntil(end, &rule{from: ^side, to: side, kinds: kinds, effect: effectDrop})
	}
	drawItem(s.random,
		func() { cutSide(side, allKinds) },
		func() { cutSide(side.with(s.selectRegion(s.drawRegion())), allKinds) },
		func() {
			s.addRuleUntil(end, &rule{from: allNodes, to: side, kinds: kindDirectory | logKinds, effect: effectHold})
		},
		func() { s.addRuleUntil(end, &rule{from: allNodes, to: side, kinds: kindDirectory, effect: effectDrop}) },
		func() { s.rebootNodes(s.findGroup(region).nodes...) },
		func() { s.transferRandomLeadership(nil) },
	)()
	if directory.AwaitsSource(s.getScriptNamespace()) {
		s.countEvent("faults before a source's confirmation")
	}
	if s.random.drawBool(0.5) {
		s.scheduleAt(drawItem(s.random, s.now, end, s.random.drawDuration(s.now, end)), func() {
			for _, g := range s.getHistory(scriptNamespace).listProtectedGrants() {
				if g.client != nil {
					g.client.pauseUntil(min(s.now+longestInterruptedTTL, s.faultsEndAt))
				}
			}
		})
	}
	s.runFor(drawItem(s.random, 0, end-s.now))
}
