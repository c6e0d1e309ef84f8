package knownissues

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
	"github.com/cinderholt/meridian/test/simulation"
)

// findViolation returns the violation of the first of seedCount seeds that has one, or nil.
func findViolation(scenario simulation.Scenario, seedCount uint64) error {
	for seed := range seedCount {
		if violation := scenario.Run(seed, simulation.Options{}).Violation; violation != nil {
			return errors.New(violation.String())
		}
	}
	return nil
}

func findDirectedScenario(t *testing.T, name string) simulation.Scenario {
	t.Helper()
	scenarios := slices.Concat(simulation.Directed, simulation.LongDirected)
	index := slices.IndexFunc(scenarios, func(scenario simulation.Scenario) bool { return scenario.Name == name })
	require.GreaterOrEqual(t, index, 0, name)
	return scenarios[index]
}

func TestHolderLeavesAnIsolatedLeaderOnTime(t *testing.T) {
	knownissuetest.ExpectFailure(t, findViolation(findDirectedScenario(t, "fast-holder-on-isolated-leader"), 300), "expected that the holder has left")
}

func TestRemoteOverloadDelaysNoLocalCycleInAnySeed(t *testing.T) {
	knownissuetest.ExpectFailure(t, findViolation(findDirectedScenario(t, "local-client-in-remote-overload"), 100), `a cycle of client0 has taken \d\dms`)
}
