package main

// The guards of a group's return to its log, of terms that advance without a retirement, and of pruned names.
func init() {
	const returns, recovery, advance = "regional/log_return.go", "global/delegation/recovery.go", "global/delegation/advance.go"
	livenessMutations = append(livenessMutations, []mutation{
		{"advance-terms", "global/delegation/plan_takeover.go", "p.state.mayAdvanceTerms(lease) &&", "false &&"},
		{"abandon-log", "regional/view.go", "case r.mayAbandonLog(newest), ", "case "},
		{"verify-after-revert", "global/recovery.go", "case !report.IsReverted ||", "case true ||"},
		{"RETURN_NEW_HISTORY", returns, "if r.isNamedBy(current) {", "if false {"},
		{"REPORTED_HISTORY", returns, "reported.HistoryId == r.state.HistoryID()", "true"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"ADVANCE_CHANGED_SETS", "global/delegation/advance.go", "return p.hasLeftPreviousTerms(sender, id, lease)", "return true"},
		{"ADVANCE_REPORTED", advance, "isReportedByGroup && //", "(isReportedByGroup || true) && //"},
		{"ADVANCE_DURATION", advance, "lease.Terms.DurationMs >= lease.PreviousTerms.DurationMs", "true"},
		{"REVERT_PROVEN_LOG", recovery, " && (t.Directory.Recovery == nil || t.Directory.Recovery.FollowsGroupRevert)", ""},
		{"ABANDON_EARLIER_ROUND", recovery, " && (t.IsFrozen() || previous.Verifying)", ""},
		{"ABANDON_LISTED", returns, "entry != nil && !entry.Destroyed", "!entry.GetDestroyed()"},
		{"ABANDON_UNREGISTERED", returns, " && len(directory.ListAwaitedGroups(recovery)) > 0", ""},
		{"REVERT_NOT_INTACT", returns, "!r.isRegistered() && directory.Lacks", "directory.Lacks"},
		{"REVERT_AFTER_ROUND", "regional/view.go", " && newest.Recovery.GetFollowsGroupRevert()", ""},
		{"PRUNED_NAME", "global/delegation/namespaces.go", "if !t.mayHavePrunedName(name) {", "if true {"},
	}...)
}
