package simulation

// TakeoverAfterGroupRebuild is one of KnownIssues.
var TakeoverAfterGroupRebuild = Scenario{"takeover-after-group-rebuild", runTakeoverAfterGroupRebuild}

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
