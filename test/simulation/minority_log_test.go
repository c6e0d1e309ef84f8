package simulation

import "testing"

func TestLockSurvivesTheReturnOfASoleVoterAfterARestore(t *testing.T) {
	t.Parallel()
	for _, scenario := range []Scenario{
		{"return-with-old-config", func(s *simulation) { s.runReturnOfSoleVoter(false, false) }},
		{"return-with-current-config", func(s *simulation) { s.runReturnOfSoleVoter(true, false) }},
		{"current-config-and-no-global-group", func(s *simulation) { s.runReturnOfSoleVoter(true, true) }},
	} {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, scenario, 6)
		})
	}
}
