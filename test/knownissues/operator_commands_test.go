package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestFalseAttestationOverridesNoMajorityInAGlobalRecovery(t *testing.T) {
	expectSimulatedFailure(t, simulation.FalseAttestationInRecovery)
}

func TestStatusAdvisesNoRestoreAfterAMistakenInit(t *testing.T) {
	expectSimulatedFailure(t, simulation.MistakenInitOfMostReplicas)
}

func TestMoveAfterAClockSetbackGetsAFullTokenRange(t *testing.T) {
	expectSimulatedFailure(t, simulation.TokenRangeAfterClockSetback)
}

func TestRestoredVotersSurviveTheReconnectionOfAnOldOne(t *testing.T) {
	expectSimulatedFailure(t, simulation.ReconnectionOfOldVoter)
}

func TestRepeatedRestoreOfReturnedReplicasNeedsNoAttestation(t *testing.T) {
	expectSeededFailure(t, simulation.RepeatedRestoreOfReplicas, 60) // About one seed in five fails.
}
