package main

// The conditions under which a block of the history of grants is final.
func init() {
	const recorder = "regional/lockstate/grant_recorder.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"HISTORY_COMMIT", recorder, "pending.lastIndex <= commitIndex && ", ""},
		{"HISTORY_LEASE", recorder, " && pending.eventIndex <= t.shared.grants.leasedIndexes[t.Namespace.Policy]", ""},
		{"HISTORY_SECONDARY", recorder, "t.tracker != nil && min(pending.dependency, ", "false && min(pending.dependency, "},
	}...)
}
