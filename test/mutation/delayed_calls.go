package main

// Without these, a delayed copy of a rejected, canceled or failed call would take effect.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"delayed-call-of-rejected-release", "regional/legacytable/commands.go", "sequence <= t.GetHold(index).RejectedReleaseSequence", "false"},
		{"delayed-call-of-release-version", "regional/legacytable/commands.go", "c.Version >= rejectedReleaseVersion", "true"},
		{"delayed-call-beyond-id-ranges", "regional/lockstore/acquireids.go", "t.joinNextIDRange(sessionIndex, lowest)", "t.removeIDRange(sessionIndex, lowest)"},
		{"delayed-call-without-ticket", "gateway/routing/admin.go", "!request.RequestTicket && request.Ticket == 0", "false"},
		{"delayed-call-after-write-deadline", "regional/gateways.go", "now >= link.writeDeadline", "false"},
		{"delayed-call-before-write-deadline", "gateway/routing/group.go", " && !g.mayBeAdmitted(batch)", ""},
		{"delayed-call-of-ended-session", "regional/lockstore/tombstones.go", "return isPresent\n", "return isPresent && false\n"},
		{"delayed-call-within-retention", "regional/lockstate/tombstones.go", "expiredIndex: ages.nextIndex", "expiredIndex: endIndex - minTombstoneCount"},
		{"delayed-call-after-long-pause", "gateway/routing/router.go", "r.recordActivity(r.environment.Now())", ""},
		{"delayed-call-with-evicted-id", "gateway/rpcadapter/requestids.go", "max(lastID, a.lastEvictedID)", "lastID"},
		{"cancel-of-omitted-locks", "regional/legacytable/commands.go", "hasReleased = true", ""},
		{"cancel-of-other-locks", "regional/legacytable/commands.go", "if hasReleased &&", "if (hasReleased || true) &&"},
		{"cancel-before-its-version", "regional/legacytable/commands.go", "c.Version >= WholeCancellationVersion", "true"},
		{"cancel-in-index-order", "regional/lockstore/grant_index.go", "slices.Sort(names)", "names = slices.Clip(names)"},
	}...)
}
