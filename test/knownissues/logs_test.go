package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestRevertOfOneGroupEndsNoOtherLock(t *testing.T) {
	expectSimulatedFailure(t, simulation.RevertOfOneGroupToLostBranch, `did not survive \(new global log: true\)`)
}

func TestInitBesideAnOutdatedGroupEndsNoOtherLock(t *testing.T) {
	expectSimulatedFailure(t, simulation.InitBesideOutdatedGroup, `did not survive \(new global log: true\)`)
}
