package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
)

var directedRollbacks = []Scenario{
	{"second-group-rollback", runSecondGroupRollback},
	{"second-cluster-rollback", runSecondClusterRollback},
	{"restored-founder", runRestoredFounder},
	{"restored-founder-and-config", runRestoredFounderAndConfig},
	{"restored-founder-and-voter-reboot", runRestoredFounderAndVoterReboot},
	{"restored-founder-and-voters", runRestoredFounderAndVoters},
	{"restored-removed-members", runRestoredRemovedMembers},
	{"group-from-earlier-global-log", runGroupFromEarlierGlobalLog},
	{"majority-from-abandoned-timeline", runMajorityFromAbandonedTimeline},
	{"contradiction-after-leader-change", runContradictionAfterLeaderChange},
	{"single-attestation", runSingleAttestation},
	{"reboot-during-maintenance", runRebootDuringMaintenance},
	{"copied-disk", runCopiedDisk},
	{"complete-power-failure", runCompletePowerFailure},
	{"power-failure-with-machines-down", runPowerFailureWithMachinesDown},
	{"leader-change-after-attestation", func(s *simulation) { s.runPowerFailure(3, true) }},
	{"expired-attestation", runExpiredAttestation},
	{"partial-power-failure", runPartialPowerFailure},
}

// rebootNodes cuts the power of nodes briefly. Their disks stay intact.
func (s *simulation) rebootNodes(nodes ...*node) {
	for _, n := range nodes {
		n.cutPower(s.now + 2*exchangeTime)
	}
}

// runSecondGroupRollback restores a group from an older image, and then from a newer
// one, whose terms exceed those of the markers.
//
// Expected: each grant starts after the previous one has ended, and has a higher token.
func runSecondGroupRollback(s *simulation) {
	s.configureScript(3, 1, 1)
	s.startScript()
	g, olderImage := s.groups[0], s.saveClusterImage()
	for range 2 {
		s.rebootNodes(g.nodes...)
		s.runFor(3 * scriptDuration)
	}
	s.startMove("a")
	s.runFor(scriptDuration)
	s.waitForOwner("a")
	newerImage := s.saveClusterImage()
	s.holdLock("a", scriptDuration)
	s.rollBackDisks(g.nodes, olderImage, false)
	s.runFor(2 * time.Second)
	s.rollBackDisks(g.nodes, newerImage, false)
	s.holdLock("a", scriptDuration)
}

// runSecondClusterRollback does the same to every node, with a complete recovery in between.
//
// Expected: each grant starts after the previous one has ended, and has a higher token.
func runSecondClusterRollback(s *simulation) {
	s.configureScript(3, 1, 1)
	s.needsWallClocks = true
	s.startScript()
	olderImage := s.saveClusterImage()
	for range 2 {
		s.rebootNodes(s.nodes...)
		s.runFor(scriptDuration)
	}
	s.waitUntil(s.checkLocksFree)
	newerImage := s.saveClusterImage()
	s.rollBackDisks(s.nodes, olderImage, false)
	s.holdLock("a", scriptDuration)
	s.rollBackDisks(s.nodes, newerImage, false)
	s.holdLock("a", scriptDuration)
}

// removeMembers returns once none of nodes is a member of g.
func (s *simulation) removeMembers(g *group, nodes []*node) {
	for _, n := range nodes {
		s.waitForCondition("the member is removed", func() bool {
			s.removeMember(g, n)
			s.runFor(time.Second)
			return !g.isMember(n)
		})
	}
}

// shrinkToFounder leaves g with its first node, as if that node had founded it alone.
func (s *simulation) shrinkToFounder(g *group) {
	s.removeMembers(g, g.nodes[2:])
	s.runFor(s.timing.DelegationDuration) // The last removal waits for up to two changes of terms, which can exceed one timeout.
	var removedNames []string
	for _, n := range g.nodes[2:] {
		removedNames = append(removedNames, n.Name)
	}
	reloadConfig(g.nodes[:2], s.buildConfigWithout(removedNames...))
	s.removeMembers(g, g.nodes[1:2])
	reloadConfig(g.nodes[:2], s.config)
}

// growFromOneReplica reduces group a to one replica, and adds two. It returns the
// founder's configuration, and an image from before the growth.
func (s *simulation) growFromOneReplica() (*config.Config, clusterImage) {
	s.configureScript(3, 1, 1)
	s.policies = []string{drawItem(s.random, "any-peer", "pinned")}
	s.startScript()
	g, founding := s.groups[0], s.buildConfigWithout("a1", "a2")
	s.shrinkToFounder(g)
	s.runFor(scriptDuration)
	image := s.saveClusterImage()
	for _, n := range g.nodes[1:] {
		s.addMember(g, n)
		s.waitForCondition("the new member votes", func() bool { return g.isVoting(n) })
	}
	s.transferLeadership(g, g.nodes[1])
	s.runFor(4 * scriptDuration)
	return founding, image
}

