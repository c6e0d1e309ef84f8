package main

// The guards of the fast policy's lease.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"FAST_LEASE_UPGRADED", "global/delegation/fast_lease.go", " && entry.report.GetSupportsFastLease()", ""},
		{"fast-lease-exists", "global/delegation/fast_lease.go", "id.Policy != policyFast ||", "true ||"},
		{"longest-fast-duration", "global/delegation/durations.go", "max(t.Directory.LongestFastDurationMs, getFastDurationMs(t.Directory))", "getFastDurationMs(t.Directory)"},
		{"registration-after-fast-takeover", "global/delegation/registration.go", "slices.ContainsFunc(policies,", "slices.ContainsFunc(initialPolicies,"},
		{"FAST_LONGEST_UNKNOWN", "directory/timing.go", "GetLongestFastDurationMs()), timing.LongestDuration)", "GetLongestFastDurationMs()), timing.Duration)"},
		{"VOTER_LONGEST", "lease/acceptor/promises.go", `p.id.Group == "" { // Guard VOTER_LONGEST`, "false { //"},
		{"FAST_VALIDITY_VERSION", "directory/validity.go", "directory.GetVersion() < FastValidityVersion:", "false:"},
		{"FAST_VALIDITY_RECOVERY", "directory/validity.go", "LeaseOverrunMs), protocol.MaxValidity))", "LeaseOverrunMs), time.Hour))"},
		{"MOVE_ENDS_SECONDARY", "directory/validity.go", "namespace.Secondary == nil && ", ""},
		{"MOVE_FULL_TTL", "regional/lockstate/short_expiry.go", " || t.extendsLocalSessions() {", " {"},
		{"LOCAL_OVERRUN_VERSION", "regional/lockstate/short_expiry.go", " && t.Version() >= LocalOverrunVersion", ""},
		{"ADMIN_NOT_RETRIED", "gateway/routing/group.go", "}, g.describeOutage)", "}, g.describeUnreachable)"},
		{"TAKEOVER_WAIT_REACHABLE", "gateway/routing/group.go", " || secondary.isUnreachable", ""},
		{"RESIDUAL_AT_ABORT", "global/delegation/moves.go", "t.recordLocalOverrun(namespace)", ""},
		{"unanswered-leader-pauses", "consensus/raftadapter/unanswered.go", "return 2*heardCount <= voterCount", "return false && 2*heardCount <= voterCount"},
		{"answered-leader-resumes", "consensus/raftadapter/unanswered.go", "n.heardAt[message.GetFrom()] = n.environment.Now()", ""},
		{"new-leader-is-not-paused", "consensus/raftadapter/unanswered.go", "max(n.heardAt[member.Id], n.unansweredFrom)", "n.heardAt[member.Id]"},
	}...)
	livenessMutations = append(livenessMutations, mutation{
		"MOVE_KEEPS_SECONDARY", "regional/move_overrun.go", "!outgoing.stream.isDelivered() || !outgoing.isReadableByDestination() {", "false {",
	})
}
