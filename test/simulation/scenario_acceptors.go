package simulation

import (
	"slices"
	"time"
)

// stopOneMachinePerRegion kills one replica of each group until the script ends.
func (s *simulation) stopOneMachinePerRegion() {
	for _, g := range s.groups[:len(s.groupSizes)] {
		drawItem(s.random, g.nodes...).kill(s.faultsEndAt)
	}
}

// runSplitWithoutVoters leaves regions a and b with no voter and no third region,
// and restarts each replica of b in turn, and then all of them together.
//
// Expected: the holder keeps the lock through the single restarts, and region a grants again after the
// last.
func runSplitWithoutVoters(s *simulation) {
	s.configureScript(3, 3, 1)
	s.startScript()
	held, thirdRegion := s.holdLock("a", scriptDuration), s.selectRegion("c")
	s.isolateNodes(thirdRegion)
	for _, n := range s.global.nodes {
		n.kill(s.faultsEndAt)
	}
	for _, n := range s.groups[1].nodes {
		n.kill(s.now + scriptDuration)
		s.runFor(scriptDuration + time.Second)
	}
	s.requireHeld(held)

	s.releaseLock(held)
	for _, n := range s.groups[1].nodes {
		n.kill(s.now)
	}
	s.waitForPromiseExpiry()
	s.holdLock("a", scriptDuration)
	s.finishScript()
}

// runTakeoverWithMachinesDown cuts off the owner while one machine of every region,
// with its replica and its voter, is down.
//
// Expected: another region takes over once the promises have expired.
func runTakeoverWithMachinesDown(s *simulation) {
	s.configureScript(3, 3, 3, 3, 3)
	s.witnessCount, s.hasSeparateVoters, s.votersPerRegion = 2, false, 3
	s.startScript()
	s.stopOneMachinePerRegion()
	s.holdLock("a", scriptDuration)
	s.isolateNodes(s.selectRegion("a"))
	s.waitForPromiseExpiry()
	s.runFor(time.Second)
	if s.getScriptNamespace().Group == "a" {
		s.failCheck(checkLiveness, "region a was not taken over after its promises had expired")
	}
	s.holdLock("b", scriptDuration)
	s.finishScript()
}

// runMinorityOfAcceptors lets the owner renew at two of three acceptors in regions
// b and c, and then at one of three.
//
// Expected: the holder keeps the lock in the first case, and loses it to a takeover in the second.
func runMinorityOfAcceptors(s *simulation) {
	s.configureScript(1, 3, 3)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	dropRenewals := func(index int) {
		s.dropMessages(s.selectRegion("a"), newNodeSet(s.groups[1].nodes[index], s.groups[2].nodes[index]), kindLeaseRequest)
	}
	s.dropMessages(allNodes, s.selectRegion("a"), kindDirectory)
	dropRenewals(0)
	s.waitForPromiseExpiry()
	s.requireHeld(held)
	dropRenewals(1)
	s.waitForOwner("b", "c")
	s.expectLost(held)
	s.finishScript()
}

// runForgottenConfirmation offers the old owner two acceptors of region b: one that
// has missed the takeover, and one that confirmed it and restarts from an old disk.
//
// Expected: the old owner gets no lease, and grants nothing.
func runForgottenConfirmation(s *simulation) {
	s.configureScript(1, 3, 1)
	s.startScript()
	_, followers := s.splitMembers(s.groups[1])
	lagging, restored := followers[0], followers[1]
	restored.saveDiskImage()
	s.separateNodes(newNodeSet(lagging), allNodes, raftKinds)
	renewals, _ := s.takeOverUnnoticed()
	s.separateNodes(newNodeSet(restored), allNodes, raftKinds)
	s.restoreLastImage(restored)
	s.expectWaiting(s.resumeOldOwner(renewals))
	s.finishScript()
}

// runConfirmationOfLostLog initializes the group of region c again after it has
// confirmed a takeover. Its new log applies the directory of a lagging voter.
//
// Expected: the old owner gets no lease, and grants nothing.
func runConfirmationOfLostLog(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	lost, laggingVoter := s.groups[2], newNodeSet(s.nodesByName["c-voter"])
	s.separateNodes(laggingVoter, allNodes, raftKinds)
	renewals, _ := s.takeOverUnnoticed()
	s.dropMessages(allNodes.without(laggingVoter), newNodeSet(lost.nodes...), kindDirectory)
	lost.nodes[0].kill(s.faultsEndAt)
	s.reinitializeGroup(lost)
	lost.nodes[0].start()
	s.expectWaiting(s.resumeOldOwner(renewals))
	s.finishScript()
}

