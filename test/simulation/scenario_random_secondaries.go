package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/directory"
)

var (
	// RandomSecondaries aims faults at the owner and the secondary of a fast namespace, between those of Random.
	RandomSecondaries = Scenario{"random-secondaries", (*simulation).runRandomSecondaries}
	// RandomSecondaryMixes runs one of the other random scenarios with namespaces that have secondaries.
	RandomSecondaryMixes = Scenario{"random-secondary-mixes", (*simulation).runRandomSecondaryMixes}
)

func init() { Randomized = append(Randomized, RandomSecondaries, RandomSecondaryMixes) }

// useSecondaries makes the first namespace fast, with a maximum TTL above its lease.
func (s *simulation) useSecondaries() {
	s.policies[0], s.timing.DelegationDuration = "fast", drawDelegationDuration(s.random)
	s.maxTTL = s.timing.DelegationDuration + drawItem[time.Duration](s.random, 1, 2, 2, 6)*time.Second
	// The other regions need a majority without the owner's.
	s.witnessCount = max(s.witnessCount, 3-len(s.groupSizes))
	// A residual validity can follow a dead holder's session, or the renewals by a move's source.
	drift := s.timing.MaxClockDrift
	s.livenessTimeout += 2 * drift.AddMargin(drift.AddMargin(s.maxTTL))
}

func (s *simulation) runRandomSecondaries() {
	if len(s.groupSizes) == 2 && s.random.drawBool(0.7) {
		s.groupSizes, s.witnessCount = append(s.groupSizes, 1), drawItem(s.random, 0, 2)
	}
	s.useSecondaries()
	s.hasPrefixWatches = s.random.drawBool(0.2)
	s.startRandomRunFor(2 * s.maxTTL)
	s.startLongHolders()
	s.scheduleSecondaryFaults()
	if s.random.drawBool(0.6) {
		// These two would end most copies before any takeover.
		s.injectFaultsOf(slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool {
			return (kind.name == "namespace move" || kind.name == "policy change") && s.random.drawBool(0.7)
		}))
	}
	s.runFor(s.faultsEndAt - s.now)
	s.checkRecovery()
}

func (s *simulation) runRandomSecondaryMixes() {
	s.useSecondaries()
	withTakeovers := func(run func()) func() {
		return func() {
			s.scheduleSecondaryFaults()
			run()
		}
	}
	drawItem(s.random, withTakeovers(s.runRandomElections), withTakeovers(s.runRandomAgents), s.runRandomRejoins, s.runRandomRollbacks, s.runRandomMistakes)()
}

// scheduleSecondaryFaults injects a fault soon after each assignment of a secondary, until faultsEndAt.
func (s *simulation) scheduleSecondaryFaults() {
	var quietUntil time.Duration
	s.pollUntil(exchangeTime, func() bool {
		if namespace := s.getScriptNamespace(); namespace.GetSecondary() != nil && namespace.Group != "" && s.now >= quietUntil {
			delay := s.random.drawLogDuration(time.Millisecond, 3*time.Second)
			owner, secondary := s.findGroup(namespace.Group), s.findGroup(namespace.Secondary.Group)
			quietUntil = s.now + delay + s.random.drawLogDuration(100*time.Millisecond, 2*s.getPromiseTime())
			s.scheduleAfter(delay, func() { s.disturbCopy(owner, secondary) })
		}
		return s.faultsEndAt != 0 && s.now >= s.faultsEndAt
	})
}

// disturbCopy may first make the copy lag, and then ends the owner's lease in most cases.
func (s *simulation) disturbCopy(owner, secondary *group) {
	if s.now >= s.faultsEndAt {
		return
	}
	ownerNodes, secondaryNodes := newNodeSet(owner.nodes...), newNodeSet(secondary.nodes...)
	addRule := func(from, to nodeSet, kinds kindSet, end time.Duration) {
		s.addRuleUntil(min(end, s.faultsEndAt), &rule{from: from, to: to, kinds: kinds, effect: drawItem(s.random, effectDrop, effectHold)})
	}
	end := s.now + s.random.drawDuration(0, 2*s.getPromiseTime()+2*time.Second)
	drawItem(s.random,
		func() {},
		func() { addRule(ownerNodes, secondaryNodes, kindImportChunk, end) },
		func() { addRule(secondaryNodes, ownerNodes, kindImportReply, end) },
		func() { addRule(allNodes, drawItem(s.random, ownerNodes, secondaryNodes), kindDirectory, end) },
		func() { s.cutPower(secondary.nodes) },
		func() {
			if leader := drawItem(s.random, owner, secondary).findLeader(); leader != nil {
				leader.node.cutPower(s.drawFaultEnd())
			}
		},
	)()
	s.scheduleAfter(s.random.drawLogDuration(time.Millisecond, 4*time.Second), func() {
		if s.now >= s.faultsEndAt || s.random.drawBool(0.2) {
			return
		}
		region := cmp.Or(directory.FindGroup(s.directory, owner.name).GetRegion(), s.drawRegion())
		side, end := s.selectRegion(region), s.now+s.getPromiseTime()+s.random.drawDuration(0, s.maxTTL+2*time.Second)
		addRule(side, ^side, allKinds, end)
		addRule(^side, side, allKinds, end)
	})
}
