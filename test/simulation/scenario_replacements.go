package simulation

import "time"

// yieldToRestoredReplica restores images from before a replica's replacement. The restored replica gets the current
// configuration last, so the replacement has applied the restored directory by then. It returns once the replacement has yielded.
func (s *simulation) yieldToRestoredReplica() (waiter *lockRequest, restored *node) {
	_, servingSide := s.restoreBesideUnlistedReplica()
	g := s.groups[0]
	restored, replacement := g.nodes[0], g.getSpare()
	reloadConfig(s.selectNodes(func(n *node) bool { return n != restored }), s.config)
	replies := s.dropMessages(newNodeSet(restored), newNodeSet(replacement), allKinds) // A restart of its recovery would bar it.
	s.separateNodes(newNodeSet(s.listGateways("a")...), ^servingSide, allKinds)
	waiter = s.addWaiter("b")
	s.moveOperator("b")
	s.runFor(s.getRecoveryTime())
	s.expectWaiting(waiter)
	reloadConfig(s.nodes, s.config)
	s.removeRules(replies)
	s.waitForCondition("the replacement yields", func() bool { return replacement.roles[g.slot].member.GetStatus().State == "joining" })
	return waiter, restored
}

// runLateStopOfRestoredReplica stops and attests the restored replica after its replacement has yielded to it.
//
// Expected: the replacement leads again, but only once the file omits the restored replica, and the recovery ends with it.
func runLateStopOfRestoredReplica(s *simulation) {
	waiter, restored := s.yieldToRestoredReplica()
	s.runFor(scriptDuration)
	restored.kill(never)
	s.runFor(10 * time.Second)
	s.expectCondition(s.groups[0].findLeader() == nil, "the group has no leader before the attestation")
	s.attestStopped(restored)
	reloadConfig(s.nodes, s.buildConfigWithoutNodes(restored))
	s.waitForGrant(waiter)
}
