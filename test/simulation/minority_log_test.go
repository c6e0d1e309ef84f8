package simulation

import (
	"testing"
	"time"
)

func TestLockSurvivesTheReturnOfASoleVoterAfterARestore(t *testing.T) {
	t.Parallel()
	for _, scenario := range []Scenario{
		{"return-with-old-config", func(s *simulation) { s.runReturnOfSoleVoter(false) }},
		{"return-with-current-config", func(s *simulation) { s.runReturnOfSoleVoter(true) }},
	} {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, scenario, 6)
		})
	}
}

// runReturnOfSoleVoter restores a cluster with two more voters while its only voter is powered off. That one then boots.
//
// Expected: a holder in the restored cluster keeps its lock.
func (s *simulation) runReturnOfSoleVoter(hasCurrentConfig bool) {
	s.startPinnedScript(1, 1)
	addedVoters, soleVoter := s.global.nodes[1:], s.global.nodes[0]
	s.removeMembers(s.global, addedVoters)
	for _, n := range addedVoters {
		n.kill(never)
	}
	reloadConfig(s.nodes, s.buildConfigWithoutNodes(addedVoters...))
	s.runFor(scriptDuration)

	s.restoreWithout(soleVoter, true)
	s.runFor(s.getRecoveryTime())
	held := s.holdLock("a", scriptDuration)
	s.runFor(time.Minute)
	s.requireHeld(held)
	if hasCurrentConfig {
		soleVoter.config = s.config
	}
	soleVoter.start()
	s.runFor(time.Minute)
	s.requireHeld(held)
}
