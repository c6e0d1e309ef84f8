package simulation

import "testing"

func TestStatusAdvisesNoRestoreAfterAMistakenInit(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"mistaken-init-of-most-replicas", func(s *simulation) { s.runMistakenInit(2) }}, 6)
	runSeeds(t, Scenario{"mistaken-init-of-one-replica", func(s *simulation) { s.runMistakenInit(1) }}, 6)
}

func TestStatusPrintsOneCommandAfterAPowerFailure(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"power-failure-advice", runPowerFailureAdvice}, 3)
}

func TestGroupOnVotersIsAttestedWhileItsNodesRun(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"loss-of-colocated-disks", runLossOfColocatedDisks}, 6)
}
