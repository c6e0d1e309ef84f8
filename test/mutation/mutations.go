package main

// mutation removes one safety guard by replacing text that occurs once in a file.
type mutation struct {
	name string
	// file is relative to internal/.
	file, original, replacement string
}

// A name in upper case is that of the same guard in spec/delegation.pml.
var safetyMutations = []mutation{
	// Durability and recovery.
	{"fsync", "consensus/storage/append.go", "writeBlocks(vfs.File.WriteBlocks)", "writeBlocks(func(f vfs.File, b []byte, o int64) error { return writeWithoutSync(f, b, o) })"},
	{"reply-after-write", "consensus/replication/writer.go", "m.counters.logSyncs++", "m.node.CompleteWrite(write)"},
	{"vote-floor", "consensus/recovery/rounds.go", "local.MemberID, term, floor)", "local.MemberID, term, raftlog.Position{})"},
	{"all-recovery-replies", "consensus/recovery/machine.go", "m.adoptCommitIndex(local)", `m.adoptCommitIndex(local)
		if count := len(m.listUnresponsiveMembers(local)); !m.isActive && !m.IsJoining(local) && count > 0 && count <= (len(local.Membership.Members)-3)/2 {
			term, floor := m.summarizeReplies(local)
			m.activate(RuleAllReplies, local.MemberID, term, floor)
		}`},
	{"second-recovery-round", "consensus/recovery/rounds.go", "case !m.isRoundConfirmed(local):", "case false:"},
	{"same-start-in-both-rounds", "consensus/recovery/rounds.go", "previous.BootID != m.round.replies[member.Node].BootID", "previous.BootID == 0"},
	{"heartbeat-commit", "consensus/raftadapter/progress.go", "heartbeat.Commit = nil", ""},
	{"rejoin-entry", "consensus/recovery/rejoin.go", "member.ID == m.joinRequestID || member.RejoinRequestID == m.joinRequestID", "member.Node == m.options.Node"},
	{"quorum-size-during-reset", "consensus/raftadapter/progress.go", "applyChange(ChangeAddVoter, ReservedMemberID)", ""},
	{"MARKER_POSITION", "consensus/replication/marker.go", "!m.hasReachedMarker(stored)", "false"},
	{"MARKER_FLOOR", "consensus/replication/marker.go", "stored.FloorTerm, stored.FloorIndex", "0, 0"},
	{"INCARNATION_REJOIN", "consensus/replication/recovery.go", " || raftadapter.HasMembership(message)", ""},
	{"adopted-commit-match", "consensus/raftadapter/node.go", "raftlog.Term(term) == position.Term", "term != 0"},

	// Sessions and reads.
	{"read-index", "regional/batches.go", "r.member.ReadIndex(func(", "func(done func(bool)) { done(true) }(func("},
	{"session-expiry-wait", "regional/lockstate/liveness.go", "max(t.liveness.get(index).renewedAt.Add(drift.AddMargin(t.getExpiryTTL(index))), t.getEarliestExpiryTime(t.getTTL(index), drift))",
		"t.liveness.get(index).renewedAt.Add(t.getExpiryTTL(index) / 2)"},
	{"session-drift-stretch", "regional/lockstate/liveness.go", "renewedAt.Add(drift.AddMargin(t.getExpiryTTL(index)))", "renewedAt.Add(t.getExpiryTTL(index))"},
	{"new-leader-full-ttl", "regional/lockstate/renewals.go", "known.recordRenewal(now)", ""},
	{"RENEWAL_SHARED", "regional/renewals.go", "return id, r.leadership.renewals.attachments", "return id, nil"},
	{"ATTACHMENT_RECEIVED", "consensus/replication/attachments.go", "message.Context = nil", ""},
	{"RECORD_ALL", "regional/ages.go", "r.state.RecordAllSessions(now)", ""},
	{"AGE_MAJORITY", "regional/lockstate/ages.go", "records[voterCount/2]", "records[0]"},
	{"forced-release-wait", "regional/locktable/sessions.go", "t.Sessions.Edit(holder).IsRevoked = true", "t.EndSession(holder)"},
	{"token-floor", "regional/lockstate/view_changes.go", "max(table.Revision, floor)", "max(table.Revision, min(floor, 1))"},
	{"single-use-acquire", "regional/locktable/acquire.go", "command.IsSingleUse && t.IsUsedID(sessionIndex, command.AcquireID)", "false"},

	// Delegation.
	{"REPLY_DEADLINE", "regional/lockstate/state.go", "c.leaseMilliseconds == 0 && c.Output != nil", "false"},
	{"CLIENT_DEADLINE_CAP", "regional/lockstate/call.go", "min(t.Sessions.Get(index).TTLMilliseconds, t.getSessionValidity(index, c))", "t.Sessions.Get(index).TTLMilliseconds"},
	{"renewal-deadline-cap", "regional/lockstate/renewals.go", "t.getSessionValidity(index, c)", "c.view.DurationMs"},
	{"lease-from-send-time", "regional/leases.go", "clock.Instant(reply.SentAt)", "r.environment.Now()"},
	{"share-of-remainder", "regional/replica.go", "min(remainder, protocol", "min(context.Drift.AddMargin(remainder), protocol"},
	{"renewal-quorum", "lease/quorum/quorum.go", "int(terms.GetRenewalQuorum())", "max(int(terms.GetRenewalQuorum())-1, 1)"},
	{"promise-drift-stretch", "lease/acceptor/promises.go", "p.getDrift().AddMargin(timing.Duration)", "timing.Duration"},
	{"ACK_UNREVOKED", "lease/acceptor/promises.go", "lease.Revoked && !p.mayExtendRevokedLease(id, now) { // Guard", "false { // Guard"},
	{"ACK_EPOCH", "lease/acceptor/promises.go", "lease := directory.FindLease(group, requested.GetPolicy())",
		"lease := directory.FindLease(group, requested.GetPolicy()).CloneVT(); lease.Epoch = requested.Epoch"},
	{"CONFIRM_APPLIED", "global/delegation/reports.go", "reported.GetRevoked() &&", "true &&"},
	{"CONFIRM_EXPIRED", "global/delegation/reports.go", "reported.GetExpired() // Guard", "true // Guard"},
	{"CONFIRM_QUORUM", "lease/quorum/quorum.go", "setCount > len(sets)", "setCount >= len(sets)"},
	{"CONFIRM_EPOCH", "global/delegation/reports.go", "protocol.LeaseEpoch(reported.GetEpoch()) != epoch", "false"},
	{"RESTART_CATCH_UP", "global/voter.go", "if v.mayCatchUp() {", "if v.Directory() != nil { v.acceptor.MarkCaughtUp()"},
	{"ACK_CURRENT_LOG", "regional/acceptor.go", "r.isRegistered() && r.member.IsHistoryProven()", "true"},
	{"CONFIRM_STORED", "regional/acceptor.go", "r.acceptor.SetDirectory(r.state.View(), now)",
		"if received := r.directory.Current(); received != nil { r.acceptor.SetDirectory(received, now) } else { r.acceptor.SetDirectory(r.state.View(), now) }"},
	{"ACK_REGION_MAJORITY", "lease/quorum/quorum.go", "selectLatest(set, set.getMajoritySize(),", "selectLatest(set, 1,"},
	{"CONFIRM_REGION_MAJORITY", "lease/quorum/quorum.go", "> len(s)-s.getMajoritySize()", "> 0"},
	{"PROMISE_SPANS_EPOCHS", "lease/acceptor/promises.go", "entry.previousDeadline = entry.deadline", "entry = promise{}"},
	{"BOTH_TERMS", "lease/quorum/quorum.go", " && IntersectsEveryQuorum(lease.PreviousTerms, matches)", ""},
	{"RETIRE_EXPIRED", "global/delegation/plan_takeover.go", "|| p.havePreviousPromisesExpired(id, lease)", "|| true"},
	{"ATOMIC_VIEW", "regional/lockstate/view_changes.go", "delete(s.tablesByName, table.Namespace.Name)", ""},
	{"log-registration", "regional/registration.go", "GetLogId() == r.state.LogID()", "GetLogId() != 0"},

	// Moves and deletion.
	{"deletion-wait", "regional/moves.go", "table.LockCount() > 0 &&", "false &&"},
	{"RENEWAL_SCOPE", "regional/lockstate/transfer.go", "case table.MayUnfreeze:", "case true:"},
	{"OWNERSHIP_RELEASE_FROZEN", "regional/lockstate/state.go", "table == nil || table.IsFrozen()", "table == nil"},
	{"OWNERSHIP_RELEASE_APPLIED", "regional/moves.go", "case table.MayUnfreeze:", "case table.MayUnfreeze: if outgoing.isDelivered() { r.reportOwnershipRelease(outgoing, now) }"},
	{"TRANSFER_MOVE_ID", "global/delegation/moves.go", "move == nil || protocol.MoveID(move.Id) != moveID", "move == nil"},
}

