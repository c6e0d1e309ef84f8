package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestMachinesWithOneHardwareIDGiveOneHolder(t *testing.T) {
	expectSimulatedFailure(t, simulation.MachinesWithOneHardwareID, "overlaps the grant")
}

func TestRestoreBesideAnUnlistedMajorityGivesOneHolder(t *testing.T) {
	expectSimulatedFailure(t, simulation.RestoreBesideUnlistedMajority, "overlaps the grant")
}

func TestRestoreAfterFastClocksRaisesTokens(t *testing.T) {
	expectSimulatedFailure(t, simulation.RestoreAfterFastClocks, "follows the grant")
}
