package main

// These guards keep sessions and leaders through an overload.
func init() {
	livenessMutations = append(livenessMutations, []mutation{
		{"entry-apply-time", "flowcontrol/applymeter.go", "return max(m.cost, minApplyCost)", "return minApplyCost"},
		{"follower-flush-size", "regional/apply_slices.go", "r.member.SetMaxFlushSize(r.applyMeter.GetPipelineSize())", ""},
		{"successor-ranks", "regional/placement.go", "p.rankSuccessors(now)", ""},
		{"HANDOVER_NEEDS_GAIN", "regional/placement.go", "if !p.speed.isSaturated && (speedup == 0 || speedup >= 1) {", "if true {"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"attachment-repeated", "consensus/replication/attachments.go", "sender.sent = attachmentKey{}", ""},
		{"ATTACHMENT_ID_VERSION", "regional/renewals.go", "r.state.Version() >= lockstate.AttachmentIDVersion", "lockstate.AttachmentIDVersion > 0"},
		{"successor-order", "consensus/raftadapter/election.go", "position = n.election.position", ""},
		{"new-leader-sheds", "gateway/steering/balancer.go", "b.newPlan().shedForLeadership()", ""},
		{"renewal-slice", "regional/renewals.go", "max(r.environment.Now().Sub(pausedAt), maxReadSlice)", "maxReadSlice"},
		{"renewal-round-size", "flowcontrol/renewalqueue.go", "minRenewalRate*now", "0*now"},
		{"renewal-fair-round", "flowcontrol/renewalqueue.go", "		q.interleaveGateways()\n", ""},
	}...)
}
