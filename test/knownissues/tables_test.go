package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestCrashedElectionSetIsReportedAfterATakeover(t *testing.T) {
	expectSimulatedFailure(t, simulation.CrashedSetAfterTakeover, "lists 0 election sets; logged")
}
