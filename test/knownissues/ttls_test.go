package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestLongHolderSurvivesAStopOfTheServers(t *testing.T) {
	expectSimulatedFailure(t, simulation.StopUnderLongHolder, `did not survive \(new history: true\)`)
}

func TestLongWaiterGetsAFreeLockAfterALostOffer(t *testing.T) {
	expectSimulatedFailure(t, simulation.LostOfferToLongWaiter, `\(held: false, waiters: 1\); logged`)
}

func TestAcquisitionIsFastAfterALowerMaximumTTL(t *testing.T) {
	expectSimulatedFailure(t, simulation.AcquisitionAfterLowerTTL, `takes \d{2} round trips; logged`)
}
