package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
)

// directedReconfigurations change configuration files and partitions during a global recovery.
var directedReconfigurations = []Scenario{
	{"reload-after-rollback", runReloadAfterRollback},
	{"reload-during-barrier", runReloadDuringBarrier},
	{"restart-during-barrier", runRestartDuringBarrier},
	{"removal-of-second-voter", runRemovalOfSecondVoter},
	{"voter-reboot-with-replicas-down", runVoterRebootWithReplicasDown},
	{"reboot-after-unrecorded-removal", runRebootAfterUnrecordedRemoval},
	{"reply-from-serving-member", runReplyFromServingMember},
	{"restored-founders-after-healing", runRestoredFoundersAfterHealing},
	{"backup-with-stopped-replica", runBackupWithStoppedReplica},
	{"disjoint-majorities", runDisjointMajorities},
	{"gateway-beside-replaced-leader", runGatewayBesideReplacedLeader},
}

// buildConfigWithout returns a configuration in which the nodes called names are no replicas.
func (s *simulation) buildConfigWithout(names ...string) *config.Config {
	edited := *s.config
	edited.Nodes = slices.Clone(edited.Nodes)
	for _, name := range names {
		n := edited.FindNode(name)
		n.Group, n.AdditionalGroups = "", nil
	}
	return &edited
}

func reloadConfig(nodes []*node, edited *config.Config) {
	for _, n := range nodes {
		n.config = edited
	}
}

func (s *simulation) waitForGlobalRecovery() {
	s.waitForCondition("the global log recovers", func() bool { return s.directory.Recovery == nil })
}

// runReloadAfterRollback restores the voters while one or two of five replicas are destroyed.
//
// Expected: they block the recovery until they are attested, even if the voters' configuration omits them.
func runReloadAfterRollback(s *simulation) {
	s.configureScript(5, 3, 3)
	s.needsWallClocks = true
	s.startScript()
	g, image, destroyedCount := s.groups[0], s.saveClusterImage(), 1+s.random.IntN(2)
	s.removeMembers(s.groups[1], s.groups[1].nodes[2:])
	s.runFor(2 * scriptDuration)
	for _, n := range g.nodes[5-destroyedCount:] {
		n.destroy()
	}
	s.rebootNodes(g.nodes...)
	s.rollBackDisks(s.global.nodes, image, true)
	s.forceLeader(g, g.nodes[:5-destroyedCount])
	reloadConfig(s.global.nodes, s.buildConfigWithout([]string{"a4", "a3"}[:destroyedCount]...))
	if s.runFor(s.getRecoveryTime()); s.directory.Recovery == nil {
		s.failCheck(checkHandover, "the global log recovered without a4")
	}
	s.attestAwaitedNodes()
	s.waitForGlobalRecovery()
	s.holdLock("b", scriptDuration)
}

// restoreFoundersBehindPartition grows group a from three replicas to five. Three of them serve behind
// a partition, and every other node is restored to before the growth. The two restored replicas also
// have their earlier configuration.
func (s *simulation) restoreFoundersBehindPartition() (running, others []*node, cuts []*rule) {
	s.configureScript(5, 1, 1)
	s.policies, s.needsWallClocks = []string{"pinned"}, true
	s.timing.DelegationDuration = 2 * scriptDuration // A grant outlasts a restart of the voters.
	s.startScript()
	g, founding := s.groups[0], s.buildConfigWithout("a3", "a4")
	s.removeMembers(g, g.nodes[3:])
	s.runFor(scriptDuration)
	image := s.saveClusterImage()
	for _, n := range g.nodes[3:] {
		s.addMember(g, n)
		s.waitForCondition("the new member votes", func() bool { return g.isVoting(n) })
	}
	s.transferLeadership(g, g.nodes[3])
	s.runFor(4 * scriptDuration)
	s.holdLock("a", s.timing.DelegationDuration)
	running = slices.Concat(g.nodes[2:], s.listGateways("a"))
	others = slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(running, n) })
	cuts = s.separateNodes(newNodeSet(running...), newNodeSet(others...), allKinds)
	s.rollBackDisks(others, image, true)
	g.nodes[0].config, g.nodes[1].config = founding, founding
	s.forceLeader(g, g.nodes[:2])
	s.runFor(s.getRecoveryTime())
	return running, others, cuts
}

