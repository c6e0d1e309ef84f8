package main

// A name in upper case is a guard of spec/recovery.pml or spec/history.pml.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"MARKER_TERM", "consensus/replication/marker.go", "state.Term == writtenTerm", "(state.Term == writtenTerm || true)"},
		{"every-replica-after-rollback", "global/recovery.go", "l.countSilentReplicas(group, nodes) == 0", "l.isConfiguredMajority(group, nodes)"},
		{"rollback-flag-in-next-round", "global/delegation/recovery.go", "t.Directory.Recovery.GetRolledBack()", "false"},
		{"nodes-at-fence-start", "regional/adoption.go", "r.recoveryFence.respondingNodes", "r.member.ListRespondingNodes()"},
		{"newer-membership-reply", "consensus/replication/recovery.go", "!m.recovery.IsInNewerMembership(m.describeLocal(), node)", "true"},
		{"fence-since-reload", "global/recovery.go", "l.configReloadedAt == 0", "true"},
		{"whole-wait-after-rollback", "regional/adoption.go", "case recovery.RolledBack:", "case false:"},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"configured-majority", "consensus/recovery/rounds.go", "lacksProof && !m.hasConfiguredMajority()", "false"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"term-adoption", "consensus/raftadapter/node.go", "if term > n.hardState.Term || n.hardState.Vote == 0 {", "if false {"},
		{"rejoin-term", "consensus/recovery/rejoin.go", "self.ID, commitTerm,", "self.ID, 0*commitTerm,"},
		{"unproven-attestation", "consensus/recovery/machine.go", "m.activateWithoutMissingMembers(RuleAttestation, local, now)", "m.activate(RuleAttestation, local.MemberID, local.Term.AddTimelines(1), local.Last)"},
		{"MAJORITY_UNPROVEN", "consensus/recovery/majority.go", "m.activateUnproven(rule, local,", "m.activate(rule, local.MemberID, local.Term,"},
		{"UNIQUE_TIMELINE", "consensus/recovery/history.go", " + m.options.Random.Uint64N(timelineStepRange)", ""},
		{"OWN_TIMELINE", "consensus/recovery/history.go", "isUnproven := m.marker.IsHistoryUnproven || ", "isUnproven := "},
		{"JOIN_TIMELINE", "consensus/recovery/history.go", "!isAhead && !hasJoined", "false && !hasJoined"},
		{"leave-higher-timeline", "consensus/recovery/history.go", "isAhead && !local.HasLeader", "false"},
		{"majority-of-stores", "consensus/recovery/majority.go", " && local.Last.Index > FoundingIndex", ""},
		{"leaderless-majority", "consensus/recovery/majority.go", "return reply.IsLeaderless", "return reply.Last.Index > FoundingIndex"},
		{"RECORD_CURRENT", "global/delegation/registration.go", "members.Index+1", "members.Index"},
		{"validity-of-earlier-format", "global/delegation/recovery_wait.go", "if version < shortValidityVersion {", "if version < 2 {"},
		{"validity-before-init", "global/delegation/bootstrap.go", "getMaxValidity(firstVersion)", "0"},
		{"floor-with-missing-clocks", "global/leader.go", "l.getWallClockForFloor()", "l.getWallClock()"},
		{"running-predecessor", "global/delegation/registration.go", "|| isReported &&", "|| false && isReported &&"},
		{"pending-membership", "consensus/recovery/history.go", "return mayHaveChanged || ", "return "},
		{"report-of-obsolete-members", "regional/members.go", "return r.hasRecordedVoters || ", "return true || "},
		{"RECORDED_MAJORITY", "regional/history.go", " || !r.hasRecordedMajority()", ""},
		{"RECORD_REGISTERED", "regional/acceptor.go", "r.leadership != nil && r.isRegistered()", "r.leadership != nil"},
		{"report-of-configured-minority", "global/recovery.go", "len(nodes) == 0 || ", "true || "},
		{"token-margin", "global/delegation/recovery.go", "+t.getTokenMargin()", ""},
		{"fence-of-round", "global/delegation/recovery_wait.go", " && fence.RecoveryId == recoveryID", ""},
		{"fence-of-attested-group", "global/delegation/recovery_wait.go", "range state.Directory.Groups", "range state.Directory.Groups[:0]"},
		{"fence-after-verification", "regional/adoption.go", "fenceStart{now, ", "fenceStart{1, "},
		{"rejected-marker", "consensus/replication/marker.go", "m.marker.storeValue()", ""},
		{"wait-per-history", "regional/history.go", "case key != r.fence.key:", "case r.fence.since == 0:"},
		{"RECORD_CONFIRMED", "regional/history.go", "!r.directory.IsConfirmedSince(r.fence.since)", "false"},
		{"one-unrecorded-change", "regional/members.go", "return r.countUnrecordedChanges() == 0", "return true"},
		{"RECORD_BEFORE_SERVING", "regional/replica.go", " && r.countUnrecordedChanges() <= 1", ""},
		{"delayed-change-of-voters", "consensus/replication/membership.go", "m.options.MayChangeVoters == nil", "true"},
	}...)
}
