package simulation

// In these scenarios, what the operator told init was true, and every disk later returns to an image.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/global/delegation"
)

const largeTokenLead = 10 * 365 * 24 * time.Hour

func init() {
	LongDirected = append(LongDirected, []Scenario{
		{"first-cluster-images", func(s *simulation) { s.runFirstClusterImages(false) }},
		{"first-cluster-images-beside-new-voter", func(s *simulation) { s.runFirstClusterImages(true) }},
		{"revert-above-token-floor", func(s *simulation) { s.runRevertAboveTokenFloor(largeTokenLead, false) }},
		{"init-images-above-token-floor", func(s *simulation) { s.runRevertAboveTokenFloor(largeTokenLead, true) }},
		{"init-images-above-passed-token-floor", func(s *simulation) { s.runRevertAboveTokenFloor(3*time.Minute, true) }},
		{"revert-above-highest-token-floor", runRevertAboveHighestTokenFloor},
	}...)
}

// runFirstClusterImages takes images between `init --first-cluster` and the first start. A holder then hears nothing,
// and every machine returns to its image. If hasNewVoter, init runs again on one voter.
//
// Expected: the next grant follows the holder's deadline.
func (s *simulation) runFirstClusterImages(hasNewVoter bool) {
	s.configureScript(3, 1, 1)
	s.policies, s.needsWallClocks = []string{"pinned"}, true
	s.timing.DelegationDuration, s.livenessTimeout = probeTTL, time.Minute
	s.startScript()
	var image clusterImage
	for _, n := range s.nodes {
		image = append(image, n.images[0])
	}
	held := s.holdLock("a", probeTTL)
	s.isolateNodes(newNodeSet(s.listGateways("a")...))
	s.rollBackDisks(s.nodes, image, hasNewVoter || s.seed%2 == 0)
	if hasNewVoter {
		s.initializeFirstCluster(s.global.nodes[:1])
	}
	s.holdLock("b", scriptDuration)
	s.expectLost(held)
}

// restoreAboveTokenFloor returns images from before the first start.
func (s *simulation) restoreAboveTokenFloor(getFloor func() int64) clusterImage {
	s.livenessTimeout += 2 * time.Minute
	s.startPinnedScript(3, 1, 1)
	for _, n := range s.nodes {
		n.wallClockError = 0
	}
	s.restoreCluster(restorePlan{backup: &meridianv1.Directory{TokenLimit: getFloor()}, hasTokenFloor: true})
	return s.saveClusterImage()
}

// runRevertAboveTokenFloor restores a cluster with a floor that is lead ahead of the wall clock. Every machine then returns
// twice to one image, which is from before the first start if isImageFromInit.
//
// Expected: the lock's token rises each time.
func (s *simulation) runRevertAboveTokenFloor(lead time.Duration, isImageFromInit bool) {
	image := s.restoreAboveTokenFloor(func() int64 { return s.global.findLeader().WallTime().Add(lead).UnixNano() })
	s.waitForGrant(s.addContender("a"))
	if !isImageFromInit {
		image = s.saveClusterImage()
	}
	for range 2 {
		s.runFor(time.Minute)
		s.rebootNodes(s.nodes...) // The recovery cuts new ranges.
		s.waitForGrant(s.addContender("a"))
		s.rollBackDisks(s.nodes, image, true)
		s.waitForGrant(s.addContender("a"))
	}
}

// runRevertAboveHighestTokenFloor has a floor that leaves the wall clock no room.
//
// Expected: the cluster grants after init, but not after a revert.
func runRevertAboveHighestTokenFloor(s *simulation) {
	s.restoreAboveTokenFloor(func() int64 { return delegation.MaxTokenFloor })
	s.waitForGrant(s.addContender("a"))
	s.rollBackDisks(s.nodes, s.saveClusterImage(), true)
	waiter := s.addWaiter("a")
	s.runFor(s.getRecoveryTime())
	s.expectWaiting(waiter)
}