// runRestoredFoundersAfterHealing ends the partition as the serving replicas reboot.
//
// Expected: the time until then does not count toward the wait, whichever configuration a0 and a1 have had.
func runRestoredFoundersAfterHealing(s *simulation) {
	_, _, cuts := s.restoreFoundersBehindPartition()
	g := s.groups[0]
	if s.random.drawBool(0.5) {
		reloadConfig(g.nodes[:2], s.config)
		s.runFor(s.getRecoveryTime())
	}
	s.rebootNodes(g.nodes[2:]...)
	s.removeRules(cuts...)
	s.separateNodes(newNodeSet(s.listGateways("a")...), allNodes, allKinds)
	reloadConfig([]*node{g.findLeader().node}, s.config)
	s.addRemoteContendersFor(4 * scriptDuration)
	s.waitForGlobalRecovery()
	s.addRemoteContendersFor(2 * scriptDuration)
}

// runReloadDuringBarrier deletes serving replicas from the configuration of running voters.
//
// Expected: the recovery waits again, so no contender is granted the lock beside the holder.
func runReloadDuringBarrier(s *simulation) { s.deleteServingMembers(func(*node) {}) }

// runRestartDuringBarrier also restarts or reboots those voters.
//
// Expected: the recovery waits again, so no contender is granted the lock beside the holder.
func runRestartDuringBarrier(s *simulation) {
	s.deleteServingMembers(drawItem(s.random, func(n *node) { n.kill(s.now) }, func(n *node) { s.rebootNodes(n) }))
}

// deleteServingMembers destroys the serving replicas, deletes a3 and a4 from the voters' configuration, and attests
// a2. Every other group has measured a whole wait against that set of replicas.
func (s *simulation) deleteServingMembers(restartVoter func(*node)) {
	s.restoreFoundersBehindPartition()
	founding := s.groups[0].nodes[0].config
	reloadConfig(slices.Concat(s.groups[1].nodes, s.groups[2].nodes), founding)
	s.runFor(s.timing.MaxClockDrift.AddMargin(protocol.MaxValidity) + 2*scriptDuration)
	for _, n := range s.groups[0].nodes[2:] {
		n.destroy()
	}
	reloadConfig(s.global.nodes, founding)
	for _, n := range s.global.nodes {
		restartVoter(n)
	}
	s.startRepairs()
	s.addRemoteContendersFor(4 * scriptDuration)
	s.waitForGlobalRecovery()
}

// runReplyFromServingMember gives a0 and a1 the current configuration, and lets them query a3 and a4.
//
// Expected: the restored side grants nothing while the running replicas' holder is valid.
func runReplyFromServingMember(s *simulation) {
	running, others, cuts := s.restoreFoundersBehindPartition()
	g := s.groups[0]
	reloadConfig(g.nodes[:2], s.config)
	s.removeRules(cuts...)
	s.separateNodes(newNodeSet(running...).without(newNodeSet(g.nodes[3:]...)), newNodeSet(others...), allKinds)
	s.separateNodes(newNodeSet(g.nodes[3:]...), newNodeSet(others...).without(newNodeSet(g.nodes[:2]...)), allKinds)
	s.separateNodes(newNodeSet(running...), newNodeSet(others...), raftKinds)
	s.runFor(s.getRecoveryTime())
	s.addRemoteContendersFor(2 * scriptDuration)
}

// runBackupWithStoppedReplica initializes the voters from a backup, and then cuts all power repeatedly.
//
// Expected: the cluster grants again without the destroyed replica, once that is attested.
func runBackupWithStoppedReplica(s *simulation) {
	s.startThreeGroupScript()
	backup := s.directory
	s.removeMembers(s.groups[1], s.groups[1].nodes[2:])
	s.runFor(2 * scriptDuration)
	s.groups[0].nodes[2].destroy()
	s.reinitializeNodes(s.global.nodes, backup)
	for range 4 {
		s.runFor(s.random.drawLogDuration(time.Second, 2*s.getRecoveryTime()))
		s.rebootNodes(s.nodes...)
	}
	s.startRepairs()
	s.runFor(s.getRecoveryTime())
	s.holdLock("b", scriptDuration)
}

