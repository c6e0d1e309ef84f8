package main

func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"START_MARKER", "global/voter.go", "v.isFirstStart = fs.", "v.isFirstStart = true || fs."},
		{"FIRST_START_MAJORITY", "global/first_start.go", "2*counts[true] > len(others)+1", "counts[true] > 0"},
		{"CLOCK_OFFSET", "global/delegation/tokens.go", "protocol.Token(s.TokenClockOffset))", "0)"},
		{"OFFSET_FIRST_START", "global/leader.go", "finish.IsFirstStart, _ = l.checkFirstStart(now)", "finish.IsFirstStart = true"},
	}...)
	// The scenario expects the wait that this guard causes, and reports its absence as a liveness violation.
	livenessMutations = append(livenessMutations,
		mutation{"SATURATED_CLOCK", "global/first_start.go", "case state.IsClockTokenSaturated(", "case false && state.IsClockTokenSaturated("},
	)
}
