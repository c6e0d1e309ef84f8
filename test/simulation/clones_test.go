package simulation

import "testing"

func TestRandomClones(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomClones, 6), "second machines", "locks kept on the running side")
}
