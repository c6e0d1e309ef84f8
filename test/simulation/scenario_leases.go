package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/config"
)

// runRestartedLeaderBehindSplit elects a leader that has just restarted, in a region that reaches
// no other.
//
// Expected: it serves for the rest of the lease, whose deadline only its followers still know.
func runRestartedLeaderBehindSplit(s *simulation) {
	s.configureScript(3, 1, 1)
	s.timing.DelegationDuration = config.DefaultTiming().DelegationDuration
	s.startScript()
	leader, followers := s.splitMembers(s.groups[0])
	held := s.holdLock("a", scriptDuration)
	s.isolateNodes(s.selectRegion("a"))
	s.dropMessages(newNodeSet(followers...), allNodes, kindPreVote|kindVote)
	leader.kill(s.now)
	s.runFor(6 * time.Second)
	s.requireHeld(held)
	s.finishScript()
}
