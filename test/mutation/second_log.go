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
		mutation{"first-view", "regional/view.go", "view.queued.Index != 0 ||", "true ||"},
	)
}
