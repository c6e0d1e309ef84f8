package main

// These mutations remove the guards that keep a node on the cluster's global log.
func init() {
	unitTestMutations = append(unitTestMutations,
		mutation{"CONFIGURED_MAJORITY", "directory/endorsement.go", "len(configured)/2 + 1", "1"},
		mutation{"SAME_BRANCH", "directory/endorsement.go", " && a.position.BranchID == candidate.BranchID", ""},
		mutation{"FRESH_ENDORSEMENTS", "directory/endorsement.go", "min(sentAt, instants[len(instants)-quorumSize])",
			"sentAt"},
		mutation{"endorsement-rivals", "directory/endorsement.go", "len(rivals) == 0", "len(rivals) >= 0"},
		mutation{"RECOVERING_LOG", "regional/view.go", "!r.ignoresLog(newest)", "true"},
		mutation{"NO_RETURN_AFTER_REPORT", "regional/view.go", "queued.Index != 0 && awaited.GetReported()", "false"},
		mutation{"REGISTER_AFTER_ROUND", "regional/registration.go", "group.LogId == 0 && len(", "false && len("},
		mutation{"REGISTERED_BEFORE_FINISH", "global/delegation/recovery_wait.go", "p.outdatedGroupRounds[group] != id", "false"},
		mutation{"UNLISTED_REPORTS_LAST", "global/recovery.go", "if isEarlyUnlistedReport(", "if false && isEarlyUnlistedReport("},
		mutation{"UNANIMOUS_ABSTENTIONS", "directory/endorsement.go", "if mayCountAbstentions ||", "if true || mayCountAbstentions ||"},
		mutation{"first-view", "regional/view.go", "view.queued.Index != 0 ||", "true ||"},
	)
	safetyMutations = append(safetyMutations, mutation{"GATEWAY_KEEPS_LOG", "directory/endorsement.go", "return f.isGateway &&", "return false &&"})
	livenessMutations = append(livenessMutations, mutation{"MEMBERS_CONFIRM_LOG", "regional/view.go", "!r.mayLeaveLog(newest.LogId)", "false"})
}
