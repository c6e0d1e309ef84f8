package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestStalledGroupBlocksNoOtherTakeover(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverBesideStalledGroup, `a does not serve ns0; c\d/replica is stalled`)
}

func TestStalledWriteDelaysNoRead(t *testing.T) {
	expectSimulatedFailure(t, simulation.ReadBehindStalledWrite, "the stall has ended: true")
}
