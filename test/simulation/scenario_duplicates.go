package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// directedDuplicates run two machines under one name, or hide a serving majority for longer than a recovery takes.
var directedDuplicates = []Scenario{
	{"rebuilt-acceptor", runRebuiltAcceptor},
	{"rebuilt-witness", runRebuiltWitness},
	{"superseded-replica", func(s *simulation) { s.runSupersededReplicas(1) }},
	{"two-superseded-replicas", func(s *simulation) { s.runSupersededReplicas(2) }},
	{"copies-on-unknown-machines", runCopiesOnUnknownMachines},
	{"undone-migration", runUndoneMigration},
	{"undone-group-migration", runUndoneGroupMigration},
	{"undone-upgrade-migration", func(s *simulation) { s.runUndoneUpgradeMigration(3, 1, 1) }},
	{"undone-migration-of-sole-replica", func(s *simulation) { s.runUndoneUpgradeMigration(1, 1, 1) }},
	{"undone-group-migration-of-sole-replica", runUndoneGroupMigrationOfSoleReplica},
	{"upgrade-of-sole-replica", func(s *simulation) { s.runRollingUpgrade(1, 1, 1) }},
	{"upgrade-of-one-region", func(s *simulation) { s.runRollingUpgrade(3) }},
	{"upgrade-of-sole-voter", runUpgradeOfSoleVoter},
	{"upgrade-of-one-node", runUpgradeOfOneNode},
	{"undone-migration-of-one-node", runUndoneMigrationOfOneNode},
	{"images-before-replacement", runImagesBeforeReplacement},
	{"restore-beside-unlisted-replica", runRestoreBesideUnlistedReplica},
	{"unlisted-replica-reaches-followers", runUnlistedReplicaReachesFollowers},
	{"restart-beside-unlisted-replica", runRestartBesideUnlistedReplica},
	{"rollout-beside-unlisted-replica", runRolloutBesideUnlistedReplica},
	{"recovery-with-only-replacements", runRecoveryWithOnlyReplacements},
}

// replaceMachine starts another machine with disk at the address of old, which keeps running.
func (s *simulation) replaceMachine(old *node, disk *vfs.Memory) *node {
	if disk.HardwareIDs != nil {
		disk.HardwareIDs = []string{fmt.Sprint("machine-", len(s.nodes))}
	}
	return s.startSecondMachine(old, disk)
}

// startSecondMachine is replaceMachine with the hardware IDs that disk already has.
func (s *simulation) startSecondMachine(old *node, disk *vfs.Memory) *node {
	s.countEvent("second machines")
	n := &node{Node: old.Node, simulation: s, config: old.config, index: len(s.nodes), groups: old.groups, disk: disk, predecessor: old}
	n.clock = s.newClock(true, n.isRemoteAcceptor())
	for _, g := range n.groups {
		g.nodes[slices.Index(g.nodes, old)] = n
	}
	s.nodes, s.nodesByName[n.Name], s.network.links = append(s.nodes, n), n, nil
	s.connectNodes()
	n.start()
	return n
}

func (s *simulation) rebuildMachine(old *node, disk *vfs.Memory) *node {
	n := s.replaceMachine(old, disk)
	s.waitForCondition("the new machine votes", func() bool { return n.groups[0].isVoting(n) })
	return n
}

// runRebuiltAcceptor rebuilds b0. The owner keeps its connection to the old b0, and is then cut off with it and b1.
//
// Expected: the old b0 renews no lease, so the namespace is taken over after the holder's deadline.
func runRebuiltAcceptor(s *simulation) {
	s.configureScript(1, 3, 1)
	s.startScript()
	held, g := s.holdLock("a", scriptDuration), s.groups[1]
	ownerSide := s.selectRegion("a").with(newNodeSet(g.nodes[:2]...))
	s.separateNodes(newNodeSet(g.nodes[0]), newNodeSet(g.nodes[1:]...), allKinds)
	s.rebuildMachine(g.nodes[0], vfs.NewMemory()).predecessorPeers = s.selectRegion("a")
	s.isolateNodes(ownerSide)
	s.holdLock("c", scriptDuration)
	s.expectLost(held)
}

