package simulation

import (
	"slices"
	"time"
)

const (
	diskImageInterval  = 200 * time.Millisecond
	maxTriggeredFaults = 8
)

// triggerKinds are the messages that mark a step of an election, a recovery, a move or a takeover.
var triggerKinds = []kindSet{
	kindVote, kindVoteReply, kindSnapshot, kindHandover, kindJoin, kindRecovery,
	kindImportChunk, kindImportReply, kindNamespaceReport, kindOwnershipRelease, kindDirectory,
}

// startRandomRun starts the cluster and a workload, and sets faultsEndAt.
func (s *simulation) startRandomRun() { s.startRandomRunFor(0) }

// startRandomRunFor is startRandomRun with faults that last for extension longer.
func (s *simulation) startRandomRunFor(extension time.Duration) {
	// defaultLivenessTimeout includes the expiry of a lease or a session of up to scriptDuration.
	drift := s.timing.MaxClockDrift
	s.livenessTimeout += drift.AddMargin(drift.AddMargin(max(s.timing.DelegationDuration-scriptDuration, 0)))
	if s.hasBootstrapFaults {
		s.startBootstrap()
	} else {
		s.startCluster()
	}
	s.startRepairs()
	s.runFor(drawItem(s.random, 0, time.Second, time.Second))
	s.faultsEndAt = s.now + s.random.drawDuration(4*time.Second, 12*time.Second) + 2*s.timing.DelegationDuration + extension
	s.operations = drawSubset(s.random, operations, 0.6)
	for range 2 + s.random.IntN(4) {
		s.startWorkload()
	}
	for range s.random.IntN(3) {
		s.startSingleUseCaller()
	}
	s.pollUntil(diskImageInterval, func() bool {
		s.drawTarget().saveDiskImage()
		return s.now >= s.faultsEndAt
	})
}

func (s *simulation) runRandomFaults() {
	s.hasBootstrapFaults = s.random.drawBool(0.15)
	s.startRandomRun()
	s.injectRandomFaults()
	s.checkRecovery()
}

// injectRandomFaults enables a random subset of the faults, since a run with all of
// them rarely gets far in any one direction. It returns at faultsEndAt.
func (s *simulation) injectRandomFaults() { s.injectFaultsOf(faults) }

// injectFaultsOf is injectRandomFaults with other kinds of faults.
func (s *simulation) injectFaultsOf(faults []fault) {
	enabled := []fault{drawItem(s.random, faults...)}
	for _, kind := range drawSubset(s.random, faults, drawItem(s.random, 0.1, 0.25, 0.5)) {
		enabled = append(enabled, slices.Repeat([]fault{kind}, kind.weight)...)
	}
	s.addTriggeredFaults(enabled)
	meanInterval := s.random.drawLogDuration(125*time.Millisecond, time.Second)
	for s.now < s.faultsEndAt {
		s.injectFault(drawItem(s.random, enabled...), s.drawTarget())
		// Some faults come in bursts.
		s.runFor(min(s.random.drawDuration(0, drawItem(s.random, meanInterval/8, 3*meanInterval, 3*meanInterval)), s.faultsEndAt-s.now))
	}
}

// drawTarget favors leaders.
func (s *simulation) drawTarget() *node {
	g := drawItem(s.random, s.groups[0], drawItem(s.random, s.groups...), drawItem(s.random, s.groups...))
	if leader := g.findLeader(); leader != nil && s.random.drawBool(0.35) {
		return leader.node
	}
	return drawItem(s.random, drawItem(s.random, g.nodes, s.nodes)...)
}

func (s *simulation) injectFault(kind fault, target *node) {
	if s.now < s.faultsEndAt {
		s.tracef("fault: %s, target %s", kind.name, target)
		s.countEvent("fault: " + kind.name)
		kind.inject(s, target)
	}
}

// addTriggeredFaults injects faults into the sender or the receiver of some
// kinds of message, just before or after the message arrives.
func (s *simulation) addTriggeredFaults(enabled []fault) {
	var kinds kindSet
	for _, kind := range drawSubset(s.random, triggerKinds, 0.25) {
		kinds |= kind
	}
	remainingCount, probability := maxTriggeredFaults, drawItem(s.random, 0.05, 0.3)
	s.network.observeMessage = func(from, to *node, kind kindSet) {
		if kind&kinds == 0 || remainingCount == 0 || !s.random.drawBool(probability) {
			return
		}
		remainingCount--
		to.saveDiskImage()
		delay := drawItem(s.random, 0, s.network.links[from.index][to.index].delay+s.random.drawDuration(0, 2*(s.lanDelay+s.diskDelay)))
		s.scheduleAfter(delay, func() { s.injectFault(drawItem(s.random, enabled...), drawItem(s.random, from, to)) })
	}
}
