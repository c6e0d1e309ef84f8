package main

// Without these, a client would see an entry that can still be lost, or a replica would keep one. See spec/early.pml.
func init() {
	const notices, gateway = "consensus/replication/sync_notices.go", "gateway/routing/early_replies.go"
	safetyMutations = append(safetyMutations, []mutation{
		{"EARLY_HOLD", "regional/replica.go", "r.outbox.holdUntilCommit(index, proposed.observers)", ""},
		{"EARLY_MAJORITY", gateway, "count >= int(reply.FollowerCount)", "count+1 >= int(reply.FollowerCount)"},
		{"EARLY_ROLLBACK", "consensus/replication/early_apply.go", "return !m.early.isContradicted\n", "return true\n"},
		{"NOTICE_LEADER_SYNC", notices, "uint64(m.writer.durable.Index)", "uint64(m.node.LastPosition().Index)"},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"EARLY_STALLED_CAPTURE", "consensus/replication/rollback.go", "return m.captureFromLog()", "return nil"},
		{"early-renewals-not-held", "regional/held_replies.go", " || lane == peerpb.Lane_LANE_CONTROL", ""},
		{"early-renewals-not-logged-in-stall", "regional/lockstate/renewals.go", " && !c.IsCommitStalled {", " {"},
		{"early-reply-confirmation", "regional/leadership.go", "r.outbox.confirmEarlyReplies()", ""},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"EARLY_NO_CAPTURE", "consensus/replication/snapshots.go", "if m.HasUncommittedState() {", "if false {"},
		{"EARLY_SAME_DATA", "consensus/replication/member.go", "m.applyEarly(earlyData)", "m.applyEarly(m.findEarlyData())"},
		{"LOG_READ_EXCLUDES_SAVE", "consensus/replication/rollback.go", "m.snapshots.isSaving = true", ""},
		{"EARLY_COMMANDS", "regional/early_apply.go", "return earlyTerms{} // Guard", "// Guard"},
		{"EARLY_COPIES", "regional/held_replies.go", "o.earlyIndex > o.commitIndex {", "false {"},
		{"EARLY_TABLES", "regional/early_apply.go", "r.leadership.earlyView.isAllowed && ", ""},
		{"ROLLBACK_RECORDS_ALL", "regional/early_apply.go", "state.RecordAllSessions(r.environment.Now())", ""},
		{"EARLY_SAME_KEY", gateway, "progress.GetQuorumKey() == entry.QuorumKey && ", ""},
		{"NOTICE_KEY", notices, "quorum == nil || !m.isQuorumCurrent(quorum)", "quorum == nil"},
		{"NOTICE_VOTER", notices, " || member.Learner", ""},
		{"NOTICE_TERM", notices, " || response.Term != state.term", ""},
		{"NOTICE_INCARNATIONS", notices, "if !m.isQuorumCurrent(quorum) {", "if false {"},
		{"EARLY_RENEWAL_END", "regional/lockstate/renewals.go", "request.SingleUse && c.UncommittedSince != 0", "false"},
		{"early-count-without-event", "regional/lockstate/current_rules.go", "reported.NotificationCount != 0 &&", "reported.Kind != locktable.EventCounted && reported.NotificationCount != 0 &&"},
		{"EARLY_RENEWAL_COUNT", "regional/lockstate/notification_counts.go", "t.liveness.get(index).notifiedAt >= c.UncommittedSince", "false"},
	}...)
}
