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
	}...)
}
