package simulation

import "testing"

func TestRandomLongTTLs(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RandomLongTTLs, 10)
	for seed := uint64(10); totals["resumed tables"] == 0 && seed < 60; seed++ { // About one seed in six has one.
		totals["resumed tables"] = runSeed(t, RandomLongTTLs, seed)["resumed tables"]
	}
	requireEvents(t, totals, "grants", "completed moves", "resumed tables", "fault: maximum TTL change")
}

func TestRandomInterruptedMoves(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomInterruptedMoves, 10), "completed moves", "ended residual validities", "faults before a source's confirmation")
}

func TestRandomLongMistakes(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RandomLongMistakes, 1)
	for seed := uint64(1); totals["restores"] == 0 && seed < 10; seed++ { // A run's mistakes are random.
		totals = runSeed(t, RandomLongMistakes, seed)
	}
	requireEvents(t, totals, "restores")
}
