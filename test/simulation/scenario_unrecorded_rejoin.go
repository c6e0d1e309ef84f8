package simulation

func init() {
	LongDirected = append(LongDirected, Scenario{"rejoin-of-unrecorded-group", runRejoinOfUnrecordedGroup})
}

// runRejoinOfUnrecordedGroup reboots a group that the directory does not list, after it has committed the rejoin
// of a member and before that member has the entry.
//
// Expected: the group has a leader again.
func runRejoinOfUnrecordedGroup(s *simulation) {
	s.configureScript(1, 1, 1)
	s.spareGroupSize = 5
	s.startScript()
	g := s.findGroup(spareGroupName)
	s.waitForCondition("the group has a leader", func() bool { return g.findLeader() != nil })
	s.runFor(scriptDuration)
	_, followers := s.splitMembers(g)
	initialIndex := g.membership.Index
	followers[1].kill(s.now + scriptDuration) // Without its reply, the rebooted member must rejoin.
	delayedEntries := s.dropMessages(allNodes, newNodeSet(followers[0]), logKinds)
	followers[0].cutPower(s.now)
	s.waitForCondition("the group commits the rejoin", func() bool { return g.membership.Index > initialIndex })
	s.rebootNodes(g.nodes...)
	s.removeRules(delayedEntries)
	s.runFor(s.getRecoveryTime())
	s.expectCondition(g.findLeader() != nil, "the group has a leader within %s", s.getRecoveryTime())
	s.finishScript()
}