// livenessMutations leave an orphan lock, a session that never expires, or a
// group without a leader.
var livenessMutations = []mutation{
	{"snapshot-retry", "consensus/replication/member.go", "m.expireSnapshotTransfers(now)", "if m.isLeader { m.expireSnapshotTransfers(now) }"},
	{"progress-reset", "consensus/raftadapter/node.go", "n.resetProgress(message.GetFrom())", ""},
	{"unfreeze", "regional/moves.go", "case hasTimedOut:", "case false:"},
	{"deletion-under-elections", "regional/leadership.go", "r.leases.startLeading(now)", "r.leases.startLeading(now); clear(r.frozenAt)"},
	{"expiry-under-elections", "regional/lockstate/renewals.go", "sharedRenewalVersion = 4", "sharedRenewalVersion = 1 << 30"},
}

// unitTestMutations remove a guard against a message order that scenarios produce
// rarely or never. The tests of the guard's package must fail instead.
var unitTestMutations = []mutation{
	{"IMPORT_FULL_TTL", "regional/lockstate/ownership.go", "newTable(arriving.table, &s.sharedState, now)", "newTable(arriving.table, &s.sharedState, 0)"},
	{"TABLE_ID", "regional/lockstate/ownership.go", "current.Namespace.TableId == namespace.TableId", "(!namespace.Imported || current.Namespace.TableId == namespace.TableId)"},
	{"validation-drift-shrink", "regional/lockstate/liveness.go", "max(t.getLeastTTL(index)-", "max(clock.Drift(0.1).AddMargin(t.getLeastTTL(index))-"},
	{"deadline-from-send-time", "client/clientcore/namespace_session.go", "max(a.deadline, sentAt.Add(", "max(a.deadline, c.now.Add("},
	{"request-id-order", "regional/legacytable/commands.go", "request.Id <= owner.LastRequestID", "false"},
	{"FREEZE_ONCE", "regional/lockstate/freeze.go", "table.AbandonedMoveID = protocol.MoveID(step.MoveId)", ""},
	{"OWNERSHIP_RELEASE_FINAL", "regional/lockstate/freeze.go", "table != nil && table.MayUnfreeze { // Guard OWNERSHIP_RELEASE_FINAL", "table != nil { //"},
	{"learner-position", "consensus/recovery/machine.go", "getReportedPosition(local)", "local.Last"},
	{"adopted-commit", "consensus/recovery/machine.go", "m.adoptCommitIndex(local)", ""},
	{"forwarded-commit", "consensus/recovery/reports.go", "return membership, m.reportedCommitted", "return membership, CommittedEntry{local.Applied, local.Term}"},
	{"attestation-clears-floor", "consensus/recovery/majority.go", "if !m.IsRecovering(local) ||", "if m.isActive ||"},
	{"adopted-commit-term", "consensus/replication/recovery.go", "action.Entry.CommitTerm", "0"},
	{"rejoin-commit-term", "consensus/recovery/rejoin.go", "m.reportedCommitted.CommitTerm", "0"},
	{"rejoin-floor", "consensus/recovery/rejoin.go", "Term: self.RejoinTerm, Index: membership.Index", ""},
	{"no-vote-with-empty-log", "consensus/recovery/votes.go", "return !local.hasEmptyLog() && ", "return "},
	{"no-attested-empty-log", "consensus/recovery/machine.go", " || local.hasEmptyLog()", ""},
	{"vote-of-earlier-start", "consensus/replication/recovery.go", "message.CandidateBootId == m.recovery.BootID()", "true"},
	{"connection-of-listening-process", "transport/link.go", "l.peer.listeningProcessID.Load() != shared.stream.peerProcessID", "false"},
	{"repeated-probe", "consensus/raftadapter/node.go", "!n.recordAppend(message)", "false"},
	{"one-campaign-per-term", "consensus/recovery/votes.go", "return bootID == m.GetCandidateBootID(node)", "return true"},
	{"MARKER_RECOVERED", "consensus/recovery/incarnations.go", "m.hasMarker { // Guard", "true { // Guard"},
	{"MARKER_UNPROVEN", "consensus/replication/marker.go", "stored.IsHistoryUnproven", "false"},
	{"marker-after-sync", "consensus/replication/writer.go", "m.marker.recordSync(hardState, last, lineage)", "_ = lineage"},
	{"marker-lineage", "consensus/replication/marker.go", "marker.Lineage != m.node.FindCommittedLineage()", "false"},
	{"marker-vote", "consensus/replication/marker.go", "return hasVote && (", "return (hasVote || true) && ("},
	{"INCARNATION_ROUNDS", "consensus/recovery/machine.go", "m.learnIncarnations(query.Incarnations, now)", ""},
	{"INCARNATION_WITNESS", "consensus/recovery/incarnations.go", "Proof >= ProofIncarnations // Guard INCARNATION_WITNESS", "Proof >= ProofNone"},
	{"reply-of-latest-incarnation", "consensus/recovery/rounds.go", "reply.Incarnations[node] == m.marker.Incarnations[node]", "true"},
	{"message-from-latest-incarnation", "consensus/recovery/incarnations.go", "sender == m.marker.Incarnations[from]", "true"},
	{"message-to-latest-incarnation", "consensus/recovery/incarnations.go", "recipient != m.marker.Incarnation", "false"},
	{"campaign-after-new-incarnation", "consensus/recovery/incarnations.go", "m.addAction(AbandonCampaign{})", ""},
	{"response-after-deactivation", "consensus/raftadapter/node.go", "n.deactivationCount++", ""},
	{"UNPROVEN_MAJORITY", "consensus/recovery/rounds.go", "case lacksProof:", "case false:"},
	{"FOUNDER_PROOF", "consensus/recovery/history.go", "reply.Last.Index == FoundingIndex", "false"},
	{"UNPROVEN_FLOOR", "consensus/recovery/history.go", " || !m.MayCampaign(local)", ""},
	{"UNPROVEN_TERM", "consensus/recovery/history.go", ".AddTimelines(unprovenTimelineStep)", ""},
	{"UNPROVEN_VOTE", "consensus/recovery/history.go", "m.setHistoryUnproven(true)", ""},
	{"UNPROVEN_FOLLOWER", "consensus/recovery/history.go", "term != m.provenTerm", "term != m.provenTerm && m.marker.IsHistoryUnproven"},
	{"rejoin-timeline", "consensus/recovery/rejoin.go", "self.RejoinTerm != 0 &&", "false &&"},
	{"unproven-read", "consensus/raftadapter/reads.go", " || !n.options.Host.IsHistoryProven()", ""},
	{"timeline-conflict", "consensus/raftadapter/node.go", "!n.checkTimeline(message)", "false"},
	{"timeline-read", "consensus/raftadapter/reads.go", "n.applied.Term.Timeline() == n.hardState.Term.Timeline()", "true"},
	{"timeline-marker", "consensus/replication/marker.go", " && last.Term.Timeline() >= synced.Term.Timeline()", ""},
	{"later-timeline-in-rounds", "consensus/recovery/history.go", "; max(term, local.Term).Timeline() > floor.Term.Timeline()", "; false && term == 0"},
	{"later-timeline-in-rejoin", "consensus/recovery/rejoin.go", "local.isAheadOfTimeline(commitTerm)", "false"},
	{"later-timeline-vote", "consensus/recovery/history.go", "!isLaterTimeline(candidate, local.Last)", "true"},
	{"later-timeline-floor", "consensus/recovery/history.go", "isLaterTimeline(floor, reply.Last)", "false"},
	{"unknown-timeline", "consensus/recovery/history.go", "local.Term.Timeline() > local.Last.Term.Timeline()", "false"},
	{"resumed-leader", "consensus/raftadapter/node.go", "n.hasJustResumed()", "false"},
	{"lineage", "consensus/replication/member.go", "m.proposeLineage()", ""},
	{"read-after-own-commit", "consensus/raftadapter/reads.go", "raftlog.Term(status.GetTerm()) != n.applied.Term", "raftlog.Term(status.GetTerm()) == 0"},
}
