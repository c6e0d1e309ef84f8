package simulation

// In these scenarios, a second machine has the hardware ID of one that still runs. The settings are the default ones.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// MachinesWithOneHardwareID is one of KnownIssues.
var MachinesWithOneHardwareID = Scenario{"machines-with-one-hardware-id", runMachinesWithOneHardwareID}

func init() {
	KnownIssues = append(KnownIssues, MachinesWithOneHardwareID)
	LongDirected = append(LongDirected, []Scenario{
		{"clone-with-one-hardware-id", func(s *simulation) { s.runClone("pinned", 3) }},
		{"sole-replica-beside-its-clone", func(s *simulation) { s.runSoleReplicaBesideItsClone(true) }},
		{"sole-replica-without-id-beside-its-clone", func(s *simulation) { s.runSoleReplicaBesideItsClone(false) }},
		{"clone-under-any-peer", func(s *simulation) { s.runClone("any-peer", 3) }},
		{"clone-of-sole-replica", func(s *simulation) { s.runClone("pinned", 1) }},
		{"clone-of-acceptor", func(s *simulation) { s.runCloneOfAcceptor(false) }},
		{"clone-beside-rebuilt-acceptor", func(s *simulation) { s.runCloneOfAcceptor(true) }},
		{"replaced-acceptors-with-old-disks", runReplacedAcceptorsWithOldDisks},
		{"late-return-beside-rebooted-replica", runLateReturnBesideRebootedReplica},
		{"clone-of-witness", func(s *simulation) { s.runCloneOfWitness(false) }},
		{"original-after-clone-of-witness", func(s *simulation) { s.runCloneOfWitness(true) }},
		{"clone-beside-rebuilt-replica", runCloneBesideRebuiltReplica},
		{"attested-reboot-of-sole-replica", runAttestedRebootOfSoleReplica},
		{"attested-power-failure", runAttestedPowerFailure},
	}...)
}

// startCloneScript starts three regions and two witnesses, so that two regions have no global majority.
func (s *simulation) startCloneScript(policy string, groupSizes ...int) {
	s.configureScript(groupSizes...)
	s.policies, s.witnessCount, s.needsWallClocks, s.hasUniqueIDs = []string{policy}, 2, true, false
	s.startScript()
}

// isolateMajority cuts off a majority of g, with its leader, together with others. It returns that side.
func (s *simulation) isolateMajority(g *group, others nodeSet) nodeSet {
	servingSide := newNodeSet(g.nodes[:len(g.nodes)/2+1]...).with(others)
	s.isolateNodes(servingSide)
	return servingSide
}

// holdLockWithLeaderInMajority returns a grant in region a, after it has made the leader of g part of isolateMajority.
func (s *simulation) holdLockWithLeaderInMajority(g *group) *grant {
	s.transferLeadership(g, g.nodes[len(g.nodes)/2])
	s.runFor(time.Second)
	return s.holdLock("a", scriptDuration)
}

// startClone starts a copy of the disk of original, on a machine with the same hardware ID. servingSide still reaches original.
func (s *simulation) startClone(original *node, servingSide nodeSet) *node {
	clone := s.startSecondMachine(original, original.disk.Clone())
	clone.predecessorPeers = servingSide
	return clone
}

// expectNoGrantInRegionC expects that held stays the only grant for longer than a recovery takes.
func (s *simulation) expectNoGrantInRegionC(held *grant) {
	waiter := s.addWaiter("c")
	s.runFor(8 * scriptDuration)
	s.requireHeld(held)
	s.expectWaiting(waiter)
}

// runClone starts a clone of a0, while a majority of group a serves behind a partition with region b.
//
// Expected: the holder keeps the lock, and the clone's side grants nothing.
func (s *simulation) runClone(policy string, replicaCount int) {
	s.startCloneScript(policy, replicaCount, 1, 1)
	g := s.groups[0]
	held := s.holdLockWithLeaderInMajority(g)
	s.startClone(g.nodes[0], s.isolateMajority(g, s.selectRegion("b").with(newNodeSet(s.listGateways("a")...))))
	s.expectNoGrantInRegionC(held)
}

