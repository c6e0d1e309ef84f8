package simulation

import "testing"

func TestRandomPrefixWatches(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomPrefixWatches, 30), "prefix updates", "prefix restarts", "stale watches", "completed moves", "dropped tables")
}
