package main

// Without these, a voter of release 0.1.0 would select another owner than the rest.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"round-trips-version", "delegation/coordinator.go", "state.Version >= failoverVersion", "true"},
		{"set-failover-version", "delegation/admin.go", "state.Version < failoverVersion", "false"},
	}...)
}