// runRemovalOfSecondVoter removes two of three configured replicas.
//
// Expected: the second removal is rejected, because a barrier quorum could omit a sole voter.
func runRemovalOfSecondVoter(s *simulation) {
	s.configureScript(3, 1, 1)
	s.startScript()
	g := s.groups[0]
	s.removeMembers(g, g.nodes[2:])
	s.runFor(3 * scriptDuration)
	s.removeMember(g, g.nodes[1])
	if s.runFor(scriptDuration); !g.isMember(g.nodes[1]) {
		s.failCheck(checkDurability, "a0 is the only voter of 3 configured replicas")
	}
}

// runVoterRebootWithReplicasDown reboots the voters while two of a running group's five replicas are destroyed.
//
// Expected: the global log recovers without a barrier quorum, and the holder keeps the lock.
func runVoterRebootWithReplicasDown(s *simulation) {
	s.configureScript(5, 1, 1)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	_, followers := s.splitMembers(s.groups[0])
	for _, n := range followers[:2] {
		n.destroy()
	}
	s.runFor(scriptDuration)
	s.rebootNodes(s.global.nodes...)
	s.runFor(2 * scriptDuration)
	s.waitForGlobalRecovery()
	s.requireHeld(held)
}

// runDisjointMajorities restores two removed replicas, which elect a leader while they cannot reach the
// remaining one.
//
// Expected: they give up their leader once they reach it.
func runDisjointMajorities(s *simulation) {
	s.configureScript(3, 1, 1)
	s.startScript()
	g := s.groups[0]
	s.removeMembers(g, g.nodes[:1])
	s.runFor(scriptDuration)
	image := s.saveClusterImage()
	s.addMember(g, g.nodes[0])
	s.waitForCondition("the new member votes", func() bool { return g.isVoting(g.nodes[0]) })
	s.shrinkToFounder(g)
	s.runFor(scriptDuration)
	held := s.holdLock("a", scriptDuration)
	cuts := s.separateNodes(newNodeSet(g.nodes[1:]...), newNodeSet(append(s.listGateways("a"), g.nodes[0])...), allKinds)
	s.rollBackDisks(g.nodes[1:], image, true)
	s.forceLeader(g, g.nodes[1:])
	s.runFor(2 * scriptDuration)
	s.removeRules(cuts...)
	s.runFor(2 * scriptDuration)
	if leader := g.findLeader(); leader.node != g.nodes[0] {
		s.failCheck(checkLiveness, "%s leads an obsolete membership", leader)
	}
	s.requireHeld(held)
}

// runRebootAfterUnrecordedRemoval leaves one of two recorded voters. The removed one runs, without a marker.
//
// Expected: the group grants again without an operator.
func runRebootAfterUnrecordedRemoval(s *simulation) {
	s.configureScript(2, 1, 1)
	s.policies = []string{"pinned"}
	s.startScript()
	g := s.groups[0]
	reports := s.dropMessages(newNodeSet(g.nodes...), allNodes, kindVoterReport)
	s.removeMembers(g, g.nodes[1:])
	s.holdLock("a", scriptDuration)
	s.rebootNodes(g.nodes...)
	s.removeRules(reports)
	s.holdLock("b", scriptDuration)
}

// runGatewayBesideReplacedLeader starts a replaced replica with its earlier disk and file, and then cuts off its successor briefly.
//
// Expected: the gateways return to the successor.
func runGatewayBesideReplacedLeader(s *simulation) {
	s.configureScript(1, 1, 1)
	s.policies, s.hasSpares, s.hasSeparateVoters = []string{"pinned"}, true, true
	s.startScript()
	g, image := s.groups[0], s.saveClusterImage()
	s.addSpare(g)
	s.waitForCondition("the new member votes", func() bool { return g.isVoting(g.getSpare()) })
	s.removeMembers(g, g.nodes[:1])
	s.runFor(scriptDuration)
	s.rollBackDisks(g.nodes[:1], image, true)
	reloadConfig(g.nodes[:1], s.buildConfigWithout(g.getSpare().Name))
	s.runFor(scriptDuration)
	cuts := s.isolateNodes(newNodeSet(g.getSpare()))
	s.runFor(scriptDuration / 2)
	s.removeRules(cuts...)
	waiter := s.addWaiter("b")
	s.runFor(time.Minute)
	if waiter.grant == nil {
		s.failCheck(checkLiveness, "there was no grant within 1 min")
	}
	g.nodes[0].destroy()
	s.finishScript()
}
