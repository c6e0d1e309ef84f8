package main

// These guards keep sessions and leaders through an overload.
func init() {
	livenessMutations = append(livenessMutations, []mutation{
		{"entry-apply-time", "flowcontrol/applymeter.go", "return max(m.cost, minApplyCost)", "return minApplyCost"},
		{"follower-flush-size", "regional/apply_slices.go", "r.member.SetMaxFlushSize(r.applyMeter.GetPipelineSize())", ""},
		{"shed-for-releases", "gateway/routing/admission.go", "g.flow.ShedWrites(writeShedder{g})", ""},
		{"remote-writes-use-the-window", "flowcontrol/writequeue.go", "q.localUntil = now.Add(interactiveTimeout)", ""},
		{"dominant-identities", "regional/gateways.go", "info.DominantIdentities = demand.DominantIdentities.EncodeIDs()", ""},
		{"successor-ranks", "regional/placement.go", "p.rankSuccessors(now)", ""},
		{"probe-replies-behind-the-log", "regional/placement.go", "lane = peerpb.Lane_LANE_DATA", ""},
		{"handover-for-packet-loss", "regional/placement.go", "slowness = max(slowness, p.getLinkSlowness(report)); ", ""},
		{"handover-continues", "regional/placement.go", "p.continueHandover(now)", ""},
		{"window-has-several-batches", "gateway/routing/group.go", "g.flow.GetMaxBatchCost(kind, run.Class)", "flowcontrol.MaxBatchCost"},
		{"HANDOVER_NEEDS_GAIN", "regional/placement.go", "if !p.speed.isSaturated && (speedup == 0 || speedup >= 1) {", "if true {"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"attachment-repeated", "consensus/replication/attachments.go", "sender.sent = attachmentKey{}", ""},
		{"ATTACHMENT_ID_VERSION", "regional/renewals.go", "r.state.Version() >= lockstate.AttachmentIDVersion", "lockstate.AttachmentIDVersion > 0"},
		{"successor-order", "consensus/raftadapter/election.go", "position = n.election.position", ""},
		{"new-leader-sheds", "gateway/steering/balancer.go", "b.newPlan().shedForLeadership()", ""},
		{"renewal-slice", "regional/renewals.go", "max(r.environment.Now().Sub(pausedAt), maxReadSlice)", "maxReadSlice"},
		{"renewal-round-size", "flowcontrol/renewalqueue.go", "minRenewalRate*now", "0*now"},
		{"renewal-fair-round", "flowcontrol/renewalqueue.go", "q.Size() <= maxSize && ", ""},
		{"renewal-answer-time", "flowcontrol/renewalqueue.go", "max(otherTime, minAnswerTime)", "max(otherTime, time.Second)"},
		{"copy-of-a-started-batch", "flowcontrol/batchbacklog.go", "delete(b.unstarted, batchKey{source.Gateway, source.Id})", ""},
		{"sparse-window-follows-the-leader", "flowcontrol/controller.go", "c.demand.IsOverloaded && ", ""},
		{"bulk-window-follows-the-leader", "flowcontrol/controller.go", "maxWindow -= c.kinds[kind].reductions[Bulk]", ""},
		{"local-overload-report", "flowcontrol/demand.go", "now < t.localOverloadedUntil", "now < t.overloadedUntil"},
		{"entries-follow-the-overhead", "flowcontrol/logwindow.go", "w.overhead.recordProposal(bulkSize > 0)", ""},
		{"dominance-expires", "flowcontrol/dominance.go", " || now.Sub(t.dominantSince) >= maxDominanceDuration", ""},
		{"probe-is-abandoned", "flowcontrol/logwindow.go", "w.bypassCount++; ", ""},
		{"window-covers-jitter", "flowcontrol/logwindow.go", "lowerBound > m.value:", "false:"},
		{"window-covers-stalls", "flowcontrol/logwindow.go", "w.stalls.recordLatency(latency, w.getBaseTime())", ""},
		{"window-covers-no-queue", "flowcontrol/stallmeter.go", "m.minLatency > baseTime", "false"},
		{"normal-latency-excludes-bulk", "flowcontrol/logwindow.go", "latency-entry.bulkDelay", "latency"},
		{"dominance-ends-beside-bursts", "flowcontrol/dominance.go", "max(t.shortQueueTime-actor.TickInterval, 0)", "0"},
		{"heartbeats-need-progress", "actor/loop.go", "isLong && hasProgressed", "isLong && (hasProgressed || true)"},
		{"remote-credit", "flowcontrol/writequeue.go", "size /= remoteCreditDivisor", ""},
		{"remote-credit-beside-bulk-writes", "flowcontrol/writequeue.go", "q.remoteCredit += sumLocalCosts(runs) / remoteCreditDivisor", ""},
		{"remote-credit-outlasts-the-queue", "flowcontrol/writequeue.go", "now < q.congestedUntil || ", ""},
		{"balancing-pause", "regional/electionset/planner.go", "p.observeVacancies()", ""},
		{"no-handover-in-a-surge", "regional/placement.go", "if p.load.isSurging {", "if false {"},
		{"bulk-waits-for-the-apply", "regional/batches.go", "r.isEarlyApplyBehind()", "false"},
		{"no-shedding-in-a-stall", "flowcontrol/shedding.go", "state.recoveringAt = now", ""},
		{"shedding-keeps-a-turn", "flowcontrol/shedding.go", "if !isFirst && ", "if "},
	}...)
}
