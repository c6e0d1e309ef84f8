package simulation

import "testing"

func TestRandomSecondaries(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomSecondaries, 32), "grants", "activated copies", "activated copies with holders")
}

func TestRandomSecondaryMixes(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomSecondaryMixes, 6), "grants")
}
