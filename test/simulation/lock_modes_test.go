package simulation

import "testing"

func TestRandomLockModes(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomLockModes, 30),
		"overlapping readers", "overlapping permits", "single-use grants", "validated tokens", "completed moves", "dropped tables")
}

func TestRandomSecondaryModes(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomSecondaryModes, 12), "overlapping readers", "activated copies")
}