// runCloneOfAcceptor starts a clone of b0, while the owner renews its lease with b0 and b1 behind a partition.
// If isOtherRebuilt, an empty machine for b1 starts too, so every name answers on the clone's side.
//
// Expected: that side confirms no expiry, so the holder keeps the lock.
func (s *simulation) runCloneOfAcceptor(isOtherRebuilt bool) {
	s.startCloneScript("any-peer", 1, 3, 1)
	g := s.groups[1]
	held := s.holdLockWithLeaderInMajority(g)
	servingSide := s.isolateMajority(g, s.selectRegion("a"))
	if s.startClone(g.nodes[0], servingSide); isOtherRebuilt {
		s.replaceMachine(g.nodes[1], vfs.NewMemory()).predecessorPeers = servingSide
	}
	s.expectNoGrantInRegionC(held)
}

// runReplacedAcceptorsWithOldDisks has no clone. It rebuilds b0 and b1, with which the owner then renews its lease
// behind a partition. Their first machines and b2 start from images that predate both rebuilds.
//
// Expected: the first machines confirm no expiry, so the holder keeps the lock.
func runReplacedAcceptorsWithOldDisks(s *simulation) {
	s.startCloneScript("any-peer", 1, 3, 1)
	g, image := s.groups[1], s.saveClusterImage()
	replaced := s.replaceMachines(g.nodes[:2]...)
	held := s.holdLockWithLeaderInMajority(g)
	servingSide := s.isolateMajority(g, s.selectRegion("a"))
	for _, successor := range g.nodes[:2] {
		successor.predecessorPeers = ^servingSide
	}
	s.rollBackDisks(append(replaced, g.nodes[2]), image, true)
	for _, old := range replaced {
		old.start()
	}
	s.expectNoGrantInRegionC(held)
}

// runLateReturnBesideRebootedReplica cuts off one replica, and reboots another. The first returns 7 s later.
//
// Expected: the group has waited for it, so the holder keeps the lock.
func runLateReturnBesideRebootedReplica(s *simulation) {
	s.configureScript(3, 1, 1)
	s.timing, s.policies, s.hasUniqueIDs = config.DefaultTiming(), []string{"pinned"}, false
	s.startScript()
	g, held := s.groups[0], s.holdLock("a", s.timing.DelegationDuration)
	s.waitForMachines()
	cuts := s.isolateNodes(newNodeSet(g.nodes[0]))
	s.runFor(scriptDuration)
	s.rebootNodes(g.nodes[1])
	s.runFor(7 * time.Second)
	s.removeRules(cuts...)
	s.runFor(4 * probeTTL)
	s.requireHeld(held)
}

// runCloneOfWitness cuts off the owner with both witnesses, and starts a clone of one on the other side. If isReversed,
// the clone first joins the voters and is cut off instead, and its original then returns with its marker.
//
// Expected: the witness on the other side confirms no expiry, also after a restart, so the holder keeps the lock.
func (s *simulation) runCloneOfWitness(isReversed bool) {
	s.configureScript(3, 3, 3)
	s.policies, s.witnessCount, s.hasSeparateVoters, s.votersPerRegion = []string{"majority"}, 2, false, 3
	s.startScript()
	held, original := s.holdLock("a", scriptDuration), s.listRegionNodes(witnessRegion)[0]
	ownerSide := s.selectRegion("a").with(s.selectRegion(witnessRegion))
	confirming := original
	if isReversed {
		cuts := s.isolateNodes(newNodeSet(original))
		clone := s.startClone(original, 0)
		s.runFor(3 * scriptDuration)
		ownerSide = ownerSide.without(newNodeSet(original)).with(newNodeSet(clone))
		clone.predecessorPeers = ^ownerSide
		s.isolateNodes(ownerSide)
		s.removeRules(cuts...)
	} else {
		s.isolateNodes(ownerSide)
		confirming = s.startClone(original, ownerSide)
	}
	s.waitForCondition("the witness votes", func() bool { return s.global.isVoting(confirming) })
	s.runFor(scriptDuration)
	confirming.kill(s.now)
	s.expectNoGrantInRegionC(held)
}

// runCloneBesideRebuiltReplica cuts off a0 and a1, which serve. A clone of a0 and an empty machine for a1 start on the
// other side, so every name answers there.
//
// Expected: the holder keeps the lock, and the clone's side grants nothing.
func runCloneBesideRebuiltReplica(s *simulation) {
	s.startCloneScript("pinned", 3, 1, 1)
	g := s.groups[0]
	held := s.holdLockWithLeaderInMajority(g)
	servingSide := s.isolateMajority(g, newNodeSet(s.listGateways("a")...))
	s.startClone(g.nodes[0], servingSide)
	s.replaceMachine(g.nodes[1], vfs.NewMemory()).predecessorPeers = servingSide
	s.expectNoGrantInRegionC(held)
}

