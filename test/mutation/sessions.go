package main

// Without these, a new leader would expire a session before its client's deadline.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"REPORT_CURRENT", "lockstate/marks.go", " || known.renewalIndex > report.AppliedIndex", ""},
		{"REPORT_AFTER_SNAPSHOT", "lockstate/marks.go", " || report.AppliedIndex < s.firstAppliedIndex", ""},
		{"mark-version", "lockstate/marks.go", "= now, s.version >= markVersion", "= now, true"},
		{"mark-inherited-validity", "lockstate/marks.go", "known.isExpiring || known.isInherited", "known.isExpiring"},
	}...)
}
