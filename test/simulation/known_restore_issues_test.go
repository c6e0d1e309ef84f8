package simulation

import "testing"

// Each scenario is a known issue without its trigger.
func TestRestoredClusterServesAfterTheReturnOfANode(t *testing.T) {
	t.Parallel()
	for _, scenario := range []Scenario{
		{"replica-beside-no-destroyed-one", func(s *simulation) { s.runReturnOfReplica(false, false) }},
		{"attested-replica", func(s *simulation) { s.runReturnOfReplica(true, true) }},
		{"only-replica-without-voter", func(s *simulation) { s.runReturnOfOnlyReplica(false) }},
	} {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, scenario, 6)
		})
	}
}
