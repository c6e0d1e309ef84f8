package main

// The guards of a secondary's copy, at the owner and at the secondary.
func init() {
	const (
		delays, copies = "regional/lockstate/delays.go", "regional/lockstate/secondary_copies.go"
		activation     = "regional/locktable/activation.go"
	)
	safetyMutations = append(safetyMutations, []mutation{
		{"DELAY_RESPONSES", "regional/lockstate/state.go", "!table.awaitsSecondary() || !table.delayResponse(c)", "true"},
		{"DELAY_EVENTS", "regional/lockstate/notify.go", "dependency > t.getReleasedIndex()", "false"},
		{"ACTIVATION_RESIDUAL", copies, "directory.GetResidualRemainder(namespace.ResidualValidity), now)", "0, now)"},
		{"ACTIVATION_KEEPS_RECORDS", copies, "// Guard ACTIVATION_KEEPS_RECORDS.", "; t.liveness.get(index).recordedAt = t.liveness.get(index).renewedAt"},
		{"DELAY_READS", delays, "return t.getLockDependency(request.Name)", "return 0"},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"STALL_NEEDS_LEASE", "regional/secondary.go", "now.Sub(copies.connectedAt) < maxLeaseSilence", "false"},
		{"activation-backdates-holders", copies, "if record.LockCount > 0 {", "if record.LockCount > 0 && false {"},
		{"stall-is-reported", "regional/secondary.go", "now.Add(-secondaryTimeout)", "0"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"LOCAL_CAPPED", "regional/lockstate/context.go", "!isFast(namespace) {", "true {"},
		{"overrun-only-for-remote", "regional/lockstate/short_expiry.go", " && t.IsRemote(index)", ""},
		{"RENEW_MINIMUM", "regional/lockstate/renewals.go", "min(c.response.ValidityMs, t.getSessionValidity(index, c))", "t.getSessionValidity(index, c)"},
		{"REMOTE_FULL_TTL", "regional/lockstate/short_expiry.go", "t.outlastsFastLease(index) || t.extendsLocalSessions()", "t.extendsLocalSessions()"},
		{"DELAY_SESSION", delays, "t.getSessionDependency(sessionID) //", "uint64(0) //"},
		{"DELAY_HANDOVER", delays, "max(dependency, t.getLockDependency(name)) //", "max(dependency, uint64(len(name))*0) //"},
		{"DELAY_LISTINGS", delays, "return t.tracker.changedIndex //", "return 0 //"},
		{"DELAY_ENDED_HOLDER", delays, "record.HasEnded || record.IsRevoked {", "record.HasEnded {"},
		{"DELAY_UNLISTED", delays, "getVisibleIndex(), t.tracker.unknownIndex) //", "getVisibleIndex(), 0) //"},
		{"DELAY_WATCHES", delays, "max(source.dependency, dependency) //", "dependency * 0 //"},
		{"delay-for-every-lock-of-a-grant", delays, "if granted.HasSeveralLocks {", "if false {"},
		{"DELAY_DISCARDED", delays, "t.isDropped {", "false {"},
		{"DELAY_PARTS", delays, "len(s.dividedBatches) > 0 {", "false {"},
		{"PART_REGION", "flowcontrol/batchbacklog.go", " RegionId: source.RegionId,", ""},
		{"FIRST_RENEWAL", "client/clientcore/namespace_session.go", "max(call.sentAt.Add(a.getRenewalInterval()), c.now)", "clock.Never"},
		{"DELAY_LEASE", delays, " && t.isServing()", ""},
		{"DELAY_FREES_WINDOW", "gateway/routing/group.go", "g.releaseWindow(batch)\n\tbatch.isDelayed = true", ""},
		{"ACKNOWLEDGEMENT_ID", "regional/lockstate/remote_changes.go", " && table.tracker.secondaryID == reply.SecondaryId", ""},
		{"COPY_UNLISTED", "regional/lockstate/copy_backlog.go", "k.acknowledgedIndex, k.unlistedIndex) //", "k.acknowledgedIndex) //"},
		{"BACKLOG_COMPLETE", "regional/lockstate/uncopied_records.go", "k.extendBacklog() //", "//"},
		{"DELAY_DROPPED", "regional/lockstate/copy_limits.go", "d.keySet[key]; isDropped {", "d.keySet[key]; isDropped && false {"},
		{"STALLED_COPY_BLOCKS", "regional/lockstate/call.go", "t.isBlockedByStalledCopy(c)", "false"},
		{"DROP_MARKS_UNLISTED", "regional/lockstate/copy_backlog.go", "k.unlistedIndex = k.changedIndex //", "//"},
		{"DELAY_ENDED_READER", "regional/lockstate/remote_changes.go", "k.recordSharedLocks(record) //", "//"},
		{"RECORDS_KNOWN", "regional/lockstate/uncopied_records.go", "k.unknownIndex > k.releasedIndex {", "false {"},
		{"RECORDS_DELAYED", "regional/lockstate/uncopied_records.go", "k.unknownIndex, k.unknownIndex //", "k.unknownIndex, 0 //"},
		{"COPY_ID", copies, " && secondary.Id == secondaryID", ""},
		{"COPY_NEWER", copies, "case chunk.Index <= held.getIndex():", "case chunk.Index == held.getIndex():"},
		{"COPY_BASE", copies, "case chunk.BaseIndex > held.getIndex():", "case chunk.BaseIndex != 0 && (held.complete == nil || chunk.Data == nil):"},
		{"COPY_PIECE_ORDER", copies, "order == 0 && piece.Piece == pending.pieceCount {", "order == 0 {"},
		{"COPY_REGISTERED", "regional/secondary.go", " && r.isRegistered() && r.hasRecordedVoters", ""},
		{"COPY_EACH_WAITER", "regional/lockstate/remote_changes.go", "k.listChange(change) // Guard COPY_EACH_WAITER.", ""},
		{"COPY_WAITER_ORDER", "regional/lockstore/copied_waiters.go", "; isChanged {", "; isChanged && false {"},
		{"COPY_WAITER_VERSION", "regional/lockstate/remote_changes.go", "k.secondaryVersion >= copiedWaiterVersion", "true"},
		{"CHUNK_LIST_VERSION", copies, "s.version >= ChunkListVersion {", "true {"},
		{"ACTIVATION_ID", copies, " && held.secondaryID == namespace.ActivatedSecondaryId", ""},
		{"ACTIVATION_COUNTS", activation, "record.NotificationCount += notificationCountStep", ""},
		{"ACTIVATION_HOLDS", activation, "t.getUnknownHold(record.MinHoldMilliseconds) > 0", "false"},
		{"activation-offers", activation, "record.IsStale = true", ""},
		{"activation-has-predecessor", copies, "HasPredecessor: true, ", ""},
	}...)
}
