package simulation

import "testing"

func TestRandomLongTTLs(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomLongTTLs, 10), "grants", "completed moves", "resumed tables", "fault: maximum TTL change")
}

func TestRandomLongMistakes(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomLongMistakes, 1), "restores")
}
