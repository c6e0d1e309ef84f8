package main

// A name in upper case is a guard of spec/recovery.pml or spec/history.pml.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"MARKER_TERM", "consensus/replication/marker.go", " && state.Term == raftlog.Term(marker.WrittenTerm)", ""},
		{"RECORDED_MAJORITY", "regional/history.go", " || !r.hasRecordedMajority()", ""},
		{"RECORD_REGISTERED", "regional/acceptor.go", "r.leadership != nil && r.isRegistered()", "r.leadership != nil"},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"configured-majority", "consensus/recovery/rounds.go", "lacksProof && !m.hasConfiguredMajority()", "false"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"rejected-marker", "consensus/replication/marker.go", "m.marker.storeValue()", ""},
		{"WAIT_PER_HISTORY", "regional/history.go", "case key != r.fence.key:", "case r.fence.since == 0:"},
		{"RECORD_CONFIRMED", "regional/history.go", "!r.directory.IsConfirmedSince(r.fence.since)", "false"},
		{"RECORD_CHANGE", "regional/members.go", "!r.isRegistered() || ", "true || "},
		{"RECORD_BEFORE_SERVING", "regional/replica.go", " && r.countUnrecordedChanges() <= 1", ""},
		{"delayed-change-of-voters", "consensus/replication/membership.go", "m.options.MayChangeVoters == nil", "true"},
	}...)
}
