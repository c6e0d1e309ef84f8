package main

// These mutations remove the checks of `meridian init`.
func init() {
	unitTestMutations = append(unitTestMutations,
		mutation{"destroyed-probe", "cli/init.go", "checkNodesAreSilent(ctx, cfg, destroyedNodes)", "ctx.Err()"},
		mutation{"first-cluster-peer", "transport/history_query.go", " || t.hasEarlierCluster()", ""},
		mutation{"first-cluster-duration", "global/unlisted.go", " && !l.mayMissUnlistedNodes(now)", ""},
	)
	safetyMutations = append(safetyMutations,
		mutation{"first-cluster-report", "global/delegation/recovery.go",
			"report.Recovery.TokenFloor <= t.Directory.Recovery.TokenFloor", "true"},
		mutation{"first-cluster-unlisted", "global/unlisted.go",
			"!= nil && !v.isListed(sender)", "!= nil && !v.promises.State().HasNoPredecessor && !v.isListed(sender)"},
	)
}
