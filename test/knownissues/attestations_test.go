package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestRebuiltGroupBlocksNoTakeover(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverAfterGroupRebuild, "the lease of a has previous terms")
}

func TestPinnedNamespaceServesAfterALateAttestationOfTheRestoredReplica(t *testing.T) {
	expectSimulatedFailure(t, simulation.LateAttestationOfRestoredReplica, "the history of a is not registered")
}

func TestGroupRecoversAfterARevertToAReplacedStore(t *testing.T) {
	expectSimulatedFailure(t, simulation.RevertToReplacedStore, `is recovering \(awaited: \[a\d\], unverified: \[a\d\]\)`)
}
