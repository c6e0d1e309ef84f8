package main

// The conditions under which a block of the history of grants is final, or is deleted.
func init() {
	const recorder = "regional/lockstate/grant_recorder.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"GRANTS_AWAIT_COMMIT", recorder, "pending.lastIndex <= commitIndex && ", ""},
		{"GRANTS_AWAIT_LEASE", recorder, " && pending.lastIndex <= t.shared.grants.leasedIndexes[t.Namespace.Policy]", ""},
		{"GRANTS_AWAIT_SECONDARY", recorder, "t.tracker != nil && min(pending.dependency, ", "false && min(pending.dependency, "},
		{"cursor-of-another-history", "regional/grantlog/archive.go", "case source != history:", "case false:"},
		{"cursor-beyond-the-history", "regional/lockstate/grant_reads.go", " && cursor.Revision > int64(t.Revision):", " && false:"},
		{"history-latest-settings", "regional/grantarchive/settings.go", "h.SettingsAtUs)) >= 0", "h.SettingsAtUs)) >= -1"},
		{"history-retention-clock", "regional/grant_retention.go", "return min(c.logTime, wallTime)", "return wallTime"},
	}...)
}
