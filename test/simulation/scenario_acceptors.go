package simulation

import "time"

// stopOneMachinePerRegion kills one replica of each group until the script ends.
func (s *simulation) stopOneMachinePerRegion() {
	for _, g := range s.groups[:len(s.groupSizes)] {
		drawItem(s.random, g.nodes...).kill(s.faultsEndAt)
	}
}

// runSplitWithoutVoters leaves regions a and b with no voter and no third region,
// and restarts each replica of b in turn, and then all of them together.
func (s *simulation) runSplitWithoutVoters() {
	s.configureScript(3, 3, 1)
	s.startScript()
	held, thirdRegion := s.holdLock("a", scriptDuration), s.selectRegion("c")
	s.separateNodes(thirdRegion, ^thirdRegion, allKinds)
	for _, n := range s.global.nodes {
		n.kill(s.faultsEndAt)
	}
	for _, n := range s.groups[1].nodes {
		n.kill(s.now + scriptDuration)
		s.runFor(scriptDuration + time.Second)
	}
	s.requireHeld(held)

	held.client.runStep(func() { held.release("") })
	for _, n := range s.groups[1].nodes {
		n.kill(s.now)
	}
	s.waitForPromiseExpiry()
	s.holdLock("a", scriptDuration)
	s.finishScript()
}

// runTakeoverWithMachinesDown cuts off the owner while one machine of every region,
// with its replica and its voter, is down.
func (s *simulation) runTakeoverWithMachinesDown() {
	s.configureScript(3, 3, 3, 3, 3)
	s.witnessCount, s.hasSeparateVoters, s.votersPerRegion = 2, false, 3
	s.startScript()
	s.stopOneMachinePerRegion()
	s.holdLock("a", scriptDuration)
	s.separateNodes(s.selectRegion("a"), ^s.selectRegion("a"), allKinds)
	s.waitForPromiseExpiry()
	s.runFor(time.Second)
	if s.getScriptNamespace().Group == "a" {
		s.failCheck(checkLiveness, "region a was not taken over after its promises had expired")
	}
	s.holdLock("b", scriptDuration)
	s.finishScript()
}

// runMinorityOfAcceptors lets the owner renew at two of three acceptors in regions
// b and c, which must keep the lease, and then at one of three, which must not.
func (s *simulation) runMinorityOfAcceptors() {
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
	s.finishScript()
}

// runForgottenConfirmation offers the old owner two acceptors of region b: one that
// has missed the takeover, and one that confirmed it and restarts from an old disk.
func (s *simulation) runForgottenConfirmation() {
	s.configureScript(1, 3, 1)
	s.startScript()
	_, followers := s.splitMembers(s.groups[1])
	lagging, restored := followers[0], followers[1]
	restored.saveDiskImage()
	s.separateNodes(newNodeSet(lagging), allNodes, raftKinds)
	renewals, _ := s.takeOverUnnoticed()
	s.separateNodes(newNodeSet(restored), allNodes, raftKinds)
	s.restoreLastImage(restored)
	s.resumeOldOwner(renewals)
}

// runConfirmationOfLostLog initializes the group of region c again after it has
// confirmed a takeover. Its new log adopts the directory of a lagging voter.
func (s *simulation) runConfirmationOfLostLog() {
	s.configureScript(1, 1, 1)
	s.startScript()
	lost, laggingVoter := s.groups[2], newNodeSet(s.nodesByName["c-voter"])
	s.separateNodes(laggingVoter, allNodes, raftKinds)
	renewals, _ := s.takeOverUnnoticed()
	s.dropMessages(^laggingVoter, newNodeSet(lost.nodes...), kindDirectory)
	lost.nodes[0].kill(s.faultsEndAt)
	s.reinitializeGroup(lost)
	lost.nodes[0].start()
	s.resumeOldOwner(renewals)
}

// runUnstoredRevocation shows the revocation to the replicas of region b while their
// log cannot commit. They restart without it, and renew the owner's lease again.
func (s *simulation) runUnstoredRevocation() {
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
	s.resumeOldOwner(renewals)
}

// runRebuiltPeer cuts off regions a and b together, and initializes the group of b
// again on the other side. The global leader cannot know that the old replica of b
// has stopped renewing the lease of a, so it must wait for a itself.
func (s *simulation) runRebuiltPeer() {
	s.configureScript(1, 1, 1)
	s.witnessCount = 2
	if s.random.drawBool(0.5) {
		s.policies = []string{"any-peer", "any-peer"} // Its namespace keeps the new log of b unregistered.
	}
	s.startScript()
	smallSide := s.selectRegion("a") | s.selectRegion("b")&^newNodeSet(s.groups[1].nodes...)
	cuts := s.separateNodes(smallSide, ^smallSide, allKinds)
	s.reinitializeGroup(s.groups[1])
	s.runFor(4 * scriptDuration)
	if s.getScriptNamespace().Group != "a" {
		s.failCheck(checkHandover, "the new log of group b confirmed an expiry for the old one")
	}

	s.removeRules(cuts...)
	s.runFor(4 * scriptDuration)
	s.separateNodes(s.selectRegion("a"), ^s.selectRegion("a"), allKinds)
	s.waitForOwner("b", "c")
	s.finishScript()
}