// restoreIsolatedFounder restores the founder of group a, and separates it from the other
// replicas and their gateway.
func (s *simulation) restoreIsolatedFounder(image clusterImage) (cuts []*rule) {
	g := s.groups[0]
	s.rollBackDisks(g.nodes[:1], image, true)
	return s.separateNodes(newNodeSet(g.nodes[0]), newNodeSet(slices.Concat(g.nodes[1:], s.listGateways("a"))...), allKinds)
}

func (s *simulation) addRemoteContendersFor(duration time.Duration) {
	for endsAt := s.now + duration; s.now < endsAt; s.runFor(10 * exchangeTime) {
		s.addContender("b")
	}
}

// runRestoredFounder restores a disk on which the founder is the only member.
//
// Expected: it waits for the others and catches up, and the holder keeps the lock.
func runRestoredFounder(s *simulation) {
	_, image := s.growFromOneReplica()
	held := s.holdLock("a", scriptDuration)
	cuts := s.restoreIsolatedFounder(image)
	s.addRemoteContendersFor(3 * scriptDuration)
	s.removeRules(cuts...)
	s.waitUntil(s.checkMembersVote)
	s.runFor(2 * scriptDuration)
	s.requireHeld(held)
}

// runRestoredFounderAndConfig also restores the founder's configuration file, so it elects
// itself. The running replicas reach no voter and receive no directory, and region b reaches only the founder.
//
// Expected: the table is not dropped, and the holder keeps the lock.
func runRestoredFounderAndConfig(s *simulation) {
	founding, image := s.growFromOneReplica()
	g, held := s.groups[0], s.holdLock("a", scriptDuration)
	tableID := s.getScriptNamespace().TableId
	s.restoreIsolatedFounder(image)
	g.nodes[0].config = founding
	s.dropMessages(allNodes, newNodeSet(g.nodes[1:]...), kindDirectory)
	s.separateNodes(newNodeSet(s.global.nodes...), newNodeSet(g.nodes[1:]...), allKinds)
	s.separateNodes(newNodeSet(s.listGateways("b")...), newNodeSet(g.nodes[1:]...), allKinds)
	obsoleteView := s.dropMessages(allNodes, newNodeSet(g.nodes[0]), allKinds)
	s.runFor(2 * scriptDuration)
	s.removeRules(obsoleteView)
	s.addRemoteContendersFor(4 * scriptDuration)
	s.requireHeld(held)
	if s.getScriptNamespace().TableId != tableID {
		s.failCheck(checkHandover, "the table of %s was dropped during %s", scriptNamespace, held)
	}
}

// runRestoredFounderAndVoterReboot reboots the voters while only the restored founder of
// group a can report to them. The other replicas keep serving their own gateway.
//
// Expected: the restored side grants nothing while the running replicas' holder is valid.
func runRestoredFounderAndVoterReboot(s *simulation) {
	s.runGlobalRecoveryWithRestoredFounder(func(clusterImage) { s.rebootNodes(s.global.nodes...) })
}

// runRestoredFounderAndVoters restores the voters instead, so their record lists only the founder.
//
// Expected: the restored side grants nothing while the running replicas' holder is valid.
func runRestoredFounderAndVoters(s *simulation) {
	s.runGlobalRecoveryWithRestoredFounder(func(image clusterImage) { s.rollBackDisks(s.global.nodes, image, true) })
}

func (s *simulation) runGlobalRecoveryWithRestoredFounder(restartVoters func(clusterImage)) {
	s.needsWallClocks = true
	founding, image := s.growFromOneReplica()
	g := s.groups[0]
	s.holdLock("a", scriptDuration)
	s.rollBackDisks(g.nodes[:1], image, true)
	g.nodes[0].config = founding
	running := slices.Concat(g.nodes[1:], s.listGateways("a"))
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(running, n) })
	s.separateNodes(newNodeSet(running...), newNodeSet(others...), allKinds)
	restartVoters(image)
	s.runFor(s.getRecoveryTime())
	s.addRemoteContendersFor(4 * scriptDuration)
}

