package main

// The guards of spec/continuation.pml, and the other rules for long TTLs and slow waiters.
func init() {
	const lastProofs = "consensus/recovery/last_proofs.go"
	livenessMutations = append(livenessMutations, []mutation{
		{"PROBE_OUTLASTS_STALL", "regional/lockstate/probes.go", "context.StallEnd == 0 ||", "true ||"},
		{"PROBE_OUTLASTS_PAUSE", "regional/leadership.go", "leader.tickedAt != 0 &&", "false &&"},
		{"clock-from-receipt", "regional/leadership.go", "r.state.RecordReceipt(r.member.GetReceiptTime())", ""},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"LAST_PROOF_MAJORITY", lastProofs, "return proof.Incarnation != 0 && !elected", "return proof.Incarnation == 0 || !elected"},
		{"LAST_PROOF_POSITION", lastProofs, " && !elected.last.IsBehind(proof.Last)", ""},
		{"LAST_PROOF_TIMELINE", lastProofs, "proof.Last.Term.Timeline() != elected.last.Term.Timeline()", "proof.Incarnation == 0"},
		{"LAST_PROOF_TERM", lastProofs, "reply.Term == local.Term && ", ""},
		{"LAST_PROOF_INCARNATION", lastProofs, "witness.EarlierIncarnations[node] > proof.Incarnation", "witness.Incarnation == 0 && false"},
		{"CONTINUE_REGISTERED", "regional/lockstate/state.go", "slices.Contains(s.continuedHistoryIDs, id)", "len(s.continuedHistoryIDs) > 0"},
		{"CONTINUE_OUTSIDE_RECOVERY", "global/delegation/registration.go", "s.Directory.Recovery == nil // Guard", "true // Guard"},
		{"FROZEN_RENEWAL_RECORDED", "regional/lockstate/liveness.go", "min(known.renewedAt.Add(duration), now)", "t.frozenAt"},
		{"freeze-ends-inheritance", "regional/lockstate/freeze.go", "table.InheritedRevision = 0", ""},
		{"POSTPONEMENT_BOUNDED", "regional/lockstate/timeouts.go", "staleTime = limit // Guard", "// Guard"},
		{"BOUNDED_DISCONNECTION", "regional/locktable/disconnection.go", "t.work.isUsedUp() && ", "false && "},
	}...)
}