// runUnstoredRevocation shows the revocation to the replicas of region b while their
// log cannot commit. They restart without it, and renew the owner's lease again.
//
// Expected: they have not confirmed the expiry, so there is no takeover, and the owner grants again.
func runUnstoredRevocation(s *simulation) {
	s.configureScript(1, 3, 1)
	s.startScript()
	owner, replicas := s.selectRegion("a"), newNodeSet(s.groups[1].nodes...)
	s.dropMessages(allNodes, owner, kindDirectory)
	consensus, renewals := s.dropMessages(replicas, replicas, raftKinds), s.dropMessages(owner, allNodes, kindLeaseRequest)
	s.waitForPromiseExpiry()
	s.runFor(time.Second)
	s.dropMessages(allNodes, replicas, kindDirectory)
	s.removeRules(consensus)
	for _, n := range s.groups[1].nodes {
		n.kill(s.now)
	}
	s.expectGranted(s.resumeOldOwner(renewals))
	s.expectOwner("a")
	s.finishScript()
}

// runRebuiltPeer cuts off regions a and b together, and initializes the group of b
// again on the other side. The global leader cannot know that the old replica of b
// has stopped renewing the lease of a, so it must wait for a itself.
//
// Expected: there is no takeover during that partition, but there is one during a later isolation of region
// a.
func runRebuiltPeer(s *simulation) {
	s.configureScript(1, 1, 1)
	s.witnessCount = 2
	if s.random.drawBool(0.5) {
		s.policies = []string{"any-peer", "any-peer"} // Its namespace keeps the new log of b unregistered.
	}
	s.startScript()
	smallSide := s.selectRegion("a").with(s.selectRegion("b")).without(newNodeSet(s.groups[1].nodes...))
	cuts := s.isolateNodes(smallSide)
	s.reinitializeGroup(s.groups[1])
	s.runFor(4 * scriptDuration)
	if s.getScriptNamespace().Group != "a" {
		s.failCheck(checkHandover, "the new log of group b confirmed an expiry for the old one")
	}

	s.removeRules(cuts...)
	s.runFor(4 * scriptDuration)
	s.isolateNodes(s.selectRegion("a"))
	s.waitForOwner("b", "c")
	s.finishScript()
}

// runWitnessRestartsWithoutQuorum restarts the witnesses in turn, for longer than a marker lasts, while no other voter runs.
//
// Expected: the holder keeps the lock.
func runWitnessRestartsWithoutQuorum(s *simulation) {
	s.configureScript(1, 1)
	s.policies, s.witnessCount = []string{"majority"}, 2
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	for _, n := range s.global.nodes[:2] {
		n.kill(s.faultsEndAt)
	}
	for _, n := range slices.Repeat(s.listRegionNodes(witnessRegion), 6) {
		n.kill(s.now + exchangeTime)
		s.runFor(scriptDuration)
	}
	s.requireHeld(held)
	s.finishScript()
}

// runRebootedPeers reboots the replicas of every region except the owner's.
//
// Expected: the holder keeps the lock.
func runRebootedPeers(s *simulation) {
	s.configureScript(1, 3, 3)
	s.timing.DelegationDuration = 3 * scriptDuration // It outlasts the elections.
	s.startScript()
	held := s.holdLock("a", s.timing.DelegationDuration)
	s.rebootNodes(slices.Concat(s.groups[1].nodes, s.groups[2].nodes)...)
	s.runFor(2 * s.timing.DelegationDuration)
	s.requireHeld(held)
	s.finishScript()
}

// runRebootedPeersWithVoters reboots every machine outside the owner's region, and so a majority of the voters.
//
// Expected: the holder keeps the lock.
func runRebootedPeersWithVoters(s *simulation) {
	s.startDefaultTimingScript(3)
	held := s.holdLock("a", probeTTL)
	s.rebootNodes(s.selectNodes(s.selectRegion("b").with(s.selectRegion("c")).contains)...)
	s.runFor(2 * s.timing.DelegationDuration)
	s.requireHeld(held)
	s.finishScript()
}

// runConfirmationOfRestoredVoters restores region c and the voters to before a takeover. The new owner is cut off, so it contradicts nothing.
//
// Expected: the old owner gets no lease, and grants nothing.
func runConfirmationOfRestoredVoters(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	image := s.saveClusterImage()
	renewals, _ := s.takeOverUnnoticed()
	owner := s.findGroup(s.getScriptNamespace().GetGroup())
	restored := slices.DeleteFunc(slices.Concat(s.global.nodes, s.groups[1].nodes, s.groups[2].nodes), newNodeSet(owner.nodes...).contains)
	s.isolateNodes(newNodeSet(owner.nodes...))
	s.rollBackDisks(restored, image, true)
	s.runFor(2 * scriptDuration)
	s.expectWaiting(s.resumeOldOwner(renewals))
}

// runConfirmationOfRestoredPeer restores region c to before it confirmed a takeover. It reaches only a lagging voter.
//
// Expected: the old owner gets no lease, and grants nothing.
func runConfirmationOfRestoredPeer(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	restored, laggingVoter, image := s.groups[2].nodes, newNodeSet(s.nodesByName["c-voter"]), s.saveClusterImage()
	s.separateNodes(laggingVoter, allNodes, raftKinds)
	renewals, _ := s.takeOverUnnoticed()
	s.dropMessages(allNodes.without(laggingVoter), newNodeSet(restored...), allKinds&^kindLeaseRequest)
	s.rollBackDisks(restored, image, true)
	s.runFor(2 * time.Second)
	s.expectWaiting(s.resumeOldOwner(renewals))
}