// runRestoredRemovedMembers shrinks group a from five replicas to three. It restores the voters, one
// member and both removed nodes to before that, while the other two members serve behind a partition.
//
// Expected: the restored side grants nothing while the running replicas' holder is valid. It grants once
// the partition has ended.
func runRestoredRemovedMembers(s *simulation) {
	s.configureScript(5, 1, 1)
	s.policies, s.needsWallClocks = []string{"pinned"}, true
	s.startScript()
	g, image := s.groups[0], s.saveClusterImage()
	s.removeMembers(g, g.nodes[1:3])
	s.transferLeadership(g, g.nodes[3])
	s.runFor(4 * scriptDuration)
	s.holdLock("a", scriptDuration)
	running := slices.Concat(g.nodes[3:], s.listGateways("a"))
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(running, n) })
	cuts := s.separateNodes(newNodeSet(running...), newNodeSet(others...), allKinds)
	// If the other groups are restored too, none of them reveals the rollback.
	s.rollBackDisks(drawItem(s.random, others, slices.Concat(g.nodes[:3], s.global.nodes)), image, true)
	if s.random.drawBool(0.5) {
		s.runFor(4 * scriptDuration)
		s.rebootNodes(s.global.nodes...)
	}
	s.forceLeader(g, g.nodes[:3])
	s.runFor(s.getRecoveryTime())
	s.addRemoteContendersFor(4 * scriptDuration)
	s.removeRules(cuts...)
	s.addRemoteContendersFor(2 * scriptDuration)
	s.waitForCondition("the global log recovers", func() bool { return s.directory.Recovery == nil })
	s.holdLock("b", scriptDuration)
}

func (s *simulation) startThreeGroupScript() {
	s.configureScript(3, 3, 3)
	s.needsWallClocks = true
	s.startScript()
}

// runGroupFromEarlierGlobalLog restores group c to before the voters were initialized
// again.
//
// Expected: the holder keeps the lock, also through a move to group c.
func runGroupFromEarlierGlobalLog(s *simulation) {
	s.startThreeGroupScript()
	image := s.saveClusterImage()
	s.reinitializeNodes(s.global.nodes, s.directory)
	s.runFor(s.getRecoveryTime())
	held := s.holdLock("a", scriptDuration)
	s.rollBackDisks(s.groups[2].nodes, image, true)
	s.runFor(4 * scriptDuration)
	s.startMove("c")
	s.waitForOwner("c")
	s.runFor(scriptDuration)
	s.requireHeld(held)
}

// runContradictionAfterLeaderChange restores the voters and group b to before b has registered a new history, which
// group a has applied. The global leader changes between b's report and a's contradiction, which has b's later record.
//
// Expected: the cluster grants again without an attestation.
func runContradictionAfterLeaderChange(s *simulation) {
	s.configureScript(1, 1)
	s.needsWallClocks = true
	s.startScript()
	first, second, image := s.groups[0], s.groups[1], s.saveClusterImage()
	s.rebootNodes(second.nodes...)
	s.waitForCondition("group b has a new history", func() bool { return directory.FindGroup(s.directory, second.name).HistoryId != 0 })
	s.runFor(time.Second)
	firstNodes := newNodeSet(first.nodes...)
	cuts := s.separateNodes(firstNodes, allNodes.without(firstNodes), allKinds)
	s.rollBackDisks(slices.Concat(s.global.nodes, second.nodes), image, false)
	s.waitForCondition("group b has reported", func() bool {
		leader := s.global.findLeader()
		return leader != nil && directory.FindRecoveryGroup(leader.voter.Directory().GetRecovery(), second.name).GetReported()
	})
	s.runFor(time.Second)
	s.global.findLeader().node.kill(s.now + time.Second)
	s.runFor(2 * time.Second)
	s.removeRules(cuts...)
	s.holdLock("a", scriptDuration)
}

// runMajorityFromAbandonedTimeline restores two replicas to a timeline that an earlier
// restore has abandoned, while the third keeps running.
//
// Expected: every member votes again, and each grant starts after the previous one has ended, and has a
// higher token.
func runMajorityFromAbandonedTimeline(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies = []string{"pinned"}
	s.startScript()
	g, olderImage := s.groups[0], s.saveClusterImage()
	s.rebootNodes(g.nodes...)
	s.holdLock("a", scriptDuration)
	newerImage := s.saveClusterImage()
	s.rollBackDisks(g.nodes, olderImage, true)
	s.holdLock("a", scriptDuration)
	s.rollBackDisks(g.nodes[1:], newerImage, true)
	s.waitUntil(s.checkMembersVote)
	s.holdLock("a", scriptDuration)
}

// runSingleAttestation reboots the voters while group c is destroyed.
//
// Expected: one attestation ends the wait for that group.
func runSingleAttestation(s *simulation) {
	s.startThreeGroupScript()
	for _, n := range s.groups[2].nodes {
		n.destroy()
	}
	s.rebootNodes(s.global.nodes...)
	s.runFor(3 * scriptDuration)
	s.attestDestroyed(&meridianv1.AttestDestroyed{Group: "c"})
	s.waitForCondition("the global log recovers", func() bool { return s.directory.Recovery == nil })
}

