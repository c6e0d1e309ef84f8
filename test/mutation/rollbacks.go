package main

// A name in upper case is a guard of a model in spec/.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"MARKER_TERM", "consensus/replication/marker.go", "state.Term == writtenTerm", "(state.Term == writtenTerm || true)"},
		{"BARRIER_REPORT", "global/recovery.go", "len(unbarred) == 0", "len(unbarred) <= 2"},
		{"BARRIER_AGE_QUORUM", "regional/recovery_barrier.go", "!slices.Contains(barred, node)", "!slices.Contains(barred, node) && false"},
		{"sole-voter", "regional/members.go", "len(remaining) == 1", "false"},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"sole-voter-follows-leader", "consensus/replication/member.go", "isSoleVoter && m.node.IsCampaignDue(now) && m.recovery.MayCampaign(m.describeLocal())", "isSoleVoter"},
		{"yield-to-recorded-voters", "regional/replica.go", "r.yieldToRecordedVoters()", ""},
		{"yielded-report-expiry", "consensus/recovery/machine.go", "m.expireYieldedReport(local, now)", ""},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"RESTART_PROMISE", "lease/acceptor/promises.go", "p.PromiseEveryLease(now) // Guard RESTART", "// Guard RESTART"},
		{"BARRIER_TIMELINE", "consensus/replication/barrier.go", "reply.HasMarker && !isInTimeline", "false && !isInTimeline"},
		{"BARRIER_REPLICA_SET", "global/delegation/recovery_wait.go", "barrier.ReplicaSetHash == replicaSetHash", "replicaSetHash != 0"},
		{"BARRIER_VOTER_AGE", "global/delegation/recovery_wait.go", `getBarrierEnd("")`, "clock.Instant(0)"},
		{"configured-majority", "consensus/recovery/attestation.go", "m.hasConfiguredMajority(now) &&", "true &&"},
		{"term-adoption", "consensus/raftadapter/node.go", "if term > n.hardState.Term || n.hardState.Vote == 0 {", "if false {"},
		{"rejoin-term", "consensus/recovery/rejoin.go", "self.ID, commitTerm,", "self.ID, 0*commitTerm,"},
		{"MAJORITY_UNPROVEN", "consensus/recovery/majority.go", "m.activateUnproven(rule, local,", "m.activate(rule, local.MemberID, local.Term,"},
		{"UNIQUE_TIMELINE", "consensus/recovery/history.go", " + m.options.Random.Uint64N(timelineStepRange)", ""},
		{"OWN_TIMELINE", "consensus/recovery/history.go", "isUnproven := m.marker.IsHistoryUnproven || ", "isUnproven := "},
		{"JOIN_TIMELINE", "consensus/recovery/history.go", "!isAhead && !hasJoined", "false && !hasJoined"},
		{"leave-higher-timeline", "consensus/recovery/history.go", "isAhead && !local.HasLeader", "false"},
		{"majority-of-stores", "consensus/recovery/attestation.go", "m.leaderTerm != 0 && !m.hasPredecessor", "true"},
		{"leaderless-majority", "consensus/recovery/majority.go", "return reply.IsLeaderless", "return reply.Last.Index > FoundingIndex"},
		{"RECORD_CURRENT", "global/delegation/registration.go", "members.Index+1", "members.Index"},
		{"validity-of-earlier-format", "global/delegation/recovery_wait.go", "if version < shortValidityVersion {", "if version < 2 {"},
		{"validity-before-init", "global/delegation/bootstrap.go", "getMaxValidity(firstVersion)", "0"},
		{"floor-with-missing-clocks", "global/leader.go", "l.getWallClockForFloor()", "l.getWallClock()"},
		{"running-predecessor", "global/delegation/registration.go", "isReported && now", "false && isReported && now"},
		{"report-of-obsolete-members", "regional/members.go", "return r.hasRecordedVoters || ", "return true || "},
		{"RECORDED_MAJORITY", "regional/history.go", " || !r.hasRecordedMajority()", ""},
		{"RECORD_REGISTERED", "regional/acceptor.go", "r.leadership != nil && r.isRegistered()", "r.leadership != nil"},
		{"renewal-before-election", "global/delegation/registration.go", "c.reports.hasValidRenewal(registration.Group, now)", "false"},
		{"round-awaits-non-member", "consensus/recovery/rounds.go", "m.isActive && local.IsLeader && ", "false && "},
		{"abandoned-report", "consensus/recovery/machine.go", "m.recoverFromAbandonedReport(local, now)", ""},
		{"unresponsive-reported-voter", "consensus/recovery/abandoned.go", "!member.IsLearner && ", "false && "},
		{"PROOF_MAJORITY", "consensus/recovery/history.go", "!m.getNewestMembership(local).HasMajority(hasProof)", "m.getNewestMembership(local).HasMajority(func(node string) bool { return !hasProof(node) })"},
		{"BARRIER_CHALLENGE", "global/recovery.go", " + uint64(l.replicaSet.since)", ""},
		{"BARRIER_ACTIVATION", "consensus/replication/barrier.go", " && reply.ActivationId == interval.activationID", ""},
		{"BARRIER_INSTANT", "consensus/replication/barrier.go", "instant < intervals[node].since || ", ""},
		{"age-per-replica-set", "regional/recovery_barrier.go", "nodes, since: now}", "nodes, since: cmp.Or(r.quorumBarrier.since, now)}"},
		{"token-margin", "global/delegation/recovery.go", "+t.getTokenMargin()", ""},
		{"barrier-of-round", "global/delegation/recovery_wait.go", " && barrier.RecoveryId == recovery.GetId()", ""},
		{"barrier-of-attested-group", "global/delegation/recovery_wait.go", "range state.Directory.Groups", "range state.Directory.Groups[:0]"},
		{"barrier-after-verification", "regional/recovery_barrier.go", "cmp.Or(r.barrier.since, now)", "cmp.Or(r.barrier.since, 1)"},
		{"rejected-marker", "consensus/replication/marker.go", "returned.\n\t\tm.marker.storeValue()", "returned."},
		{"wait-per-history", "regional/history.go", "case key == r.barrier.key:", "case r.barrier.since != 0:"},
		{"RECORD_CONFIRMED", "regional/history.go", "!r.directory.IsConfirmedSince(since)", "false"},
		{"one-unrecorded-change", "regional/members.go", "return r.countUnrecordedChanges() == 0", "return true"},
		{"RECORD_BEFORE_SERVING", "regional/replica.go", " && r.countUnrecordedChanges() <= 1", ""},
		{"delayed-change-of-voters", "consensus/replication/membership.go", "m.options.MayChangeVoters == nil", "true"},
	}...)
}
