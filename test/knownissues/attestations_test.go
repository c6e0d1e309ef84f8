package knownissues

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestGroupServesAfterARebootWithOneReplicaDown(t *testing.T) {
	expectSimulatedFailure(t, simulation.RebootBesideDeadReplica)
}

func TestClusterWithoutHardwareIDsServesAfterAPowerFailure(t *testing.T) {
	expectSimulatedFailure(t, simulation.PowerFailureWithoutIDs)
}

func TestEmptiedWitnessBlocksNoTakeover(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverAfterWitnessErasure)
}

func TestRebuiltGroupBlocksNoTakeover(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverAfterGroupRebuild)
}

func TestReplacementServesAfterALateStopOfTheRestoredReplica(t *testing.T) {
	var violations []*simulation.Violation
	for seed := range uint64(10) {
		if violation := simulation.LateStopOfRestoredReplica.Run(seed, simulation.Options{}).Violation; violation != nil {
			require.Equal(t, simulation.CheckKnownIssue, violation.Check, "%s", violation)
			violations = append(violations, violation)
		}
	}
	require.LessOrEqual(t, len(violations), 1, "the issue has become more frequent: %s", violations)
	expectSeededFailure(t, simulation.LateStopOfRestoredReplica, 300) // About one seed in 15 fails.
}
