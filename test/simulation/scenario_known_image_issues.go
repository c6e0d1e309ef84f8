package simulation

import "time"

// OutdatedImageBesideInitImages is one of KnownIssues.
var OutdatedImageBesideInitImages = Scenario{"outdated-image-beside-init-images", runOutdatedImageBesideInitImages}

func init() { KnownIssues = append(KnownIssues, OutdatedImageBesideInitImages) }

// runOutdatedImageBesideInitImages returns every replica of a group to its image from init, while a holder is cut off.
// They start, and stop before an election. One then gets a later image, which still lacks the holder's grant.
//
// Expected: the next grant follows the holder's deadline.
func runOutdatedImageBesideInitImages(s *simulation) {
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
	delete(s.namespaces, s.namespacePrefix+scriptNamespace) // The general checks would report the known issue as an unexpected violation.

	raftLoss := s.dropMessages(newNodeSet(replicas...), allNodes, raftKinds)
	s.rollBackDisks(replicas, initImage, true)
	s.runFor(startDuration)
	s.rollBackDisks(replicas[:1], outdatedImage, true)
	for _, n := range replicas[1:] {
		n.kill(s.now + time.Second)
	}
	s.dropMessages(newNodeSet(replicas[1:]...), allNodes, kindPreVote) // Only the replica with outdatedImage can win.
	s.removeRules(raftLoss)

	waiter := s.requestLongLock("b", scriptDuration)
	s.runFor(lostGrantTTL / 4)
	if s.requireHeld(held); waiter.grant != nil {
		s.failCheck(CheckKnownIssue, "%s overlaps %s", waiter.grant, held)
	}
}
