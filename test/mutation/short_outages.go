package main

// Without these, an abandoned session would expire too early or too late, and calls would poll or hang during an outage.
func init() {
	const abandonment, routing = "regional/lockstate/abandonment.go", "gateway/routing/"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"ABANDONMENT_LEAD", abandonment, "c.Drift.AddMargin(protocol.MaxAbandonmentLead)", "0"},
		{"ABANDONMENT_KEEPS_VALIDATIONS", abandonment, "max(countedAt, known.validatedAt)", "countedAt"},
		{"LATE_RENEWAL_NO_VALIDITY", "regional/lockstate/renewals.go", "c.response.Renewals[i] = 0, ", "c.response.Renewals[i] = c.leaseMilliseconds, "},
		{"abandonment-of-own-identity", abandonment, " || t.Sessions.Get(index).Identity != c.identity", ""},
		{"abandonment-at-least-ttl", abandonment, "t.getLeastTTL(index)", "t.getExpiryTTL(index)"},
		{"abandonment-ends-validations", "regional/lockstate/liveness.go", "known.isExpiring || known.isAbandoned || ", "known.isExpiring || "},
		{"abandonment-at-deadline", "client/clientcore/namespace_session.go", " && a.deadline <= c.now.Add(protocol.MaxAbandonmentLead)", ""},
		{"late-renewal", "regional/lockstate/renewals.go", "isLate := t.isRenewalLate(index, c)", "isLate := false"},
		{"pending-requests-follow-owner", routing + "routes.go", "if previousOwners[group] {", "if false {"},
		{"cut-off-member-keeps-rank", "regional/electionset/catalog.go", " || e.isOutranked(m)", ""},
		{"event-only-in-outage", routing + "outages.go", " && r.isUnavailable(failure.Namespace)", ""},
		{"outage-ends-at-new-rights", routing + "outages.go", "!t.haveRightsChanged && ", ""},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"abandonment-shortens-session", "regional/lockstate/reads.go", "t.abandonSession(c)", ""},
		{"planner-knows-remote-members", "regional/lockstate/electionsets.go", ", IsRemote: c.isRemote", ""},
		{"owner-reports-lapsed-lease", "regional/leadership.go", "r.reportLapsedPolicies(now)", ""},
	}...)
}
