package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"earlier-marker-with-lost-long-grant", runEarlierMarkerWithLostLongGrant},
		Scenario{"rejoins-with-lost-long-grant", runRejoinsWithLostLongGrant})
}

const lostGrantTTL = 90 * time.Second

// runEarlierMarkerWithLostLongGrant moves a replica to a copy of its data directory during a long stop. It grants the lock
// with one other replica. During a second stop, that one loses its disk, and the first returns to its expired marker.
//
// Expected: the next grant follows the holder's deadline.
func runEarlierMarkerWithLostLongGrant(s *simulation) {
	const stopDuration, rebootCount = protocol.MaxValidity + 4*time.Second, 10
	s.releaseLock(s.startLongScriptWithThreeReplicas(lostGrantTTL))
	nodes := s.groups[0].nodes
	erased, moved, lagging := nodes[0], nodes[1], nodes[2]
	for range rebootCount { // Each raises the incarnation.
		moved.cutPower(s.now)
		s.runFor(2 * time.Second)
		s.waitUntil(s.checkMembersVote)
	}
	for _, n := range nodes {
		n.kill(s.now + stopDuration)
	}
	image, markers := s.saveClusterImage(), moved.markers
	moved.markers = nil
	s.releaseLock(s.waitForGrant(s.requestLongLock("a", lostGrantTTL)))
	s.runFor(time.Second)

	const grantDuration = 4 * time.Second
	restartAt := s.now + grantDuration + stopDuration
	lagging.kill(restartAt)
	request := s.requestLongLock("a", lostGrantTTL)
	s.runFor(grantDuration)
	held := s.waitForGrant(request)
	erased.cutPower(restartAt)
	erased.eraseDisk()
	moved.kill(restartAt)
	s.rollBackDisks([]*node{moved}, image, false)
	moved.markers = markers
	s.finishAfterNextGrant(held)
}

// runRejoinsWithLostLongGrant returns two replicas to images from before a grant, and erases the third one's disk. Once that
// has rejoined, the other follower loses its disk and rejoins too, and the leader restarts.
//
// Expected: the next grant follows the holder's deadline.
func runRejoinsWithLostLongGrant(s *simulation) {
	s.releaseLock(s.startLongScriptWithThreeReplicas(lostGrantTTL))
	s.runFor(time.Second)
	g, image := s.groups[0], s.saveClusterImage()
	held := s.waitForGrant(s.requestLongLock("a", lostGrantTTL))
	eraseAndRejoin := func(n *node) {
		n.cutPower(s.now)
		n.eraseDisk()
		s.waitForInstant("the replica has rejoined", func() bool {
			r := n.roles[g.slot]
			return r != nil && r.member != nil && r.member.Applied().Index > 0
		})
		s.runFor(100 * time.Millisecond)
	}
	s.rollBackDisks(g.nodes[1:], image, true)
	eraseAndRejoin(g.nodes[0])
	leader, followers := s.splitMembers(g)
	eraseAndRejoin(followers[slices.IndexFunc(followers, func(n *node) bool { return n != g.nodes[0] })])
	leader.kill(s.now)
	s.finishAfterNextGrant(held)
}
