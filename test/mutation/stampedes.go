package main

// These guards keep a client from repeating all of its waiters, and from losing its locks to a cut-off gateway or a move.
func init() {
	const counts, probes, steering = "regional/lockstate/notification_counts.go", "regional/lockstate/probes.go", "gateway/steering/"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"COUNT_OMITS_DELAYED", counts, " - t.delayedNotificationCounts[t.Sessions.Get(index).Incarnation]", ""},
		{"COUNT_AFTER_TRANSIT", counts, "if isInTransit && ", "if false && isInTransit && "},
		{"SUSPENSION_NAMED", probes, "AcquireId: reported.Key.AcquireID, NotificationCount: reported.NotificationCount,", ""},
		{"SILENCE_LIMITS_COPIES", "transport/redundancy/channel.go", "return int(peerpb.Lane_LANE_CONTROL + 1)", ""},
		{"apply-in-slices", "consensus/replication/host.go", "!h.endApplySliceIfDue() && ", ""},
		{"early-apply-in-slices", "consensus/replication/member.go", "if !m.endApplySliceIfDue() {", "if true {"},
		{"copy-replies-in-slices", "regional/secondary.go", " && r.environment.Now().Sub(context.Now) < maxCopyReplySlice", ""},
		{"heartbeat-repetition-ends", "server/heartbeats.go", "!last.isOutdated(now) && ", ""},
		{"probes-in-slices", "regional/lockstate/timeouts.go", "due.probeBudget < due.minProbeBudget", "false"},
		{"count-shows-dropped-event", "regional/lockstate/delays.go", "t.endNotificationDelay(output.incarnation)", ""},
		{"GAP_REPAIR_AWAITS_ANSWER", "client/clientcore/gap_repair.go", "r.lastRepeated != nil && ", "false && "},
		{"suspension-answer-is-no-round-trip", probes, "probe.lateDelay, probe.sentAt = previousDelay, sentAt", ""},
		{"cut-off-redirects-at-once", steering + "balancer.go", "b.moves.redirectAtOnce(b.clients.all, b.now)", ""},
		{"cut-off-repeats-redirects", steering + "moves.go", "q.scheduleRepetition(c, c.repetitionDelay*5/4, now)", ""},
		{"cut-off-repeats-direct-redirects", steering + "moves.go", "q.scheduleRepetition(c, c.repetitionDelay*2, now)", ""},
		{"cut-off-needs-answering-peer", steering + "health.go", "(!isInMajority || isAnswering(name, report))", "(!isInMajority || true)"},
		{"cut-off-without-answers", steering + "health.go", "(!isInMajority || ", "(false && !isInMajority || "},
		{"HANDLE_PER_SESSION", "regional/lockstate/renewals.go", "if t.mayBeClosedByDestination(index, c) {", "if false {"},
		{"converted-handles", "regional/lockstate/freeze.go", "table.markConvertedHandles()", ""},
	}...)
}
