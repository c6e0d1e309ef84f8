package main

// A name in upper case is a guard of a model in spec/.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"MARKER_TERM", "consensus/replication/marker.go", "state.Term == writtenTerm", "(state.Term == writtenTerm || true)"},
		{"FENCE_REPORT", "global/recovery.go", "len(unfenced) == 0", "len(unfenced) <= 2"},
		{"FENCE_AGE_QUORUM", "regional/recovery_fence.go", "!slices.Contains(fenced, node)", "!slices.Contains(fenced, node) && false"},
		{"sole-voter", "regional/members.go", "len(remaining) == 1", "false"},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"sole-voter-follows-leader", "consensus/replication/member.go", "isSoleVoter && m.node.IsCampaignDue(now) && m.recovery.MayCampaign(m.describeLocal())", "isSoleVoter"},
		{"yield-to-recorded-voters", "regional/replica.go", "r.yieldToRecordedVoters()", ""},
		{"yielded-report-expiry", "consensus/recovery/machine.go", "m.expireYieldedReport(local, now)", ""},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"RESTART_PROMISE", "lease/acceptor/promises.go", "p.PromiseEveryLease(now) // Guard RESTART", "// Guard RESTART"},
		{"FENCE_TIMELINE", "consensus/replication/fence.go", "reply.HasMarker && !isInTimeline", "false && !isInTimeline"},
		{"FENCE_REPLICA_SET", "global/delegation/recovery_wait.go", "fence.ReplicaSetHash == replicaSetHash", "replicaSetHash != 0"},
		{"FENCE_VOTER_AGE", "global/delegation/recovery_wait.go", `getFenceEnd("")`, "clock.Instant(0)"},
		{"configured-majority", "consensus/recovery/attestation.go", "m.hasConfiguredMajority(local, now) &&", "true &&"},
		{"stopped-preferred-leader", "consensus/recovery/abandoned.go", "slices.Contains(m.preferredLeaders, node) && ", ""},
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
		{"abandoned-report", "consensus/recovery/machine.go", "m.recoverFromAbandonedReport(local, now)", ""},
		{"unresponsive-reported-voter", "consensus/recovery/abandoned.go", "!member.IsLearner && ", "false && "},
		{"PROOF_MAJORITY", "consensus/recovery/history.go", "!m.getNewestMembership(local).HasMajority(hasProof)", "m.getNewestMembership(local).HasMajority(func(node string) bool { return !hasProof(node) })"},
		{"FENCE_CHALLENGE", "global/recovery.go", " + uint64(l.replicaSet.since)", ""},
		{"FENCE_ACTIVATION", "consensus/replication/fence.go", " && reply.ActivationId == interval.activationID", ""},
		{"FENCE_INSTANT", "consensus/replication/fence.go", "instant < intervals[node].since || ", ""},
		{"age-per-replica-set", "regional/recovery_fence.go", "nodes, since: now}", "nodes, since: cmp.Or(r.quorumFence.since, now)}"},
		{"token-margin", "global/delegation/recovery.go", "+t.getTokenMargin()", ""},
		{"fence-of-round", "global/delegation/recovery_wait.go", " && fence.RecoveryId == recovery.GetId()", ""},
		{"fence-of-attested-group", "global/delegation/recovery_wait.go", "range state.Directory.Groups", "range state.Directory.Groups[:0]"},
		{"fence-after-verification", "regional/recovery_fence.go", "cmp.Or(r.fence.since, now)", "cmp.Or(r.fence.since, 1)"},
		{"rejected-marker", "consensus/replication/marker.go", "returned.\n\t\tm.marker.storeValue()", "returned."},
		{"wait-per-history", "regional/history.go", "case key == r.fence.key:", "case r.fence.since != 0:"},
		{"RECORD_CONFIRMED", "regional/history.go", "!r.directory.IsConfirmedSince(since)", "false"},
		{"one-unrecorded-change", "regional/members.go", "return r.countUnrecordedChanges() == 0", "return true"},
		{"RECORD_BEFORE_SERVING", "regional/replica.go", " && r.countUnrecordedChanges() <= 1", ""},
		{"delayed-change-of-voters", "consensus/replication/membership.go", "m.options.MayChangeVoters == nil", "true"},
	}...)
}
