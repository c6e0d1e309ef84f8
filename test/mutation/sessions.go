package main

// Without these, a new leader would expire a session before its client's deadline.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"AGE_BEFORE_QUERY", "regional/lockstate/ages.go", "p.recordedAt < coveredUntil", "true"},
		{"age-of-unanswered-renewal", "regional/lockstate/ages.go", "min(age, now.Sub(known.renewedAt))", "now.Sub(known.renewedAt)"},
		{"revocation-is-recorded", "regional/lockstate/call.go", "t.recordRevocation(c)", ""},
		{"upgrade-records-all", "regional/lockstate/state.go", "s.RecordAllSessions(context.Now)", ""},
		{"logged-renewal-before-upgrade", "regional/lockstate/renewals.go", "!s.HasSharedRenewals()", "false"},
		{"validity-from-sharing", "regional/lockstate/liveness.go", "now.Sub(known.sharedAt)", "now.Sub(known.renewedAt)"},
	}...)
}

// Without these, a grant that a client relies on could be withdrawn.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"TENTATIVE_UNRESPONSIVE", "regional/lockstate/notify.go", "if event.isTentative {", "if false {"},
		{"COMMAND_FINALIZES", "regional/lockstate/commands.go", "t.finalizeTentativeGrants(index)", "owner.isStale = false"},
		{"WITHDRAW_TENTATIVE", "regional/lockstate/tentative.go", " && record.token >= holder.firstTentativeToken", ""},
		{"TENTATIVE_HIDDEN", "regional/lockstate/reads.go", ".hasEnded || t.isTentative(index)", ".hasEnded"},
		{"revocation-from-snapshot", "regional/lockstate/decode.go", "index, clock.Never", "index, clock.Instant(0)"},
		{"revocation-applied-at", "regional/lockstate/election_move.go", "t.revokeGrant(index, c.Now)", "t.revokeGrant(index, 0)"},
		{"election-move-after-arrival", "regional/lockstate/ownership.go", "created.arrivedAt = now", ""},
	}...)
}

// Without these, one session could monopolize a queue, or replicas could order it differently.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"missed-turn-once", "regional/lockstate/missedturn.go", "key.acquireID != t.sessions.get(key.session).promotedAcquireID", "true"},
		{"remote-turn-version", "regional/lockstate/missedturn.go", "c.version >= remoteTurnVersion && ", ""},
		{"remote-turn-once", "regional/lockstate/missedturn.go", "record.remoteTurnCount--", ""},
		{"missed-turn-version", "regional/lockstate/missedturn.go", "c.version >= missedTurnVersion && ", ""},
		{"unresponsive-import", "regional/lockstate/decode.go", "encoded.Unresponsive = false", ""},
		{"skipped-turn-list", "regional/lockstate/missedturn.go", "*t.version >= skippedTurnListVersion", "false"},
		{"skipped-turn-once", "regional/lockstate/missedturn.go", " && !t.hasUsedSkippedTurn(key)", ""},
	}...)
}

// Without these, a gRPC or HTTP session would lose the position of an open call, or keep a lock that no call awaits.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"abandonment-after-repetition", "regional/lockstate/abandoned_waiters.go", " || t.waiters.get(index).lastRequestID > c.request.ValueSequence", ""},
		{"abandonment-of-own-session", "regional/lockstate/abandoned_waiters.go", " || t.sessions.get(sessionIndex).identity != c.identity", ""},
		{"abandoned-grant-is-withdrawn", "regional/lockstate/commands.go", "t.withdrawAbandonedGrants(index, request.AcquireId)", ""},
	}...)
}
