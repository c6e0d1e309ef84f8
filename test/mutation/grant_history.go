package main

// The conditions under which a block of the history of grants is final, or is deleted.
func init() {
	const recorder, retention = "regional/lockstate/grant_recorder.go", "regional/grant_retention.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"GRANTS_AWAIT_COMMIT", recorder, "pending.lastIndex <= commitIndex && ", ""},
		{"GRANTS_SPILLED", recorder, "work.Spills = recording.spillBlocks() //", "//"},
		{"SPILLS_PRECEDE_READS", "regional/grant_spills.go", "return s.finalCounts[id] > 0", "return false"},
		{"GRANTS_AWAIT_LEASE", recorder, " && pending.lastIndex <= t.shared.grants.leasedIndexes[t.Namespace.Policy]", ""},
		{"GRANTS_AWAIT_SECONDARY", recorder, "t.tracker != nil && min(pending.dependency, ", "false && min(pending.dependency, "},
		{"cursor-of-another-history", "regional/grantlog/archive.go", "case source != history:", "case false:"},
		{"CURSOR_NAMES_LOG", "regional/lockstate/grant_reads.go", " && cursor.LogID != c.view.LogId:", " && false:"},
		{"cursor-beyond-the-history", "regional/lockstate/grant_reads.go", " && cursor.Revision > int64(t.Revision):", " && false:"},
		{"IDLE_NEEDS_OWNERSHIP", recorder, "isServing := !t.IsFrozen() && ", "isServing := "},
		{"HELD_NEEDS_TABLE", "regional/lockstate/grant_reads.go", "} else if isOpen {", "} else if false {"},
		{"history-pending-share", recorder, "r.closedSize > maxPendingGrantSize/max(len(recording.busyRecorders), 1)", "true"},
		{"history-reads-by-identity", "regional/lockstate/grant_reads.go", "case r.readCounts[c.identity] >=", "case len(r.reads) >="},
		{"history-read-turns", "regional/grant_read_queue.go", "q.lastTurns[read.Identity] < q.lastTurns[q.reads[next].Identity]", "false"},
		{"history-future-period", "regional/grant_history.go", "since.Sub(present) > maxQueryClockSkew", "false"},
		{"history-random-id", "global/delegation/history.go", "settings.Id = t.BranchId", "settings.Id = 0"},
		{"HISTORY_CONFIRMED_LIMITS", retention, "!r.directory.IsConfirmedSince(rounds.startedAt)", "false"},
		{"HISTORY_SECOND_CLOCK", retention, "return times[(len(times)-1)/2], ", "return times[len(times)-1], "},
		{"HISTORY_RECORDED_TIME", "regional/grantarchive/trim.go", ", oldest.Block.RecordedAtUs)", ")"},
		{"HISTORY_REFETCH", "regional/grantarchive/write.go", "if !h.IsTrimmedRangeMissing {", "if true {"},
		{"HISTORY_PAGE_CHECKSUMS", "regional/grantarchive/store.go", `s.queryNumber("PRAGMA checksum_verification") != 1 || `, ""},
		{"HISTORY_SALVAGED", "regional/grantarchive/salvage.go", "os.Rename(a.path, a.getDamagedPath(a.countDamagedFiles()+1))", "os.Remove(a.path)"},
		{"FETCH_OPEN_GRANTS", "regional/grantarchive/fetch.go", "fetch.FirstOpenToken > 0 && ", "false && "},
		{"LOST_SPANS_REPORTED", "regional/grantarchive/query.go", "r.HasLostSpans && ", "false && "},
		{"WRITE_OUTLASTS_DAMAGE", "regional/grantarchive/write.go", "errors.Join(err, a.runTransaction(insertWrites))", "errors.Join(err)"},
		{"READS_AWAIT_RESCAN", "regional/grant_history.go", "case isReplaced:", "case false:"},
		{"IN_PLACE_AFTER_UPGRADE", "regional/grantarchive/legacy_in_place.go", "!a.legacy.isUpgradeFinished || punchHole(file, fileSize, 1) != nil", "false"},
		{"IN_PLACE_FREE_SPACE", "regional/grantarchive/legacy_in_place.go", "return freeSize >= a.legacy.minFreeSize", "return true"},
		{"LEGACY_PAGE_CHECKS", "regional/grantarchive/bolt_reader.go", " || depth > maxBoltDepth", ""},
		{"LEGACY_WHOLE_SEGMENTS", "regional/grantarchive/import.go", "; partCount != segment.PartCount {", "; false {"},
		{"LEGACY_OUTLASTS_LOW_DISK", "regional/grantarchive/import.go", "if m.isDiskLow || ", "if true || "},
		{"OFFER_NEEDS_MAJORITY", "regional/grant_offers.go", "2*len(awaited) < memberCount", "len(awaited) < memberCount"},
		{"REMOVAL_AWAITS_HISTORY", "removalgate/gate.go", `replica.obstacle != "" && `, "false && "},
		{"group-removal-awaits-history", "global/admin.go", ", l.checkHistoriesCopied(call.Request.GetRemoveGroup().Name)", ""},
	}...)
}
