package main

// Without these, a new leader would expire a session before its client's deadline.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"REPORT_CURRENT", "regional/lockstate/marks.go", " || known.renewalIndex > report.AppliedIndex", ""},
		{"REPORT_AFTER_SNAPSHOT", "regional/lockstate/marks.go", " || report.AppliedIndex+1 < s.firstAppliedIndex", ""},
		{"mark-version", "regional/lockstate/marks.go", "= now, s.version >= markVersion", "= now, true"},
		{"mark-inherited-validity", "regional/lockstate/marks.go", "known.isExpiring || known.isInherited", "known.isExpiring"},
	}...)
}

// Without these, a grant that a client relies on could be withdrawn.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"TENTATIVE_SILENT", "regional/lockstate/notify.go", "if event.isTentative {", "if false {"},
		{"COMMAND_FINALIZES", "regional/lockstate/commands.go", "t.finalizeTentativeGrants(index)", "owner.isStale = false"},
		{"WITHDRAW_TENTATIVE", "regional/lockstate/tentative.go", " && record.token >= holder.firstTentativeToken", ""},
		{"TENTATIVE_HIDDEN", "regional/lockstate/reads.go", ".hasEnded || t.isTentative(index)", ".hasEnded"},
	}...)
}

// Without these, one session could monopolize a queue, or replicas could order it differently.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"missed-turn-once", "regional/lockstate/missedturn.go", " && key.acquireID != owner.promotedAcquireID", ""},
		{"remote-turn-version", "regional/lockstate/missedturn.go", "c.version >= remoteTurnVersion && ", ""},
		{"remote-turn-once", "regional/lockstate/missedturn.go", "record.remoteTurnCount--", ""},
		{"missed-turn-version", "regional/lockstate/missedturn.go", "c.version >= missedTurnVersion && ", ""},
	}...)
}
