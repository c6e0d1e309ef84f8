package main

func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		// The queue. A name in upper case is that of the same guard in spec/queue.pml.
		{"OFFER_WITHOUT_TOKEN", "regional/locktable/queue.go", "case t.NeedsOffer(index):", "case false:"},
		{"OWN_ACQUIRE", "regional/locktable/queue.go", "case record.State == lockstore.StateOffered:", "case false:"},
		{"FIRST_IN_ALL", "regional/locktable/queue.go", "return !t.isFirstForFreeLock(sibling)", "return t.Locks.Get(t.Waiters.Get(sibling).Lock).Holder != 0"},
		{"SUSPEND_KEEPS", "regional/locktable/queue.go", "t.suspend(t.GetAcquisition(index))", "t.remove(t.GetAcquisition(index))"},
		{"SUSPEND_NOTIFIES", "regional/locktable/states.go", "t.notifyClient(EventSuspended, t.Waiters.Get(a[0]), 0)", ""},
		{"SUSPEND_UNANSWERED", "regional/locktable/queue.go", "t.Waiters.Get(index).LastRequestID == command.LastRequestID", "true"},
		{"RESUME_IN_ORDER", "regional/locktable/queue.go", " || queued.Revision > record.Revision", ""},
		{"DISPLACE_OFFER", "regional/locktable/queue.go", "t.setState(t.GetAcquisition(successor), lockstore.StateQueued)", ""},
		{"PROBE_TOGETHER", "regional/lockstate/probes.go", "depth == protocol.ProbeDepth", "depth == 0"},
		{"PROBE_BLOCKING", "regional/lockstate/probes.go", "r.probeBlockingWaiter(index, reprobeInterval)", ""},
		{"single-use-needs-offer", "regional/locktable/queue.go", "return record.IsSingleUse || t.", "return t."},
		{"single-use-outlasts-connection", "regional/locktable/queue.go", "(record.IsSingleUse || !owner.IsDisconnected)", "!owner.IsDisconnected"},
		{"offer-through-own-gateway", "regional/lockstate/current_rules.go", "(last.IsSingleUse || route.Gateway == 0)", "route.Gateway == 0"},
		{"offer-of-earlier-leader", "regional/lockstate/probes.go", "case probe.deadline == 0 && record.State == lockstore.StateOffered:", "case false:"},
		{"round-trip-extends-timeout", "regional/lockstate/probes.go", "protocol.ProbeTimeout+probe.roundTrip", "protocol.ProbeTimeout"},
		{"pause-extends-no-timeout", "regional/lockstate/probes.go", "probe.lateDelay, probe.sentAt = delay, context.Now", "probe.lateDelay, probe.roundTrip = delay, delay"},
		{"try-during-offer", "regional/locktable/acquire.go", " || t.findOffer(index) != 0", ""},
		{"turn-is-kept-once", "regional/locktable/missed_turns.go", " || key.AcquireID == owner.PromotedAcquireID", ""},
		{"waiting-call-renews-no-holder", "regional/lockstate/current_rules.go", "return !isFromGateway ||", "return isFromGateway || !isFromGateway ||"},
		{"poll-renews-no-holder", "regional/lockstate/renewals.go", "case request.UnlessHolding &&", "case false &&"},
		{"follower-records-no-poll", "regional/lockstate/renewals.go", "if renewal.unlessHolding &&", "if false &&"},
		// Delayed and repeated commands.
		{"table-request-id-order", "regional/locktable/sessions.go", "sender.RequestID <= record.LastRequestID", "false"},
		{"table-tombstone", "regional/locktable/reclaim.go", "t.AppendTombstone(lockstore.GetTombstoneKey(record.ID, record.Nonce))", "_ = record"},
		{"table-locked-uses-id", "regional/locktable/acquire.go", "failure == rejectionOffered || !command.IsSingleUse", "true"},
		{"table-rejected-release", "regional/locktable/release.go", "command.Sequence <= record.RejectedReleaseSequence", "false"},
		{"table-proclaim-sequence", "regional/locktable/release.go", "command.Sequence <= lastSequence", "false"},
		{"table-cancel-of-omitted-locks", "regional/locktable/release.go", "hasReleased && command.IsSingleUse", "false"},
		{"attach-predates-table", "regional/locktable/sessions.go", " || attach.DirectoryIndex < t.StartIndex", ""},
		{"attach-of-another-log", "regional/locktable/sessions.go", "attach.DirectoryLogId != current.LogId || ", ""},
		// Retained grants. A name in upper case is that of the same guard in spec/holds.pml.
		{"HOLD_RETAINS", "regional/locktable/states.go", "terms.EndAge = t.GetHold(index).EndAge", ""},
		{"HOLD_AFTER_LOSS", "regional/locktable/holds.go", "if !t.HasPredecessor {", "if true {"},
		{"HOLD_MOVES", "regional/lockstate/table.go", "shared.clock.time - records.Age", "-records.Age"},
		{"CLOCK_FROM_LAST_ENTRY", "regional/lockstate/log_clock.go", "= c.time, cmp.Or(c.appliedAt, now), 0", "= c.time, cmp.Or(c.baseAt, now), 0"},
		{"clock-drift-shrink", "regional/lockstate/log_clock.go", "context.Drift.Shrink(", "("},
		{"hold-of-single-use-cancel", "regional/locktable/release.go", "cause = causeReleased", ""},
		{"resume-after-unknown-hold", "regional/locktable/acquire.go", " && t.getUnknownHold(first.MinHoldMilliseconds) == 0", ""},
		{"table-retains-revoked-grant", "regional/locktable/states.go", "previous == lockstore.StateRevoked && cause != causeSessionEnded", "false"},
		{"table-close-retains-revoked-grants", "regional/locktable/reclaim.go", "t.RevokedLockCount > 0", "false"},
		{"retention-outlasts-validity", "regional/lockstate/retention.go", "return max(endTime, revoked.notBefore)", "return endTime"},
		{"retention-inherits-validity", "regional/lockstate/retention.go", "t.boundValidity(revoked, t.getContext().Now,", "t.boundValidity(revoked, 0,"},
		{"logged-validity-end", "regional/lockstate/retention.go", "t.getLeaderAge() + context.Drift.Shrink(", "t.getLeaderAge() + 0*context.Drift.Shrink("},
		// The guards of spec/closes.pml.
		{"CLOSE_WAITS", "regional/locktable/moves.go", "return t.Age < t.InheritedUntilAge &&", "return false &&"},
		{"HANDLE_PERIOD", "regional/lockstate/transfer.go", "c.Now.Sub(t.releaseProposedAt) < locktable.TransferPeriod", "true"},
		// The upgrade, and the records of election sets.
		{"move-to-earlier-format", "regional/legacytable/decode.go", "record.TableHeader, record.ElectionSet = nil, nil", ""},
		{"upgrade-keeps-promotions", "regional/legacytable/upgrade.go", "t.markPromotedWaiters(index)", "_ = index"},
		{"upgrade-converts-tentative-grants", "regional/legacytable/upgrade.go", "t.convertTentativeGrants(index)", ""},
		{"set-record-before-term", "regional/lockstate/electionsets.go", "return v.table.hasSetRecord(name)", "return true"},
		{"silent-holder-may-lead", "regional/lockstate/election_set_records.go", " || t.hasSilentHolder(max(registry.StartedAt(), t.arrivedAt))", ""},
	}...)
}
