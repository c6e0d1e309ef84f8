package main

// The guards of takeovers during maintenance: inherited promises, early retirement, a voter's new epochs and extensions, drains and suspensions.
func init() {
	const inheritance, reopening = "lease/acceptor/inheritance.go", "lease/acceptor/reopening.go"
	safetyMutations = append(safetyMutations, []mutation{
		{"INHERIT_MAJORITY", "lease/quorum/bounds.go", "return clock.Never // Guard", "return 0 // Guard"},
		{"RESTRICT_ANSWER", inheritance, "entry.answeredAt = now", "entry.answeredAt = 0"},
		{"restricted-acknowledgement", "regional/leases.go", "case index < len(reply.Leases):", "case index < len(reply.Leases)+len(reply.RestrictedLeases):"},
		{"EXTEND_UNBROKEN", "regional/acknowledgements.go", "now < min(a.Latest, a.sentAt.Add(protocol.MaxValidity))", "now > a.sentAt.Add(-protocol.MaxValidity)"},
		{"superseded-voter-catch-up", "global/voter.go", "v.acceptor.InterruptPromises()", ""},
		{"RETIRE_RENEWED", "global/delegation/plan_takeover.go", "p.reports.renewedEpochs[id] == lease.Epoch", "true"},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"inherit-promises", "regional/acceptor.go", "host.QueryPromises(r.leases.bootID, now)", ""},
		{"retire-renewed-terms", "global/delegation/plan_takeover.go", "p.arePreviousPromisesCovered(id, lease) ||", ""},
		{"reopen-lease", "global/delegation/plan_takeover.go", "p.state.mayReopenLease(lease) &&", "false &&"},
		{"extend-promise", "lease/acceptor/acceptor.go", "a.addExtensions(reply, request, now)", ""},
		{"omit-drained-region", "global/delegation/terms.go", "omitDrainedRegions(current, terms)", ""},
		{"keep-three-regions", "global/delegation/drains.go", "len(quorum.ListSets(terms)) > minAnyPeerRegionCount", "len(quorum.ListSets(terms)) > 1"},
		{"keep-draining-owner", "global/delegation/drains.go", " && isDrained(current, group.Region)", ""},
		{"keep-first-drained-region", "global/delegation/drains.go", "countNamingLeases(current, a) - countNamingLeases(current, b)", "0"},
		{"lapse-under-previous-terms", "lease/acceptor/suspension.go", "cmp.Or(lease.PreviousTerms, lease.Terms)", "cmp.Or(lease.Terms)"},
		{"suspend-renewals", "global/delegation/coordinator.go", "p.planSuspensions()", ""},
		{"forget-old-lapses", "global/delegation/lapses.go", " || p.renewingLeases.hasHeld(id, p.timing.FailbackHoldDown, p.now)", ""},
		{"RETIRE_DURATION", "global/delegation/plan_takeover.go", "lease.Terms.GetDurationMs() >= lease.PreviousTerms.DurationMs", "true"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"INHERIT_ACTIVATION", "lease/acceptor/promises.go", "entry.peerDeadlines = nil", ""},
		{"answer-nonce", inheritance, " || answer.Nonce != a.getQueryNonce()", ""},
		{"ANSWER_AFTER_READ", inheritance, "if !confirmed {", "if false {"},
		{"ANSWER_INHERITED", inheritance, "max(entry.deadline, p.getInheritedFloor(id, lease))", "entry.deadline"},
		{"RESTRICT_ACTIVATION", inheritance, "max(p.byLease[id].answeredAt, p.allPromisedAt)", "p.byLease[id].answeredAt"},
		{"inherit-beside-previous-release", inheritance, " && directory.FindLease(owner, meridianv1.Policy_POLICY_FAST) != nil", " && owner != nil"},
		{"activation-catch-up", "lease/acceptor/promises.go", "p.RequireCatchUp() // That process", "// That process"},
		{"REOPEN_TWICE", reopening, "reopeningCount = 2", "reopeningCount = 1"},
		{"REOPEN_RETIRED", reopening, " && lease.PreviousTerms == nil", ""},
		{"REOPEN_ACTIVATION", reopening, "epochs.activationID != id ||", "epochs.activationID == 0 ||"},
		{"delayed-suspension", "lease/acceptor/suspension.go", "now >= p.getLapseInstant(lease, deadline)", "now != 0"},
		{"EXTEND_MACHINE", "regional/acknowledgements.go", "a.machineID == next.machineID", "next.machineID != 0"},
		{"EXTEND_INTERRUPTS", "lease/acceptor/promises.go", "= !p.isCaughtUp, now", "= false, now"},
		{"RENEWAL_FROM_READ", "regional/leases.go", "r.renewLeases(now)", "r.renewLeases(r.environment.Now())"},
	}...)
}
