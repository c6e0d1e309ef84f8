package simulation

import "testing"

// Each scenario is a known issue without its trigger.
func TestOperatorCommandsHaveTheExpectedOutcome(t *testing.T) {
	t.Parallel()
	for _, scenario := range []Scenario{
		{"false-attestation-outside-a-recovery", func(s *simulation) { s.runFalseAttestation(false) }},
		{"token-range-without-setback", func(s *simulation) { s.runMoveOfTokenRange(false) }},
	} {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, scenario, 6)
		})
	}
}
