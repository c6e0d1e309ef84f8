package main

// These let a report about one group or global log stand for another.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"predecessor-terms", "quorum/succession.go", "return group != nil &&", "return false &&"},
		{"unregistered-report", "regional/acceptor.go", "r.state.Group().GetLogId() != r.state.LogID()", "false"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"added-group-start", "delegation/groups.go", "t.startAcceptors(group)", ""},
		{"duration-of-removed-group", "delegation/durations.go", " || d.groupCount != len(current.Groups)", ""},
		{"report-of-lost-entry", "global/leases.go", " && report.GetDirectoryIndex() <= l.Directory().Index", ""},
	}...)
}
