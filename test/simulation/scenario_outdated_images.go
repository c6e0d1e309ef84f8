package simulation

// Every replica of a group returns to its image from init, while a holder is cut off. They start, and stop before an
// election. Some then get a later image, which still lacks the holder's grant.

import "time"

// These scenarios show known issues through the general checks, so they are not in KnownIssues.
var (
	FounderBesideOutdatedImage      = Scenario{"founder-beside-outdated-image", func(s *simulation) { s.runOutdatedImages(outdatedImages{count: 1, founderWins: true}) }}
	OutdatedImageAfterFirstElection = Scenario{"outdated-image-after-first-election", func(s *simulation) {
		s.runOutdatedImages(outdatedImages{count: 1, rebootsAgain: true, electsFirst: true})
	}}
)

func init() {
	Directed = append(Directed,
		Scenario{"outdated-image-beside-init-images", func(s *simulation) { s.runOutdatedImages(outdatedImages{count: 1, rebootsAgain: true}) }},
		Scenario{"outdated-image-with-founding-marker", func(s *simulation) { s.runOutdatedImages(outdatedImages{count: 1}) }},
		Scenario{"two-outdated-images-beside-init-image", func(s *simulation) { s.runOutdatedImages(outdatedImages{count: 2, rebootsAgain: true}) }},
	)
}

type outdatedImages struct {
	// count replicas get the later image, one after another. Only they can win the election, or only the others if founderWins.
	count int
	// With electsFirst, the replicas stop just after an election, instead of before it.
	rebootsAgain, founderWins, electsFirst bool
}

// runOutdatedImages runs one variant.
//
// Expected: the next grant follows the holder's deadline, and no replica stops.
func (s *simulation) runOutdatedImages(variant outdatedImages) {
	const startDuration = 2 * time.Second
	s.releaseLock(s.startLongScriptWithThreeReplicas(lostGrantTTL))
	s.runFor(time.Second)
	var initImage clusterImage
	for _, n := range s.nodes {
		initImage = append(initImage, n.images[0])
	}
	replicas, outdatedImage := s.groups[0].nodes, s.saveClusterImage()
	held := s.waitForGrant(s.requestLongLock("a", lostGrantTTL))
	s.isolateNodes(newNodeSet(s.listGateways("a")...))

	s.rollBackDisks(replicas, initImage, true)
	if variant.electsFirst {
		for s.groups[0].findLeader() == nil {
			s.runFor(100 * time.Microsecond)
		}
		s.runFor(s.random.drawLogDuration(100*time.Microsecond, 20*time.Millisecond))
	}
	raftLoss := s.dropMessages(newNodeSet(replicas...), allNodes, raftKinds)
	for index := range variant.count {
		s.runFor(startDuration)
		s.rollBackDisks(replicas[index:index+1], outdatedImage, variant.rebootsAgain)
	}
	losers := replicas[variant.count:]
	if variant.count > 1 { // They need no other vote.
		s.runFor(startDuration)
		s.dropMessages(newNodeSet(losers...), allNodes, raftKinds)
	}
	for _, n := range losers {
		n.kill(s.now + time.Second)
	}
	if variant.founderWins {
		losers = replicas[:variant.count]
	}
	s.dropMessages(newNodeSet(losers...), allNodes, kindPreVote)
	s.removeRules(raftLoss)

	waiter := s.requestLongLock("b", scriptDuration)
	s.runFor(lostGrantTTL / 4)
	s.requireHeld(held)
	s.expectWaiting(waiter)
}