// runRebootDuringMaintenance leaves one of three replicas with a marker, and one without. recover_by_machines is off.
//
// Expected: those two grant again only once the third is attested as stopped, and the third's return costs no lock.
func runRebootDuringMaintenance(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies, s.hasUniqueIDs = []string{"pinned"}, false
	s.startScript()
	s.holdLock("a", scriptDuration)
	order := s.random.Perm(3)
	s.groups[0].nodes[order[0]].kill(time.Hour)
	s.runFor(time.Second)
	s.rebootNodes(s.groups[0].nodes[order[1]])
	s.runFor(3 * scriptDuration)
	s.expectNoLeader(s.groups[0])
	s.attestStopped(s.groups[0].nodes[order[0]])
	held := s.holdLock("a", scriptDuration)
	s.requireReturnKeepsLock(held)
}

// runCopiedDisk starts a copy of a0's disk on another machine, while a2 is cut off. The original machine may
// be serving with a2.
//
// Expected: the copy and a1 do not recover until a2 answers, or an operator attests both a2 and a0's first machine.
func runCopiedDisk(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies = []string{"pinned"}
	s.startScript()
	g := s.groups[0]
	copied, isolated := g.nodes[0], newNodeSet(g.nodes[2])
	moveDisk := func(hardwareID string) {
		copied.disk.HardwareIDs = []string{hardwareID}
		s.rebootNodes(copied)
	}
	moveDisk("original")
	s.runFor(scriptDuration)
	cuts := s.separateNodes(isolated, allNodes, allKinds)
	moveDisk("copy")
	s.runFor(5 * scriptDuration)
	if leader := g.findLeader(); leader != nil {
		s.failCheck(checkDurability, "%s was elected with a copy of a disk", leader)
	}
	if s.random.drawBool(0.5) {
		g.nodes[2].cutPower(time.Hour)
		s.attestStopped(g.nodes[2])
		s.runFor(3 * scriptDuration)
		s.expectNoLeader(g)
		s.attestStopped(copied)
	} else {
		s.removeRules(cuts...)
	}
	s.holdLock("b", scriptDuration)
	s.runFor(scriptDuration) // The copy recovers, so its next reboot is an ordinary one.
	g.nodes[2].cutPower(time.Hour)
	s.rebootNodes(copied)
	s.runFor(time.Second)
	s.attestStopped(g.nodes[2])
	s.holdLock("b", scriptDuration)
}

func (s *simulation) requireReturnKeepsLock(held *grant) {
	for _, n := range s.nodes {
		n.start()
	}
	s.waitUntil(s.checkMembersVote)
	s.runFor(held.ttl)
	s.requireHeld(held)
	s.finishScript()
}

// runCompletePowerFailure lets every machine return, and changes the global leader during the wait.
//
// Expected: the first grant comes within 30 s, without an operator.
func runCompletePowerFailure(s *simulation) { s.runPowerFailure(0, true) }

// runPowerFailureWithMachinesDown leaves one machine of each region down.
//
// Expected: the first grant comes within 30 s of one attestation, and the machines' return costs no lock.
func runPowerFailureWithMachinesDown(s *simulation) { s.runPowerFailure(3, false) }

// runPowerFailure uses the default timing. A late first grant is reported after all other checks have passed.
func (s *simulation) runPowerFailure(missingCount int, changesLeader bool) {
	const maxTimeOnServerClocks = 30 * time.Second
	s.configureScript(3, 3, 3)
	s.timing, s.needsWallClocks, s.hasSeparateVoters, s.votersPerRegion = config.DefaultTiming(), true, false, 3
	s.startScript()
	s.holdLock("a", s.timing.DelegationDuration)
	for _, n := range s.nodes {
		n.wallClockError = s.random.drawDuration(-maxWallClockSkew, maxWallClockSkew)
	}
	var missingNodes []*node
	for _, g := range s.groups[:missingCount] {
		missingNodes = append(missingNodes, drawItem(s.random, g.nodes...))
		missingNodes[len(missingNodes)-1].cutPower(time.Hour)
	}
	s.rebootNodes(s.nodes...)
	startedAt := s.now
	if s.runFor(15 * time.Second); missingCount > 0 {
		s.expectNoLeader(s.global)
		s.attestStopped(missingNodes...)
		startedAt = s.now
		s.runFor(15 * time.Second)
	}
	if changesLeader {
		s.global.findLeader().node.kill(s.now)
	}
	held := s.holdLock("a", scriptDuration)
	elapsed := s.now - startedAt
	s.requireReturnKeepsLock(held)
	if float64(elapsed)*float64(1-s.timing.MaxClockDrift) > float64(maxTimeOnServerClocks) {
		s.failCheck(checkLiveness, "the first grant came %s after the power failure or the attestation", elapsed)
	}
}
