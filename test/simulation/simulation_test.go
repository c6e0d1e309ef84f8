package simulation

import (
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // A run's live heap is small, so the default collects constantly.
	m.Run()
}

func runSeeds(t *testing.T, scenario Scenario, seedCount uint64) map[string]int {
	t.Helper()
	totals := map[string]int{}
	for seed := range seedCount {
		result := scenario.Run(seed, Options{})
		if result.Violation != nil {
			t.Fatalf("go run ./test/simulation/cmd/simulate -trace %s", result.Violation)
		}
		for name, count := range result.Counters {
			totals[name] += count
		}
	}
	return totals
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, Random, 200)
	for _, kind := range faults {
		require.Positive(t, totals["fault: "+kind.name], kind.name)
	}
	for _, name := range []string{
		"grants", "lost grants", "reads", "validated tokens", "proclamations", "forced releases", "completed moves", "aborted moves",
		"expired leases", "dropped tables", "damaged disks", "durability checks", "replaced members", "destroyed regions",
		"relayed links", "added groups", "removed groups", "assignments to an added group", "single-use grants", "late single-use acquires",
	} {
		require.Positive(t, totals[name], name)
	}
}

func TestRandomRejoins(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RandomRejoins, 50)
	require.Positive(t, totals["rejoin steps of a ROLE_REPLICA"])
	require.Positive(t, totals["rejoin steps of a ROLE_VOTER"])
}

func TestDirectedScenarios(t *testing.T) {
	t.Parallel()
	for _, scenario := range Directed {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, scenario, 10)
		})
	}
}

func TestSeedReplaysIdentically(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		var firstTrace, secondTrace strings.Builder
		expected := Random.Run(seed, Options{})
		require.Equal(t, expected, Random.Run(seed, Options{Trace: &firstTrace, TracesMessages: seed == 0}))
		require.Equal(t, expected, Random.Run(seed, Options{Trace: &secondTrace, TracesMessages: seed == 0}))
		require.True(t, firstTrace.String() == secondTrace.String(), "the traces of seed %d differ", seed)
	}
}
