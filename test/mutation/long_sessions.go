package main

// The rules for long TTLs and slow waiters.
func init() {
	livenessMutations = append(livenessMutations, []mutation{
		{"PROBE_OUTLASTS_STALL", "regional/lockstate/probes.go", "context.StallEnd == 0 ||", "true ||"},
		{"PROBE_OUTLASTS_PAUSE", "regional/leadership.go", "leader.tickedAt != 0 &&", "false &&"},
		{"clock-from-receipt", "regional/leadership.go", "r.state.RecordReceipt(r.member.GetReceiptTime())", ""},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"FROZEN_RENEWAL_RECORDED", "regional/lockstate/liveness.go", "min(known.renewedAt.Add(duration), now)", "t.frozenAt"},
		{"freeze-ends-inheritance", "regional/lockstate/freeze.go", "table.InheritedRevision = 0", ""},
		{"POSTPONEMENT_BOUNDED", "regional/lockstate/timeouts.go", "staleTime = limit // Guard", "// Guard"},
		{"BOUNDED_DISCONNECTION", "regional/locktable/disconnection.go", "t.work.isUsedUp() && ", "false && "},
	}...)
}
