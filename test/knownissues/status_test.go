package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestTakeoverIsRecordedAtItsTime(t *testing.T) {
	expectSimulatedFailure(t, simulation.TimeOfTakeover, "the recorded time is [1-4] s early")
}

func TestStatusNamesALeaderlessElection(t *testing.T) {
	expectSimulatedFailure(t, simulation.NameOfLeaderlessElection, "counts 1 leaderless, and names none")
}