// runRebuiltWitness rebuilds a witness that is cut off with the owner, and renews its lease there.
//
// Expected: the holder keeps the lock. The takeover follows only once the old witness is stopped and attested.
func runRebuiltWitness(s *simulation) {
	s.configureScript(3, 3, 3)
	s.policies, s.witnessCount, s.hasSeparateVoters, s.votersPerRegion = []string{"majority"}, 2, false, 3
	s.startScript()
	held, old := s.holdLock("a", scriptDuration), s.listRegionNodes(witnessRegion)[0]
	ownerSide := s.selectRegion("a").with(s.selectRegion(witnessRegion))
	s.isolateNodes(ownerSide)
	rebuilt := s.rebuildMachine(old, drawItem(s.random, vfs.NewMemory(), old.disk.Clone()))
	rebuilt.predecessorPeers = ownerSide
	waiter := s.addWaiter("c")
	s.runFor(3 * scriptDuration)
	drawItem(s.random, (*node).kill, (*node).cutPower)(rebuilt, s.now)
	s.runFor(3 * scriptDuration)
	s.requireHeld(held)

	old.destroy()
	s.moveOperator("c")
	s.attestStopped(rebuilt)
	s.waitForGrant(waiter)
}

// runSupersededReplicas rebuilds count replicas in turn. The old machines then regain their
// addresses, and reach one other replica, while the rest of the group serves behind a partition.
//
// Expected: the old machines grant nothing, and the holder keeps the lock.
func (s *simulation) runSupersededReplicas(count int) {
	s.configureScript(3, 1, 1)
	s.policies = []string{"pinned"}
	s.startScript()
	g, image := s.groups[0], s.saveClusterImage()
	oldSide := append(slices.Clone(g.nodes[:count]), g.nodes[2])
	var cuts []*rule
	for _, old := range oldSide[:count] {
		cuts = append(cuts, s.isolateNodes(newNodeSet(old))...)
		s.rebuildMachine(old, drawItem(s.random, vfs.NewMemory(), old.disk.Clone()))
	}
	s.transferLeadership(g, g.nodes[0])
	s.runFor(time.Second)
	held, servingSide := s.holdLock("a", scriptDuration), newNodeSet(slices.Concat(g.nodes[:2], s.listGateways("a"))...)
	s.isolateNodes(servingSide)
	for _, n := range g.nodes[:count] {
		n.predecessorPeers = ^servingSide
	}
	if count == 1 && s.seed%2 == 0 {
		s.rollBackDisks(g.nodes[2:], image, true) // No disk on the old side then records the rebuild.
	}
	s.rebootNodes(drawSubset(s.random, oldSide, 0.5)...)
	s.removeRules(cuts...)
	s.addRemoteContendersFor(6 * scriptDuration)
	s.requireHeld(held)
}

// runCopiesOnUnknownMachines starts copies of two disks in containers, while the originals serve behind a partition.
//
// Expected: the copies grant nothing, and the holder keeps the lock.
func runCopiesOnUnknownMachines(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies = []string{"pinned"}
	s.startScript()
	originals := slices.Clone(s.groups[0].nodes[:2])
	s.transferLeadership(s.groups[0], originals[0])
	s.runFor(time.Second)
	held := s.holdLock("a", scriptDuration)
	servingSide := newNodeSet(slices.Concat(originals, s.listGateways("a"))...)
	s.isolateNodes(servingSide)
	for _, original := range originals {
		disk := original.disk.Clone()
		disk.HardwareIDs = nil
		s.replaceMachine(original, disk).predecessorPeers = servingSide
	}
	s.addRemoteContendersFor(6 * scriptDuration)
	s.requireHeld(held)
}

// runUndoneMigration moves the cluster to other machines for one grant. Its first machines then start again, with their markers.
//
// Expected: the next grant starts after that one has ended, and has a higher token.
func runUndoneMigration(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	s.requireHeld(s.undoMigration(s.nodes))
	s.holdLock("b", scriptDuration)
}

// runUndoneGroupMigration moves only group a, so the voters keep their record of the other machines' history.
//
// Expected: the same.
func runUndoneGroupMigration(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies = []string{"pinned"}
	s.startScript()
	s.undoMigration(s.groups[0].nodes)
	s.holdLock("b", scriptDuration)
}