// runAttestedRebootOfSoleReplica restarts the only replica of a group at once, then after its marker has expired, and then reboots it.
//
// Expected: only the last two need an attestation, which status asks for.
func runAttestedRebootOfSoleReplica(s *simulation) {
	s.startCloneScript("pinned", 1, 1, 1)
	replica := s.groups[0].nodes[0]
	replica.kill(s.now + exchangeTime)
	s.releaseLock(s.holdLock("a", scriptDuration))
	for _, interrupt := range []func(){func() { replica.kill(s.now + 2*scriptDuration) }, func() { s.rebootNodes(replica) }} {
		interrupt()
		waiter := s.addWaiter("a")
		s.runFor(4 * scriptDuration)
		s.expectWaiting(waiter)
		s.attestAwaitedNodes()
		s.releaseLock(s.waitForGrant(waiter))
	}
}

// runAttestedPowerFailure reboots two replicas, while the third stays down.
//
// Expected: the pinned namespace grants after one attestation, and the return of the third replica costs no lock.
func runAttestedPowerFailure(s *simulation) {
	s.startCloneScript("pinned", 3, 1, 1)
	g := s.groups[0]
	g.nodes[0].cutPower(time.Hour)
	s.rebootNodes(g.nodes[1:]...)
	waiter := s.addWaiter("a")
	s.runFor(4 * scriptDuration)
	s.expectWaiting(waiter)
	s.attestStopped(g.nodes[0])
	s.requireReturnKeepsLock(s.waitForGrant(waiter))
}

// runMachinesWithOneHardwareID starts clones of two of three replicas, while their originals serve behind a partition.
//
// Expected: the clones do not grant the lock while the originals' holder has it.
func runMachinesWithOneHardwareID(s *simulation) {
	s.startCloneScript("pinned", 3, 1, 1)
	g := s.groups[0]
	held := s.holdLockWithLeaderInMajority(g)
	servingSide := s.isolateMajority(g, newNodeSet(s.listGateways("a")...))
	for _, original := range slices.Clone(g.nodes[:2]) {
		s.startClone(original, servingSide)
	}
	s.expectKnownOverlap(held, 6*scriptDuration)
}

// expectKnownOverlap reports a grant in region b within duration as the known issue. That grant must still have a
// higher token than held, so that a fence rejects the earlier holder.
func (s *simulation) expectKnownOverlap(held *grant, duration time.Duration) {
	delete(s.namespaces, scriptNamespace) // The general checks would report the known issue as an unexpected violation.
	waiter := s.addWaiter("b")
	s.runFor(duration)
	if s.requireHeld(held); waiter.grant != nil {
		s.expectCondition(waiter.grant.token > held.token, "%s has a higher token than %s", waiter.grant, held)
		s.failCheck(CheckKnownIssue, "%s overlaps %s", waiter.grant, held)
	}
}

// runSoleReplicaBesideItsClone stops the only replica of a group, and attests a clone of it. The first machine, which has
// not rebooted, starts again after the attestation's minute, while the clone serves behind a partition.
//
// Expected: the first machine does not grant the lock while the clone's holder has it.
func (s *simulation) runSoleReplicaBesideItsClone(hasHardwareID bool) {
	s.startCloneScript("pinned", 1, 1, 1)
	original := s.groups[0].nodes[0]
	if !hasHardwareID {
		original.disk.HardwareIDs = nil
		original.kill(s.now + exchangeTime)
		s.runFor(2 * scriptDuration)
		s.releaseLock(s.holdLock("a", scriptDuration))
	}
	original.kill(never)
	clone := s.startClone(original, 0)
	waiter := s.addWaiter("a")
	s.runFor(scriptDuration)
	s.attestStopped(clone)
	held := s.waitForGrant(waiter)
	s.runFor(time.Minute)
	servingSide := newNodeSet(clone).with(newNodeSet(s.listGateways("a")...))
	s.isolateNodes(servingSide)
	clone.predecessorPeers = ^servingSide
	clone.recordDiscardedHistory() // The original's log lacks the clone's entries.
	original.start()
	s.expectNoGrantInRegionC(held)
}
