package simulation

func init() {
	LongDirected = append(LongDirected,
		Scenario{"false-attestation-outside-a-recovery", func(s *simulation) { s.runFalseAttestation(false) }},
		Scenario{"false-attestation-in-recovery", func(s *simulation) { s.runFalseAttestation(true) }},
	)
}

// runFalseAttestation replaces the only replica of a group. The replaced one returns to an old image, and yields. Its
// replacement then serves behind a split, and is falsely attested as stopped, during a global recovery if areVotersRebooted.
//
// Expected: the replaced replica does not grant the lock, because it is neither the configured nor the recorded majority.
func (s *simulation) runFalseAttestation(areVotersRebooted bool) {
	s.configureScript(1, 1, 1)
	s.policies, s.needsWallClocks, s.hasSpares = []string{"pinned"}, true, true
	s.startScript()
	g, image := s.groups[0], s.saveClusterImage()
	replaced, replacement := g.nodes[0], g.getSpare()
	s.addSpare(g)
	s.waitForCondition("the new member votes", func() bool { return g.isVoting(replacement) })
	s.removeMembers(g, []*node{replaced})
	s.runFor(scriptDuration)
	s.rollBackDisks([]*node{replaced}, image, true)
	replaced.config = s.buildConfigWithoutNodes(replacement)
	s.runFor(3 * scriptDuration)
	replaced.config = s.config
	s.waitForCondition("the replaced replica yields", func() bool { return replaced.roles[g.slot].member.GetStatus().State != "leader" })
	s.runFor(scriptDuration)

	held := s.holdLock("a", scriptDuration)
	s.isolateNodes(newNodeSet(append(s.listGateways("a"), replacement)...))
	if s.moveOperator("b"); areVotersRebooted {
		s.rebootNodes(s.global.nodes...)
	}
	s.runFor(2 * scriptDuration)
	s.attestStopped(replacement)
	s.expectOnlyHolder(held, s.getRecoveryTime())
}
