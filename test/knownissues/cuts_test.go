package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestAbandonmentSurvivesALeaderChange(t *testing.T) {
	expectSimulatedFailure(t, simulation.AbandonmentInLeaderChange, `stays unused for 1\.\d TTLs; logged`)
}

func TestRemovedVoterBlocksNoTakeover(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverDuringVoterRemoval, "the lease of a has previous terms")
}
