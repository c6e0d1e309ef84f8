package simulation

// These scenarios are at the limits of the fault model, whose proofs are in journal/recovery-limits.md.
// They assert what still holds there.

import (
	"slices"
	"time"
)

func init() {
	LongDirected = append(LongDirected, []Scenario{
		{"power-failure-without-ids", runPowerFailureWithoutIDs},
		{"restore-beside-unlisted-majority", runRestoreBesideUnlistedMajority},
		{"clone-with-one-hardware-id", func(s *simulation) { s.runClonesWithOneHardwareID(1) }},
		{"machines-with-one-hardware-id", func(s *simulation) { s.runClonesWithOneHardwareID(2) }},
		{"clone-with-distrusted-hardware-id", runCloneWithDistrustedHardwareID},
	}...)
}

// expectBarredOverlap follows a broken assumption, after which region b cannot know of held. Its grant
// must have a higher token, so that a barrier rejects the earlier holder. The general checks do not apply.
func (s *simulation) expectBarredOverlap(held *grant) {
	delete(s.namespaces, scriptNamespace)
	next := s.waitForGrant(s.addWaiter("b"))
	s.expectCondition(next.token > held.token, "%s has a higher token than %s", next, held)
}

// expectOnlyHolder expects that region b grants nothing for duration.
func (s *simulation) expectOnlyHolder(held *grant, duration time.Duration) {
	waiter := s.addWaiter("b")
	s.runFor(duration)
	s.requireHeld(held)
	s.expectWaiting(waiter)
}

// runPowerFailureWithoutIDs reboots every machine. None has a hardware ID, so each disk could be a copy.
//
// Expected: the cluster grants nothing until one attestation, and then grants.
func runPowerFailureWithoutIDs(s *simulation) {
	s.startPinnedScript(3)
	s.rebootNodes(s.nodes...)
	for _, n := range s.nodes {
		n.disk.HardwareIDs = nil
	}
	waiter := s.addWaiter("a")
	s.runFor(s.getRecoveryTime())
	s.expectWaiting(waiter)
	s.attestStopped(slices.Concat(s.groups[0].nodes, s.global.nodes)...)
	s.waitForGrant(waiter)
}

// runRestoreBesideUnlistedMajority replaces the only replica of a group. While its successor serves behind a
// partition, every other node returns to an image from before that, with a configuration that omits the successor.
//
// Expected: the restored side grants a higher token.
func runRestoreBesideUnlistedMajority(s *simulation) {
	held, servingSide := s.restoreBesideUnlistedReplica()
	s.isolateNodes(servingSide)
	s.expectBarredOverlap(held)
}

// holdLockBehindPartition cuts off two of the three replicas of group a, which keep renewing the grant.
func (s *simulation) holdLockBehindPartition() (held *grant, servingSide nodeSet) {
	s.startPinnedScript(3, 1, 1)
	g := s.groups[0]
	s.transferLeadership(g, g.nodes[1])
	s.runFor(time.Second)
	held, servingSide = s.holdLock("a", scriptDuration), newNodeSet(slices.Concat(g.nodes[:2], s.listGateways("a"))...)
	s.isolateNodes(servingSide)
	return held, servingSide
}

// startClones starts copies of count serving replicas, on machines with the hardware IDs of their originals.
func (s *simulation) startClones(count int, servingSide nodeSet) {
	for _, original := range slices.Clone(s.groups[0].nodes[:count]) {
		s.startSecondMachine(original, original.disk.Clone()).predecessorPeers = servingSide
	}
}

// runClonesWithOneHardwareID starts count clones while their originals serve behind a partition.
//
// Expected: the side of the clones grants a higher token.
func (s *simulation) runClonesWithOneHardwareID(count int) {
	held, servingSide := s.holdLockBehindPartition()
	s.startClones(count, servingSide)
	s.expectBarredOverlap(held)
}

// runCloneWithDistrustedHardwareID starts one clone in a cluster with recover_by_machines = false.
//
// Expected: the clone and the third replica grant nothing.
func runCloneWithDistrustedHardwareID(s *simulation) {
	held, servingSide := s.holdLockBehindPartition()
	s.distrustHardwareIDs()
	s.startClones(1, servingSide)
	s.expectOnlyHolder(held, 8*scriptDuration)
}
