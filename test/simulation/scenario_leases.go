package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/config"
)

// runRestartedLeaderBehindSplit elects a leader that has just restarted, in a region that reaches
// no other. It must serve for the rest of the lease, whose deadline only its followers still know.
func (s *simulation) runRestartedLeaderBehindSplit() {
	s.configureScript(3, 1, 1)
	s.timing.DelegationDuration = config.DefaultTiming().DelegationDuration
	s.startScript()
	leader, followers := s.splitMembers(s.groups[0])
	held := s.holdLock("a", scriptDuration)
	s.separateNodes(s.selectRegion("a"), ^s.selectRegion("a"), allKinds)
	s.dropMessages(newNodeSet(followers...), allNodes, kindPreVote|kindVote)
	leader.kill(s.now)
	s.runFor(6 * time.Second)
	s.requireHeld(held)
	s.finishScript()
}
