package simulation

// Every replica of a group returns to its image from init, while a holder is cut off. They start, and stop before an
// election. Some then get a later image, which still lacks the holder's grant.

import "time"

// These scenarios show known issues through the general checks, so they are not in KnownIssues.
var (
	FounderBesideOutdatedImage      = Scenario{"founder-beside-outdated-image", func(s *simulation) { s.runOutdatedImages(1, false, true) }}
	OutdatedImageWithFoundingMarker = Scenario{"outdated-image-with-founding-marker", func(s *simulation) { s.runOutdatedImages(1, false, false) }}
)

func init() {
	Directed = append(Directed,
		Scenario{"outdated-image-beside-init-images", func(s *simulation) { s.runOutdatedImages(1, true, false) }},
		Scenario{"two-outdated-images-beside-init-image", func(s *simulation) { s.runOutdatedImages(2, true, false) }},
	)
}

// runOutdatedImages gives outdatedCount replicas the later image, one after another. Only they can win the election, or only the others if founderWins.
//
// Expected: the next grant follows the holder's deadline, and no replica stops.
func (s *simulation) runOutdatedImages(outdatedCount int, rebootsAgain, founderWins bool) {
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

	raftLoss := s.dropMessages(newNodeSet(replicas...), allNodes, raftKinds)
	s.rollBackDisks(replicas, initImage, true)
	for index := range outdatedCount {
		s.runFor(startDuration)
		s.rollBackDisks(replicas[index:index+1], outdatedImage, rebootsAgain)
	}
	losers := replicas[outdatedCount:]
	if outdatedCount > 1 { // They need no other vote.
		s.runFor(startDuration)
		s.dropMessages(newNodeSet(losers...), allNodes, raftKinds)
	}
	for _, n := range losers {
		n.kill(s.now + time.Second)
	}
	if founderWins {
		losers = replicas[:outdatedCount]
	}
	s.dropMessages(newNodeSet(losers...), allNodes, kindPreVote)
	s.removeRules(raftLoss)

	waiter := s.requestLongLock("b", scriptDuration)
	s.runFor(lostGrantTTL / 4)
	s.requireHeld(held)
	s.expectWaiting(waiter)
}
