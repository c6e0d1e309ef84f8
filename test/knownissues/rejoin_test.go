package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestGroupServesAfterAPowerFailureDuringARejoin(t *testing.T) {
	expectSimulatedFailure(t, simulation.PowerFailureDuringRejoin)
}
