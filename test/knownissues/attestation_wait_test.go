package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestRecoveryWithMachinesDownEndsOnTimeAfterALeaderChange(t *testing.T) {
	expectSimulatedFailure(t, simulation.LeaderChangeAfterAttestation)
}
