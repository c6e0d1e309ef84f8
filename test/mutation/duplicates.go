package main

// A name in upper case is a guard of a model in spec/.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"MARKER_EXPIRY", "consensus/replication/marker.go", "isAbsent || isValid", "isAbsent || isValid || true"},
		{"unlisted-node-wait", "global/leader.go", "l.mayFinishRecovery(now)", "true"},
		{"unlisted-node-forwarded", "global/leases.go", "l.observeSender(decodeUnlistedSender(node))", "_ = node"},
		{"unlisted-node-adopted", "global/unlisted.go", "!l.hasAdoptedUnlistedNodes", "false"},
		{"unlisted-node-recorded", "global/unlisted.go", "!record.Covered &&", "false &&"},
		{"unlisted-node-added", "global/unlisted.go", "hasAddedNodes() bool {", "hasAddedNodes() bool { return false;"},
		{"unlisted-node-quorum", "global/recovery.go", "|| l.hasSeenUnlistedNodes()", ""},
		{"token-limit-in-marker", "regional/view.go", "r.member.TokenLimit()", "0"},
		{"token-limit-across-generations", "consensus/replication/marker.go", "identity.Cluster, identity.Node}", "identity.Cluster, identity.Node, identity.Generation}"},
		{"token-limit-of-follower", "consensus/replication/barrier.go", "m.RaiseTokenLimit(reply.TokenLimit)", ""},
		{"BARRIER_RECORDED", "config/barrier.go", "(c.ListReplicas(group), recorded)", "(c.ListReplicas(group))"},
		{"ACK_AFTER_READ", "lease/acceptor/acceptor.go", `case a.id.Group == "":`, "case true:"},
		{"VOTER_PREDECESSOR", "lease/acceptor/acceptor.go", "(a.log.IsStoreForeign(), now)", "(false, now)"},
		{"acknowledgement-under-frozen-log", "regional/acceptor.go", "!isGlobalLogFrozen &&", "(!isGlobalLogFrozen || true) &&"},
		{"acknowledgement-by-new-history", "regional/acceptor.go", "r.getHistoryAge(now) > 0", "r.member.IsHistoryProven()"},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"catch-up-before-registration", "regional/acceptor.go", "r.getHistoryAge(now) > 0", "false"},
		{"unlisted-node-added-round", "global/leader.go", "l.repeatRoundForAddedNodes()", ""},
		{"stopped-recorded-voter", "regional/members.go", "r.member.IsStopped(node, now)", "false"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"AWAIT_EVERY_NODE", "consensus/recovery/attestation.go", "len(m.ListAwaitedNodes(local, now)) == 0", "true"},
		{"REPLACED_STORE", "consensus/recovery/attestation.go", "return joinID != 0 &&", "return false &&"},
		{"UNKNOWN_MACHINE", "consensus/replication/hardware.go", "!sharesID &&", "!sharesID && len(h.ownIDs) > 0 &&"},
		{"catch-up-from-marker", "consensus/replication/open.go", "m.resumeCatchUp()", ""},
		{"VERIFIED_STORES", "consensus/recovery/attestation.go", "len(m.ListUnverifiedNodes(local, now)) == 0", "true"},
		{"unlisted-node-added-finish", "global/unlisted.go", " && !l.hasAddedNodes()", ""},
		{"registration-during-move", "global/transfers.go", "namespace.Move.GetDestinationGroup() == group", "false"},
		{"transfer-in-snapshot", "global/transfers.go", "l.transfers.inSnapshot", "transfer{}"},
		{"placeholder-added", "global/leader.go", "l.syncPlaceholder(now)", ""},
		{"placeholder-adopted", "global/unlisted.go", "l.hasPlaceholder()", "false"},
		{"placeholder-round", "global/placeholder.go", "!l.hasStartedRound", "false"},
		{"placeholder-last", "global/placeholder.go", "len(directory.ListAwaitedGroups(v.Directory().Recovery)) == 1", "true"},
		{"placeholder-quorum", "global/unlisted.go", "v.isPlaceholderAwaited()", "false"},
		{"stopped-node-unresponsive", "consensus/replication/barrier.go", "isUnanswered && now.Sub(since) >= MaxBarrierAge", "isUnanswered || since == 0"},
		{"recorded-voter-removal", "global/admin.go", "state.CheckRemovalsRecorded(v.member.Membership()), ", ""},
		{"attestation-of-reporting-node", "global/admin.go", "call.Request.GetAttestDestroyed(), now)", "nil, now)"},
		{"attestation-of-changed-region", "global/delegation/attestation.go", `recorded != "" &&`, "false &&"},
		{"BARRIER_KEPT", "global/recovery.go", "group != nil && !group.Intact", "group != nil"},
		{"barrier-kept-after-rollback", "global/recovery.go", " || command.GetStartTerm().GetUnproven()", ""},
		{"completed-age-of-other-round", "global/delegation/recovery_wait.go", "barrier.GetRecoveryId() == round.id", "true"},
		{"timeout-before-attestation", "consensus/recovery/majority.go", "max(stalledTime, absentTime)", "min(stalledTime, absentTime)"},
		{"FOREIGN_REJOIN", "consensus/recovery/rounds.go", "!m.isActive && !m.IsStoreVerified(local, now)", "false"},
		{"attestation-expiry", "consensus/recovery/attestation.go", "now < m.attestedUntil[node]", "0 < m.attestedUntil[node]"},
		{"majority-of-other-founders", "consensus/replication/founding.go", "2*otherCount < len(configured)", "otherCount >= 0"},
		{"replaced-by-leader", "consensus/replication/founding.go", "isMember(m.environment.Node().Name) ||", "true ||"},
		{"disowned-store", "consensus/recovery/machine.go", "m.markReplacedStoreForeign(&local)", ""},
		{"ACTIVATION_PROMISE", "lease/acceptor/acceptor.go", "a.RestartPromises(now)", ""},
		{"ACTIVATION_INTERRUPTS", "lease/acceptor/promises.go", "entry.isInterrupted = true", ""},
		{"ATTESTATION_PROMISE", "lease/acceptor/promises.go", "p.isPredecessorEffective && !isEffective", "false"},
	}...)
}
