package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestMachinesWithOneHardwareIDGiveOneHolder(t *testing.T) {
	expectSimulatedFailure(t, simulation.MachinesWithOneHardwareID)
}

func TestRestoreBesideAnUnlistedMajorityGivesOneHolder(t *testing.T) {
	expectSimulatedFailure(t, simulation.RestoreBesideUnlistedMajority)
}

func TestRestoreAfterFastClocksRaisesTokens(t *testing.T) {
	expectSimulatedFailure(t, simulation.RestoreAfterFastClocks)
}
