package simulation

import "testing"

func TestRandomElections(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomElections, 20), "cooperative handovers", "lost terms", "balanced election sets")
}
