package main

// Without these, a new leader would expire a session before its client's deadline.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"AGE_BEFORE_QUERY", "regional/lockstate/ages.go", "p.recordedAt < coveredUntil", "true"},
		{"age-of-unanswered-renewal", "regional/lockstate/ages.go", "min(age, now.Sub(known.renewedAt))", "now.Sub(known.renewedAt)"},
		{"revocation-is-recorded", "regional/lockstate/forced_release.go", "t.recordRevocation(c)", ""},
		{"copy-needs-live-session", "regional/lockstate/current_rules.go", "failure.LastRequestID == 0 || ", ""},
		{"copy-needs-format", "regional/lockstate/current_rules.go", "c.version < answeredCopyVersion || ", ""},
		{"copy-needs-same-mode", "regional/lockstate/current_rules.go", " || r.records.Locks.Get(grantIndex).Mode != c.getMode()", ""},
		{"copy-renews", "regional/lockstate/current_rules.go", "!r.table.renewLiveness(key.Session, c)", "false"},
		{"scan-continues", "regional/lockstate/timeouts.go", "t.scanStart = index", ""},
		{"copy-needs-native-client", "regional/lockstate/current_rules.go", "request.SingleUse || request.Incarnation == 0", "false"},
		{"upgrade-records-all", "regional/lockstate/state.go", "s.RecordAllSessions(context.Now)", ""},
		{"validity-from-sharing", "regional/lockstate/liveness.go", "now.Sub(known.sharedAt)", "now.Sub(known.renewedAt)"},
		{"no-renewal-while-expiring", "regional/lockstate/liveness.go", "return !known.isExpiring", "return true"},
	}...)
}

// Without these, a grant that a client relies on could be withdrawn.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"TENTATIVE_UNRESPONSIVE", "regional/legacytable/probe.go", "if event.isTentative {", "if false {"},
		{"COMMAND_FINALIZES", "regional/legacytable/commands.go", "t.finalizeTentativeGrants(index)", "owner.IsStale = false"},
		{"WITHDRAW_TENTATIVE", "regional/legacytable/tentative.go", " && record.Token >= holder.FirstTentativeToken", ""},
		{"TENTATIVE_HIDDEN", "regional/lockstate/describe.go", "counts.Live == 0 || t.rules.isHidden(index)", "counts.Live == 0"},
		{"revocation-from-snapshot", "regional/lockstate/election_move.go", "\t\t\tt.addRevokedGrant(index, clock.Never)", "t.addRevokedGrant(index, clock.Instant(0))"},
		{"revocation-applied-at", "regional/lockstate/election_move.go", "t.addRevokedGrant(index, c.Now)", "t.addRevokedGrant(index, 0)"},
		{"CLOSE_CANCELS_UNDELIVERED", "client/clientcore/close.go", "if grant.IsUndelivered {", "if false {"},
		{"CLOSE_RENEWS_DURING_STOP_TIMEOUT", "client/clientcore/close.go", "a.closure.getRemainingDelay() > 0 &&", "false &&"},
		{"close-waits-for-stop-timeout", "client/clientcore/close.go", "unreleasedCount > 0 && ", "unreleasedCount < 0 && "},
		{"election-move-after-arrival", "regional/lockstate/ownership.go", "created.arrivedAt = now", ""},
	}...)
}

// Without these, one session could monopolize a queue, or replicas could order it differently.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"missed-turn-once", "regional/legacytable/missedturn.go", "key.AcquireID != t.Sessions.Get(key.Session).PromotedAcquireID", "true"},
		{"remote-turn-version", "regional/legacytable/missedturn.go", "c.Version >= RemoteTurnVersion && ", ""},
		{"remote-turn-once", "regional/legacytable/missedturn.go", "record.RemoteTurnCount--", ""},
		{"missed-turn-version", "regional/legacytable/missedturn.go", "c.Version >= MissedTurnVersion && ", ""},
		{"unresponsive-import", "regional/legacytable/decode.go", "encoded.Unresponsive = false", ""},
		{"skipped-turn-list", "regional/legacytable/missedturn.go", "*t.version >= SkippedTurnListVersion", "false"},
		{"skipped-turn-once", "regional/legacytable/missedturn.go", " && !t.hasUsedSkippedTurn(key)", ""},
	}...)
}

// Without these, a gRPC or HTTP session would lose the position of an open call, or keep a lock that no call awaits.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"abandonment-after-repetition", "regional/legacytable/abandoned_waiters.go", " || t.Waiters.Get(index).LastRequestID > c.Request.ValueSequence", ""},
		{"abandonment-of-own-session", "regional/legacytable/abandoned_waiters.go", " || t.Sessions.Get(sessionIndex).Identity != c.Identity", ""},
		{"abandoned-grant-is-withdrawn", "regional/legacytable/commands.go", "t.withdrawAbandonedGrants(index, request.AcquireId)", ""},
	}...)
}
