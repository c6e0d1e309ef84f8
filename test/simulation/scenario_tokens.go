package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/directory"
)

func init() {
	Directed = append(Directed,
		Scenario{"move-after-setback-in-recovery", runMoveAfterSetbackInRecovery},
		Scenario{"token-range-after-clock-setback", func(s *simulation) { s.runMoveOfTokenRange(true) }},
		Scenario{"token-range-without-setback", func(s *simulation) { s.runMoveOfTokenRange(false) }},
	)
}

// runMoveAfterSetbackInRecovery is runMoveAfterClockSetback just after a power failure, when the tokens are furthest ahead.
//
// Expected: the same.
func runMoveAfterSetbackInRecovery(s *simulation) {
	s.configureScript(1, 1, 1)
	s.needsWallClocks = true
	s.startScript()
	s.rebootNodes(s.nodes...)
	s.waitForCondition("a recovery starts", func() bool { return s.directory.Recovery != nil })
	s.runFor(scriptDuration)
	s.waitForGlobalRecovery()
	s.expectCondition(s.moveAfterClockSetback(), "the namespace moves within %s", s.livenessTimeout)
	s.finishScript()
}

// runMoveOfTokenRange moves a namespace of a new cluster after the voters' wall clocks have stepped back, if hasSetback.
//
// Expected: the new owner has at least 2^31 tokens.
func (s *simulation) runMoveOfTokenRange(hasSetback bool) {
	const minTokenCount = 1 << 31
	s.configureScript(1, 1, 1)
	s.clusterAge, s.needsWallClocks = 0, true
	s.startScript()
	s.runFor(time.Minute) // The clocks pass their values from before the start's random steps.
	if hasSetback {
		// A range may end 17 s after the wall clock, so this leaves no tokens.
		wallTime := time.Unix(0, s.getScriptNamespace().TokenLimit).Add(-20 * time.Second)
		for _, n := range s.global.nodes {
			n.wallClockError = wallTime.Sub(runStartTime.Add(s.now))
		}
	}
	s.runFor(scriptDuration)
	s.startMove("b")
	s.waitForOwner("b")
	floor, limit := directory.GetTokenRange(s.getScriptNamespace())
	s.expectCondition(limit-floor >= minTokenCount, "the new owner gets %d tokens, not %d", minTokenCount, limit-floor)
	s.finishScript()
}
