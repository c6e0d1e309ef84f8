package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestFalseAttestationOverridesNoMajorityInAGlobalRecovery(t *testing.T) {
	expectSimulatedFailure(t, simulation.FalseAttestationInRecovery)
}
