package simulation

// These scenarios are elements of KnownIssues in which the cluster waits for an attestation.
var (
	TakeoverAfterGroupRebuild = Scenario{"takeover-after-group-rebuild", runTakeoverAfterGroupRebuild}
	RevertToReplacedStore     = Scenario{"revert-to-replaced-store", runRevertToReplacedStore}
)

// runTakeoverAfterGroupRebuild cuts off the owner just after the new log of another group has registered.
//
// Expected: another region takes over.
func runTakeoverAfterGroupRebuild(s *simulation) {
	s.rebuildThirdGroup()
	s.isolateNodes(s.selectRegion("a"))
	waiter := s.addWaiter("b")
	s.runFor(s.getRecoveryTime())
	s.finishKnownIssue(waiter.grant != nil, "there was no grant within %s", s.getRecoveryTime())
}

// runRevertToReplacedStore gives a replica a new store. That machine then returns to an image of its first store, while another is down.
//
// Expected: the two running replicas, which are on their recorded machines, elect a leader.
func runRevertToReplacedStore(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	g, image := s.groups[0], s.saveClusterImage()
	_, followers := s.splitMembers(g)
	reverted, initialIndex := followers[0], g.membership.Index
	reverted.cutPower(s.now + exchangeTime)
	reverted.eraseDisk()
	s.waitForCondition("the group commits the rejoin", func() bool { return g.membership.Index > initialIndex })
	s.waitUntil(s.checkMembersVote)
	followers[1].cutPower(never)
	s.rollBackDisks([]*node{reverted}, image, true)
	s.runFor(s.getRecoveryTime())
	s.recordKnownIssue(g.findLeader() != nil, "the group had no leader within %s", s.getRecoveryTime())
	followers[1].start()
	s.finishScript()
}
