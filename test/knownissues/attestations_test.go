package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestRebuiltGroupBlocksNoTakeover(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverAfterGroupRebuild)
}

func TestPinnedNamespaceServesAfterALateAttestationOfTheRestoredReplica(t *testing.T) {
	expectSimulatedFailure(t, simulation.LateAttestationOfRestoredReplica)
}

func TestUnrecordedGroupRecoversFromAPowerFailureDuringARejoin(t *testing.T) {
	expectSimulatedFailure(t, simulation.RejoinOfUnrecordedGroup)
}

func TestGroupRecoversAfterARevertToAReplacedStore(t *testing.T) {
	expectSimulatedFailure(t, simulation.RevertToReplacedStore)
}
