package main

// The guards of disjoint token ranges. A name in upper case is that of the same guard in spec/tokens.pml.
func init() {
	const cursor = "global/delegation/token_cursor.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"TOKEN_CURSOR", cursor, "max(t.getTokenCursor(), getTokenLimit(namespace))",
			"max(protocol.Token(t.TokenFloor), getTokenLimit(namespace))"},
		{"CURSOR_BOUND", cursor, "max(shareLead-lead, 0)", "max(shareLead-lead, shareLead)"},
		{"CURSOR_RECOVERED", cursor, "|| !s.Restoring", "|| true"},
		{"TOKEN_RESERVE", "regional/locktable/table.go", "t.LacksTokensForRecords()", "false"},
		{"overlapping-range-after-upgrade", cursor, "case namespace.TokenWeight == 0:", "case false:"},
		{"range-without-wall-clock", cursor, "protocol.Token(s.LastClockToken)", "0"},
	}...)
}
