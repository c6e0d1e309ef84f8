package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestNewElectionSetThatCrashesWithItsGroupsLeaderIsReported(t *testing.T) {
	expectSimulatedFailure(t, simulation.CrashOfNewElectionSet)
}
