package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// replaceLeader transfers the leadership of g to a random follower.
func (s *simulation) replaceLeader(g *group) {
	_, followers := s.splitMembers(g)
	successor := drawItem(s.random, followers...)
	s.transferLeadership(g, successor)
	s.waitForCondition("leadership is transferred", successor.roles[roleReplica].member.IsLeader)
}

// runDeadHolderUnderElections requires that any number of leader changes prolong a
// dead session by at most one renewal interval and its tolerance.
func (s *simulation) runDeadHolderUnderElections() {
	s.configureScript(3, 1)
	s.startScript()
	held, isRegranted := s.holdLock("a", scriptDuration), false
	held.client.isStopped = true
	s.requestLock("b", scriptDuration, func(*grant) { isRegranted = true })
	drift := s.timing.MaxClockDrift
	maxWait := drift.Stretch(drift.Stretch(scriptDuration) + scriptDuration/protocol.RenewalsPerTTL + 300*time.Millisecond)
	s.scheduleAfter(maxWait, func() {
		if !isRegranted {
			s.failCheck(checkLiveness, "%s was not replaced within %s of its client's death", held, maxWait)
		}
	})
	for termDuration := s.random.drawLogDuration(2*exchangeTime, scriptDuration); !isRegranted; {
		s.runFor(termDuration)
		s.operator.runStep(func() { s.operator.validateToken(held) })
		s.replaceLeader(s.groups[0])
	}
	s.finishScript()
}
