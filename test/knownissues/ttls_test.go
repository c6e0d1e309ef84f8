package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestLongHolderSurvivesAStopOfTheServers(t *testing.T) {
	expectSimulatedFailure(t, simulation.StopUnderLongHolder, `did not survive \(new history: true\)`)
}
