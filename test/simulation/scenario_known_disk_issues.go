package simulation

// TakeoverBesideStalledGroup is one of KnownIssues.
var TakeoverBesideStalledGroup = Scenario{"takeover-beside-stalled-group", runTakeoverBesideStalledGroup}

// runTakeoverBesideStalledGroup cuts off the owner while the disks of another region's group are stalled.
//
// Expected: the third region takes over.
func runTakeoverBesideStalledGroup(s *simulation) {
	const stallDuration = 10 * scriptDuration
	s.configureScript(3, 3, 3)
	s.witnessCount = 2
	s.startScript()
	for _, n := range s.groups[2].nodes {
		n.stalledUntil = s.now + stallDuration
	}
	s.isolateNodes(s.selectRegion("a"))
	waiter := s.addWaiter("b")
	s.runFor(stallDuration)
	s.finishKnownIssue(waiter.grant != nil, "there was no takeover within %s", stallDuration)
}