// runUndoneUpgradeMigration is runUndoneMigration with first machines that last ran release 0.5.0.
//
// Expected: the same.
func (s *simulation) runUndoneUpgradeMigration(groupSizes ...int) {
	s.startPinnedScript(groupSizes...)
	s.undoMigration(s.nodes)
	s.removeMarkerExpiry(s.nodes...)
	s.holdLock(s.groups[min(1, len(groupSizes)-1)].nodes[0].Region, scriptDuration)
}

// runUndoneGroupMigrationOfSoleReplica is runUndoneGroupMigration for one replica that last ran release 0.5.0.
//
// Expected: the same.
func runUndoneGroupMigrationOfSoleReplica(s *simulation) {
	s.startPinnedScript(1, 1, 1)
	s.undoMigration(s.groups[0].nodes)
	s.removeMarkerExpiry(s.groups[0].nodes...)
	cuts := s.isolateNodes(s.selectRegion("a"))
	waiter := s.addWaiter("a")
	s.runFor(s.random.drawDuration(time.Second, 2*scriptDuration))
	s.removeRules(cuts...)
	s.waitForGrant(waiter)
}

// runRollingUpgrade restarts one node after the other.
//
// Expected: the holder keeps the lock.
func (s *simulation) runRollingUpgrade(groupSizes ...int) {
	s.configureScript(groupSizes...)
	s.requireHeld(s.upgradeEachNode())
}

// runUpgradeOfSoleVoter is runRollingUpgrade for three replicas and one voter.
//
// Expected: the same.
func runUpgradeOfSoleVoter(s *simulation) {
	s.configureScript(3)
	s.witnessCount, s.needsWallClocks = 0, true
	held := s.upgradeEachNode()
	s.expectCondition(len(s.global.nodes) == 1, "the cluster has one voter, not %d", len(s.global.nodes))
	s.runFor(probeTTL)
	s.requireHeld(held)
}

// upgradeEachNode starts the script, and returns a grant from before the restarts.
func (s *simulation) upgradeEachNode() *grant {
	s.timing.DelegationDuration = probeTTL
	s.startScript()
	held := s.holdLock("a", probeTTL)
	for _, n := range s.nodes {
		n.kill(s.now + exchangeTime)
		s.runFor(probeTTL)
	}
	return held
}

// configureOneNode makes one process the only replica, voter and gateway.
func (s *simulation) configureOneNode() {
	s.configureScript(1)
	s.witnessCount, s.hasSeparateVoters, s.hasSeparateGateways, s.needsWallClocks = 0, false, false, true
}

// runUpgradeOfOneNode is runRollingUpgrade for a cluster of one node.
//
// Expected: without an operator, the next grant starts after the first has ended, and has a higher token.
func runUpgradeOfOneNode(s *simulation) {
	s.configureOneNode()
	s.releaseLock(s.upgradeEachNode())
	s.expectCondition(len(s.nodes) == 1, "the cluster has one node, not %d", len(s.nodes))
	s.holdLock("a", probeTTL)
}

// runUndoneMigrationOfOneNode is runUndoneUpgradeMigration for a cluster of one node.
//
// Expected: the same.
func runUndoneMigrationOfOneNode(s *simulation) {
	s.configureOneNode()
	s.startScript()
	s.undoMigration(s.nodes)
	s.removeMarkerExpiry(s.nodes...)
	s.holdLock("a", scriptDuration)
}

func (s *simulation) startPinnedScript(groupSizes ...int) {
	s.configureScript(groupSizes...)
	s.policies, s.needsWallClocks = []string{"pinned"}, true
	s.startScript()
}

// undoMigration returns the grant of the other machines, before the first machines of nodes start again.
func (s *simulation) undoMigration(nodes []*node) *grant {
	markers := map[*node]vfs.MemoryMarkers{}
	for _, n := range nodes {
		n.kill(s.now + exchangeTime)
		markers[n], n.markers = n.markers, nil
	}
	image := s.saveClusterImage()
	held := s.holdLock("a", scriptDuration)
	s.rollBackDisks(nodes, image, false)
	for _, n := range nodes {
		n.markers = markers[n]
	}
	return held
}

