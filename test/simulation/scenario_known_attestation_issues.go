package simulation

// These scenarios are elements of KnownIssues in which the cluster waits for an attestation.
var (
	PowerFailureWithoutIDs    = Scenario{"power-failure-without-ids", runPowerFailureWithoutIDs}
	TakeoverAfterGroupRebuild = Scenario{"takeover-after-group-rebuild", runTakeoverAfterGroupRebuild}
)

// finishKnownIssueWithGrant expects a grant to a client in region within the time of a recovery.
func (s *simulation) finishKnownIssueWithGrant(region string) {
	waiter := s.addWaiter(region)
	s.runFor(s.getRecoveryTime())
	s.finishKnownIssue(waiter.grant != nil, "there was no grant within %s", s.getRecoveryTime())
}

// runPowerFailureWithoutIDs reboots every machine. None has a hardware ID.
//
// Expected: the cluster grants again.
func runPowerFailureWithoutIDs(s *simulation) {
	s.startPinnedScript(3)
	s.rebootNodes(s.nodes...)
	for _, n := range s.nodes {
		n.disk.HardwareIDs = nil
	}
	s.finishKnownIssueWithGrant("a")
}

// runTakeoverAfterGroupRebuild cuts off the owner just after the new log of another group has registered.
//
// Expected: another region takes over.
func runTakeoverAfterGroupRebuild(s *simulation) {
	s.rebuildThirdGroup()
	s.isolateNodes(s.selectRegion("a"))
	s.finishKnownIssueWithGrant("b")
}
