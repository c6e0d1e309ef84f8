package main

func init() {
	const probes, timeouts = "regional/lockstate/probes.go", "regional/lockstate/timeouts.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		// The bounds on the work of one step.
		{"siblings-are-linked", "regional/lockstore/siblings.go", "if isComplete {", "if false {"},
		{"siblings-are-unlinked", "regional/lockstore/waiters.go", "t.unlinkSiblings(index)", ""},
		{"long-queue-has-index", "regional/lockstore/queue_index.go", "|| !t.HasHeader {", "|| true {"},
		{"promoted-rank-at-front", "regional/lockstore/queue_index.go", "case t.Locks.Get(record.Lock).Waiters == index:", "case false:"},
		{"skipped-successors-leave", "regional/locktable/release.go", "*t.version >= skippedSuccessorVersion", "false"},
		{"disconnection-visits-front", "regional/locktable/disconnection.go", "*t.version < frontDisconnectionVersion", "true"},
		{"front-waiter-is-listed", "regional/locktable/disconnection.go", "= append(waiters, index)", "= waiters"},
		{"cascade-in-slices", "regional/locktable/queue.go", "*t.version < boundedCascadeVersion", "true"},
		{"cascades-share-a-limit", "regional/locktable/work_limits.go", "maxEntryWork-w.changeCount", "maxEntryWork"},
		{"closes-share-a-limit", "regional/locktable/reclaim.go", "*t.version < boundedCloseVersion", "true"},
		{"withdrawal-is-bounded", "regional/locktable/work_limits.go", "*t.version < boundedWithdrawalVersion", "true"},
		{"permit-offers-are-withdrawn", "regional/locktable/work_limits.go", "Mode.GetPermitCount() != 0 && offerCount", "Mode.GetPermitCount() > 1<<30 && offerCount"},
		{"withdrawals-share-a-limit", "regional/locktable/queue.go", "t.work.addCommand(previousCount - offerCount)", "_ = previousCount - offerCount"},
		{"unanswered-probe-makes-stale", "regional/lockstate/timeouts.go", "return p.wasProbed && ", "return false && "},
		{"waiter-visits-in-slices", "regional/lockstate/waiter_schedule.go", "schedule.nextWaiter < end && budget > 0", "schedule.nextWaiter < end"},
		{"waiter-checks-in-slices", "regional/lockstate/waiter_schedule.go", "now < check.time || budget <= 0", "now < check.time"},
		{"PROBE_SHARED", probes, " && !r.shareProbe(index)", ""},
		{"shared-probe-is-answered", probes, "probe.sentAt, probe.deadline, probe.sessionRequestID = 0, 0, 0", ""},
		{"shared-probe-times-out", probes, "r.startProbeTimeout(index)\n\t\tr.getProbe(index).sessionRequestID = owner.LastRequestID", ""},
		{"suspensions-in-slices", probes, "case due.suspensionBudget <= 0:", "case false:"},
		{"probes-of-long-queue", timeouts, " || due.probeBudget < 0", ""},
		{"new-leader-scans-holds", "regional/lockstate/retention.go", "r.scheduleRetentionEnd(terms.Lock)", ""},
		{"ended-holder-is-indexed", "regional/lockstore/sharing.go", "t.recordLostHolder(index)", ""},
		{"retained-grant-is-indexed", "regional/lockstore/grants.go", "t.recordLostHolder(terms.Lock)", ""},
		{"set-records-in-slices", "regional/lockstate/election_set_records.go", "*cursor = recordCursor{table.GetName(), name}\n\t\t\t\treturn count", ""},
		{"tables-in-slices", "regional/lockstate/pending_tables.go", "u.budget > 0 || ", "true || "},
		{"pending-copy-is-kept", "regional/lockstate/view_changes.go", "!isPending || !entry.Imported", "true"},
		{"pending-tables-are-restored", "regional/lockstate/snapshot_decoder.go", "s.restorePendingTables()", ""},
		{"pending-table-starts-its-move", "regional/moves.go", " || state.tableSliceCount != sliceCount", ""},
		// The shares of one identity, or of one kind of command.
		{"watch-share", "regional/lockstate/watch_limit.go", "capacity.Size < share", "true"},
		{"sampling-window-share", "regional/lockstate/contention_sampler.go", " && !t.shared.stopExcessSampler(c.identity)", ""},
		{"reserved-proposals", "global/leader.go", "maxRecentProposals+reservedProposalCount", "maxRecentProposals"},
	}...)
}
