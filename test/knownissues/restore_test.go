package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestRestoreEndsWithOneReturnedAndOneDestroyedReplica(t *testing.T) {
	expectSimulatedFailure(t, simulation.ReturnBesideDestroyedReplica)
}

func TestRestoreEndsWithAReturnedVoterThatHasTheOnlyReplica(t *testing.T) {
	expectSimulatedFailure(t, simulation.ReturnOfVoterWithTheOnlyReplica)
}
