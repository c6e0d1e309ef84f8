package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestSoleReplicaServesAfterAReboot(t *testing.T) {
	expectSimulatedFailure(t, simulation.RebootOfSoleReplica, `a0/replica is recovering \(awaited: \[\], unverified: \[a0\]\)`)
}

func TestPinnedNamespaceServesAfterARebootWithAReplicaDown(t *testing.T) {
	expectSimulatedFailure(t, simulation.RebootWithReplicaDown, `a1/replica is recovering \(awaited: \[a0\], unverified: \[\]\)`)
}

func TestNamespaceMovesAfterARebootWithAVoterDown(t *testing.T) {
	expectSimulatedFailure(t, simulation.RebootWithVoterDown, `b-voter/voter is recovering \(awaited: \[a-voter\], unverified: \[\]\)`)
}

func TestLockSurvivesARebootOfTheWitnessDuringASplit(t *testing.T) {
	expectSimulatedFailure(t, simulation.RebootOfWitnessInSplit, `a does not serve ns0.*witness0/voter is recovering \(awaited: \[b-voter\]`)
}

func TestRebootedAcceptorsConfirmATakeoverOnTime(t *testing.T) {
	expectSimulatedFailure(t, simulation.RebootOfAcceptorsInTakeover, `the takeover came (\d+ms|1\.\d+s) after`)
}
