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

func runSeed(t *testing.T, scenario Scenario, seed uint64) map[string]int {
	t.Helper()
	result := scenario.Run(seed, Options{})
	if result.Violation != nil {
		t.Fatalf("go run ./test/simulation/cmd/simulate -trace %s", result.Violation)
	}
	return result.Counters
}

func runSeeds(t *testing.T, scenario Scenario, seedCount uint64) map[string]int {
	t.Helper()
	totals := map[string]int{}
	for seed := range seedCount {
		for name, count := range runSeed(t, scenario, seed) {
			totals[name] += count
		}
	}
	return totals
}

func requireEvents(t *testing.T, totals map[string]int, names ...string) {
	t.Helper()
	for _, name := range names {
		require.Positive(t, totals[name], name)
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, Random, 200)
	for _, kind := range faults {
		require.Positive(t, totals["fault: "+kind.name], kind.name)
	}
	requireEvents(t, totals,
		"grants", "lost grants", "reads", "validated tokens", "proclamations", "forced releases", "completed moves", "aborted moves",
		"expired leases", "dropped tables", "damaged disks", "durability checks", "replaced members", "destroyed regions",
		"relayed links", "added groups", "removed groups", "assignments to an added group", "single-use grants", "late single-use acquires",
		"founded stores",
	)
}

func TestRandomRejoins(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RandomRejoins, 50)
	require.Positive(t, totals["rejoin steps of a ROLE_REPLICA"])
	require.Positive(t, totals["rejoin steps of a ROLE_VOTER"])
}

func TestRandomEarlyReplies(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomEarlyReplies, 12), "stranded early entries", "state rollbacks", "durability checks")
}

func TestRandomMistakes(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomMistakes, 10), "restores", "rollbacks of a majority", "grants after a mistake")
}

func TestRandomRollbacks(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomRollbacks, 8), "rollbacks of a majority", "grants after a mistake")
}

func TestRandomDuplicates(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomDuplicates, 16), "second machines",
		"grants on the second machines' side", "locks kept on the running side", "grants while nodes run twice")
}

func TestRandomOutages(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomOutages, 12), obligationMachineDown, obligationSplit, obligationNoGlobalQuorum)
}

func TestFloodHarmsNoOtherIdentity(t *testing.T) {
	t.Parallel()
	for index := range floodKinds {
		t.Run(floodKinds[index].name, func(t *testing.T) {
			t.Parallel()
			requireEvents(t, runSeed(t, RandomOverload, uint64(index)), "flood: "+floodKinds[index].name, "cycles of a flooder's neighbor")
		})
	}
}

func TestDirectedScenarios(t *testing.T) {
	t.Parallel()
	for seedCount, scenarios := range map[uint64][]Scenario{10: Directed, 3: LongDirected} {
		for _, scenario := range scenarios {
			t.Run(scenario.Name, func(t *testing.T) {
				t.Parallel()
				runSeeds(t, scenario, seedCount)
			})
		}
	}
}

// The seed decides whether the replacement yields before the stop.
func TestReplacementServesAfterALateStopOfTheRestoredReplica(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"recovery-with-only-replacements", runRecoveryWithOnlyReplacements}, 10)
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
