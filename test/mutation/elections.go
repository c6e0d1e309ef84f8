package main

// Without these, an elector would give up an election whose work still runs.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"elector-close-after-work", "client/clientcore/elector.go", "e.state == electorStopping && len(e.campaigns) == 0", "e.state == electorStopping"},
		{"elector-withdraws-no-work", "client/clientcore/elector_campaign.go", "case campaignWorking:", "case campaignWorking + 1:"},
		{"elector-abandons-session", "client/clientcore/elector.go", "e.done = nil", "e.done = nil; e.session.Close(nil)"},
		{"abandoned-session-ends-grants", "client/clientcore/elector.go", "found && len(e.campaigns) > 0", "found && false"},
		{"poll-of-own-session", "regional/lockstate/electionsets.go", "t.Sessions.Get(index).Identity != c.identity", "false"},
		{"one-list-upload", "regional/electionset/uploads.go", "now.Sub(pending.askedAt) < responseTimeout", "false"},
		{"REVOCATION_WAITS", "client/clientcore/elector_campaign.go", "if now >= c.revokedUntil {", "if now >= c.revokedUntil || true {"},
		{"close-waits-for-revocations", "client/clientcore/elector.go", " && len(e.revokedCampaigns) == 0", ""},
		{"REVOCATION_ENDS_GRANT", "client/clientcore/grant.go", "if !a.isActive() {\n\t\treturn 0", "if !a.isActive() && a.phase != phaseRevoked {\n\t\treturn 0"},
		{"REVOCATION_ENDS_VALIDITY", "regional/lockstate/reads.go", "; record.State != lockstore.StateRevoked {", "; record.State != lockstore.StateRevoked || true {"},
		{"REVOCATION_OUTLASTS_VALIDITY", "regional/electionset/move.go", "p.checkTimeout(revoked.NotBefore)", "true"},
		{"revocation-delays-handover", "regional/electionset/assignment.go", " || isDelayed", ""},
		{"revocation-plans-after-commit", "regional/lockstate/election_move.go", "electionSets.ValidateMove", "electionSets.MoveElection"},
		{"REVOCATION_INHERITS_VALIDITY", "regional/lockstate/renewals.go", "known.validatedAt = now", ""},
		{"REVOCATION_RETAINS_GRANT", "regional/legacytable/commands.go", "t.releaseOwnGrant(index)", "t.releaseLock(index)"},
		{"cancel-retains-revoked-grant", "regional/legacytable/commands.go", "t.releaseOwnGrant(key.Lock)", "t.releaseLock(key.Lock)"},
		{"close-retains-revoked-grants", "regional/legacytable/commands.go", "t.retainRevokedGrants(index)", ""},
		{"placeholder-outlasts-validity", "regional/lockstate/legacy_rules.go", "= validatedAt, validatedAt", "= 0, validatedAt"},
		{"placeholder-is-recorded", "regional/lockstate/legacy_rules.go", "min(revoked.appliedAt, context.Now)", "0"},
		{"retained-grant-stays-upgraded", "regional/moves.go", "outgoing.isDelivered() && !outgoing.isReadableByDestination()", "false"},
		{"core-close-spares-electors", "client/clientcore/close.go", "return a.session == e.session", "return false"},
	}...)
}