// removeMarkerExpiry rewrites the markers of nodes in the format of release 0.5.0.
func (s *simulation) removeMarkerExpiry(nodes ...*node) { s.setMarkerExpiry(0, nodes...) }

func (s *simulation) setMarkerExpiry(expiresAt clock.Instant, nodes ...*node) {
	for _, n := range nodes {
		for _, marker := range n.markers {
			value := &peerpb.Marker{}
			s.expectCondition(value.UnmarshalVT(marker.Load()) == nil, "a marker of %s cannot be decoded", n.Name)
			value.ExpiresAt, value.CaughtUp = int64(expiresAt), nil
			marker.Store(protocol.Marshal(value))
		}
	}
}

// runImagesBeforeReplacement replaces a0 by a3. While a2 and a3 serve behind a partition, every other node returns to an
// image from before that, with a configuration that omits a3. The operator then stops a2, attests it, and starts it again.
//
// Expected: the restored side grants only after the attestation, and a2 does not resume the earlier history.
func runImagesBeforeReplacement(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies, s.needsWallClocks, s.hasSpares, s.witnessCount = []string{"pinned"}, true, true, 2
	s.startScript()
	g, image := s.groups[0], s.saveClusterImage()
	s.addSpare(g)
	s.waitForCondition("the new member votes", func() bool { return g.isVoting(g.getSpare()) })
	s.removeMembers(g, g.nodes[:1])
	s.transferLeadership(g, g.nodes[2])
	s.runFor(scriptDuration)
	held, servingSide := s.holdLock("a", scriptDuration), newNodeSet(slices.Concat(g.nodes[2:], s.listGateways("a"))...)
	s.isolateNodes(servingSide)
	restored := s.selectNodes(allNodes.without(servingSide).contains)
	s.rollBackDisks(restored, image, true)
	reloadConfig(restored, s.buildConfigWithout(g.getSpare().Name))
	waiter := s.addWaiter("b")
	s.runFor(s.getRecoveryTime())
	s.requireHeld(held)

	s.moveOperator("b")
	g.nodes[2].kill(s.now + time.Minute)
	s.attestStoppedTo(^servingSide, g.nodes[2:3])
	s.waitForGrant(waiter)
	staleWaiter := s.addWaiter("a")
	s.runFor(time.Minute)
	s.expectWaiting(staleWaiter)
}

// restoreBesideUnlistedReplica replaces the only replica of group a. While its successor serves, every
// other node returns to an image from before that, with a configuration that omits the successor.
func (s *simulation) restoreBesideUnlistedReplica() (held *grant, servingSide nodeSet) {
	s.configureScript(1, 1, 1)
	s.policies, s.needsWallClocks, s.hasSpares, s.witnessCount = []string{"pinned"}, true, true, 2
	s.startScript()
	g, image := s.groups[0], s.saveClusterImage()
	s.addSpare(g)
	s.waitForCondition("the new member votes", func() bool { return g.isVoting(g.getSpare()) })
	s.removeMembers(g, g.nodes[:1])
	s.runFor(scriptDuration)
	held, servingSide = s.holdLock("a", scriptDuration), newNodeSet(append(s.listGateways("a"), g.getSpare())...)
	restored := s.selectNodes(allNodes.without(servingSide).contains)
	s.rollBackDisks(restored, image, true)
	reloadConfig(restored, s.buildConfigWithout(g.getSpare().Name))
	return held, servingSide
}

// runRestoreBesideUnlistedReplica lets the successor reach the voters. In half of the seeds, the operator installs the current configuration late.
//
// Expected: the restored side grants only after the successor has been stopped, and its grant has expired.
func runRestoreBesideUnlistedReplica(s *simulation) {
	held, servingSide := s.restoreBesideUnlistedReplica()
	s.separateNodes(newNodeSet(s.listGateways("a")...), ^servingSide, allKinds)
	waiter, successor := s.addWaiter("b"), s.groups[0].getSpare()
	if s.seed%4 < 2 { // Otherwise the file lists the node, but not as a replica.
		edited := *s.config
		edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(n config.Node) bool { return n.Name == successor.Name })
		reloadConfig(s.selectNodes(allNodes.without(servingSide).contains), &edited)
	}
	s.runFor(s.getRecoveryTime())
	s.requireHeld(held)
	if s.seed%2 == 0 {
		s.isolateNodes(servingSide)
		reloadConfig(s.nodes, s.config)
		s.runFor(s.getRecoveryTime())
	}
	s.expectWaiting(waiter)
	successor.kill(never)
	if s.seed%2 == 0 {
		s.moveOperator("b")
		s.attestStopped(successor)
	}
	s.waitForGrant(waiter)
}

