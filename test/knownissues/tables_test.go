package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestNewNamespaceGrantsAMinimumHoldAfterManyDeletions(t *testing.T) {
	expectSimulatedFailure(t, simulation.MinimumHoldAfterManyDeletions, "the first epoch is 2, .* may have lost a minimum hold")
}

func TestCrashedElectionSetIsReportedAfterATakeover(t *testing.T) {
	expectSimulatedFailure(t, simulation.CrashedSetAfterTakeover, "lists 0 election sets; logged")
}
