package simulation

import "testing"

func TestRandomElections(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomElections, 20), "cooperative handovers", "lost terms", "balanced election sets",
		"failed terms", "failed preparations", "changed lists of elections", "operator's moves of elections", "revoked terms")
}