// delayRecoveryByUnlistedReplica returns once the recovery waits for nothing but the successor.
func (s *simulation) delayRecoveryByUnlistedReplica() (waiter *lockRequest, successor *node, voters []*node) {
	_, servingSide := s.restoreBesideUnlistedReplica()
	s.separateNodes(newNodeSet(s.listGateways("a")...), ^servingSide, allKinds)
	waiter = s.addWaiter("b")
	s.runFor(s.getRecoveryTime())
	return waiter, s.groups[0].getSpare(), s.selectNodes(func(n *node) bool { return n.isRunning && n.roles[roleVoter] != nil && !servingSide.contains(n) })
}

// runUnlistedReplicaReachesFollowers cuts the link between the successor and the global leader.
//
// Expected: the restored side grants only after the successor has been stopped.
func runUnlistedReplicaReachesFollowers(s *simulation) {
	waiter, successor, _ := s.delayRecoveryByUnlistedReplica()
	s.separateNodes(newNodeSet(successor), newNodeSet(s.global.findLeader().node), allKinds)
	s.runFor(s.getRecoveryTime())
	s.expectWaiting(waiter)
	successor.kill(never)
	s.waitForGrant(waiter)
}

// runRestartBesideUnlistedReplica restarts the voters that can lead, while the successor reaches no voter for a few seconds.
//
// Expected: the restored side grants only after the successor has been stopped.
func runRestartBesideUnlistedReplica(s *simulation) {
	waiter, successor, voters := s.delayRecoveryByUnlistedReplica()
	for range 5 {
		cuts := s.separateNodes(newNodeSet(successor), newNodeSet(voters...), allKinds)
		s.runFor(4 * time.Second)
		for _, voter := range voters {
			if !voter.Witness {
				voter.kill(never)
				voter.start()
			}
		}
		s.runFor(10 * time.Second)
		s.removeRules(cuts...)
		s.runFor(5 * time.Second)
	}
	s.expectWaiting(waiter)
	successor.kill(never)
	s.waitForGrant(waiter)
}

// runRolloutBesideUnlistedReplica restarts every voter with the current configuration, after a split has isolated the successor.
//
// Expected: the restored side grants only after the successor has been attested.
func runRolloutBesideUnlistedReplica(s *simulation) {
	waiter, successor, voters := s.delayRecoveryByUnlistedReplica()
	s.isolateNodes(newNodeSet(append(s.listGateways("a"), successor)...))
	for _, voter := range voters {
		voter.kill(never)
	}
	reloadConfig(s.nodes, s.config)
	for _, voter := range voters {
		voter.start()
	}
	s.runFor(s.getRecoveryTime())
	s.expectWaiting(waiter)
	successor.kill(never)
	s.moveOperator("b")
	s.attestStopped(successor)
	s.waitForGrant(waiter)
}

// runRecoveryWithOnlyReplacements restores images from before a replica's replacement. The operator
// installs the current configuration, stops and attests the restored replica, and deletes its table.
//
// Expected: the recovery ends with the replacement.
func runRecoveryWithOnlyReplacements(s *simulation) {
	waiter, _, _ := s.delayRecoveryByUnlistedReplica()
	reloadConfig(s.nodes, s.config)
	s.runFor(scriptDuration)
	restored := s.groups[0].nodes[0]
	restored.kill(never)
	s.moveOperator("b")
	s.attestStopped(restored)
	reloadConfig(s.nodes, s.buildConfigWithoutNodes(restored))
	s.runFor(s.getRecoveryTime())
	s.expectCondition(waiter.grant != nil, "there is a grant within %s of the attestation", s.getRecoveryTime())
}
