package main

// The guards of a revoked lease that is still being renewed, and of a development cluster's first round.
func init() {
	livenessMutations = append(livenessMutations, []mutation{
		{"extend-revoked-lease", "lease/acceptor/promises.go", "now < p.byLease[id].acknowledgedUntil", "false"},
		{"serve-revoked-lease", "regional/leases.go", "lease.Revoked && lease.Terms == nil", "lease.Revoked"},
		{"reinstate-lease", "global/delegation/plan_takeover.go", "p.isRenewedDespiteRevocation(id, lease):", "false:"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"ACK_UNBROKEN", "lease/acceptor/promises.go", "now < p.byLease[id].acknowledgedUntil", "now < max(p.byLease[id].deadline, p.getDeadlineFloor(id.Policy))"},
		{"REINSTATE_EPOCH", "global/delegation/lease.go", "false, lease.Epoch+1", "false, lease.Epoch+0"},
		{"REINSTATE_TERMS", "global/delegation/lease.go", "cmp.Or(lease.PreviousTerms, lease.Terms)", "cmp.Or(lease.Terms)"},
		{"wait-after-first-round", "global/delegation/recovery.go", "t.HasNoPredecessor && !t.hasLogID()", "t.HasNoPredecessor && true"},
	}...)
}
