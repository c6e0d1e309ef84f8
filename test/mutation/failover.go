package main

// Without these, a voter of release 0.1.0 would select another owner than the rest.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"round-trips-version", "global/delegation/coordinator.go", "state.Version >= failoverVersion", "true"},
		{"set-failover-version", "global/delegation/admin.go", "state.Version < failoverVersion", "false"},
	}...)
}
