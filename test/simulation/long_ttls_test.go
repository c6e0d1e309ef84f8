package simulation

import "testing"

func TestRandomLongTTLs(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomLongTTLs, 10), "grants", "completed moves", "resumed tables", "fault: maximum TTL change")
}

func TestRandomInterruptedMoves(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomInterruptedMoves, 10), "completed moves", "ended residual validities", "faults before a source's confirmation")
}

func TestRandomLongMistakes(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomLongMistakes, 1), "restores")
}
