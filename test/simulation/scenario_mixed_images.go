package simulation

import "time"

// directedMixedImages restore the members of one group to images with different memberships.
var directedMixedImages = []Scenario{
	{"sole-voter-image-and-later-member", runSoleVoterImageAndLaterMember},
	{"removal-that-no-image-has-committed", runRemovalThatNoImageHasCommitted},
}

// addVotingMember returns once n votes in g.
func (s *simulation) addVotingMember(g *group, n *node) {
	s.waitForCondition("the new member votes", func() bool {
		s.addMember(g, n)
		s.runFor(time.Second)
		return g.isVoting(n)
	})
}

// runSoleVoterImageAndLaterMember restores one of two members to when it was the only voter. It can
// then win an election alone, and the other member can win one with its vote.
//
// Expected: they stop deposing each other, and the group grants again without a restore.
func runSoleVoterImageAndLaterMember(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies = []string{"pinned"}
	s.tuning.SnapshotInterval, s.tuning.RetainedLogSize = 1, 1 // The restored member learns the membership only from a snapshot.
	s.startScript()
	g := s.groups[0]
	s.shrinkToFounder(g)
	s.runFor(scriptDuration)
	image := s.saveClusterImage()
	s.addRemoteContendersFor(time.Second)
	if s.random.drawBool(0.5) { // The second member then joins a later timeline than that of the image.
		s.rebootNodes(g.nodes[:2]...)
		s.runFor(time.Second)
	}
	s.addVotingMember(g, g.nodes[1])
	s.addRemoteContendersFor(s.random.drawDuration(time.Second, 4*scriptDuration))
	s.diskDelay = exchangeTime // It then has a tick between its vote and that snapshot.
	s.rollBackDisks([]*node{g.nodes[0], g.nodes[2]}, image, true)
	s.holdLock("a", scriptDuration)
}

// runRemovalThatNoImageHasCommitted removes a4, and then restores the members to different earlier images.
// a4 hears of its removal from the last member to be restored, so only reports show that it was committed.
// The newest membership on a disk has no majority without a4.
//
// Expected: a4 resumes under that membership, and the group grants again without a restore.
func runRemovalThatNoImageHasCommitted(s *simulation) {
	s.configureScript(5, 1, 1)
	s.hasSpares, s.policies = true, []string{"pinned"}
	s.startScript()
	g, foundingImage := s.groups[0], s.saveClusterImage()
	a0, a1, a2, a3, a4, spare := g.nodes[0], g.nodes[1], g.nodes[2], g.nodes[3], g.nodes[4], g.nodes[5]
	s.addVotingMember(g, spare)
	s.transferLeadership(g, a0)
	s.removeMembers(g, []*node{a1, a3})
	s.runFor(scriptDuration)
	imageWithA4 := s.saveClusterImage()
	s.removeMembers(g, []*node{a4})
	s.runFor(scriptDuration)
	s.rollBackDisks([]*node{a1, a2, a3, a4}, imageWithA4, true)
	s.rollBackDisks([]*node{a0}, foundingImage, true)
	s.dropMessages(newNodeSet(g.nodes...), allNodes, logKinds)
	s.runFor(s.random.drawDuration(time.Second, 2*time.Second))
	s.rollBackDisks([]*node{spare}, foundingImage, true)
	s.healNetwork()
	s.holdLock("a", scriptDuration)
}
