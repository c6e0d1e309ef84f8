package knownissues

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/simulation"
)

// expectSimulatedFailure expects that at least one seed of scenario violates simulation.CheckKnownIssue.
// The simulated tests are not parallel, so that they starve no cluster.
func expectSimulatedFailure(t *testing.T, scenario simulation.Scenario) {
	t.Helper()
	const seedCount uint64 = 6
	var violation *simulation.Violation
	for seed := uint64(0); seed < seedCount && violation == nil; seed++ {
		violation = scenario.Run(seed, simulation.Options{}).Violation
	}
	if violation != nil {
		require.Equal(t, simulation.CheckKnownIssue, violation.Check, "%s", violation)
		t.Log(violation)
	}
	expectFailure(t, violation == nil, "%d seeds of %s pass", seedCount, scenario.Name)
}

func TestRegionServesAfterALongStopOfItsPeerDuringASplit(t *testing.T) {
	expectSimulatedFailure(t, simulation.LongStopDuringSplit)
}

func TestPinnedNamespaceServesAfterALongStopDuringASplit(t *testing.T) {
	expectSimulatedFailure(t, simulation.LongStopOfPinnedGroup)
}

func TestLockSurvivesRebootsOfAllOtherRegionsWithAMachineDownInEach(t *testing.T) {
	expectSimulatedFailure(t, simulation.RebootedPeersWithMachinesDown)
}

func TestTakeoverIsOnTimeAfterALongStopOfTheVoters(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverAfterLongStopOfVoters)
}

func TestGlobalRecoveryEndsWithWrongWallClocks(t *testing.T) {
	expectSimulatedFailure(t, simulation.RecoveryWithWrongWallClocks)
}

func TestOwnerServesItsOwnClientsWhenARegionReturns(t *testing.T) {
	expectSimulatedFailure(t, simulation.BusyOwnerInRemoteOverload)
}
