package main

// These let a report about one group or global log stand for another.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"predecessor-terms", "lease/quorum/succession.go", "return group != nil &&", "return false &&"},
		{"unregistered-report", "regional/acceptor.go", "r.state.Group().GetLogId() != r.state.LogID()", "false"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"added-group-start", "global/delegation/groups.go", "t.startAcceptors(group)", ""},
		{"duration-of-removed-group", "global/delegation/durations.go", " || d.groupCount != len(current.Groups)", ""},
		{"report-of-lost-entry", "global/leases.go", " && report.GetDirectoryIndex() <= l.Directory().Index", ""},
	}...)
}
