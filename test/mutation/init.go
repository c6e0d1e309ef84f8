package main

// These mutations remove the checks of `meridian init`.
func init() {
	unitTestMutations = append(unitTestMutations,
		mutation{"destroyed-probe", "cli/init.go", "checkNodesAreSilent(ctx, cfg, destroyedNodes)", "ctx.Err()"},
		mutation{"first-cluster-peer", "transport/history_query.go", " || t.hasEarlierCluster()", ""},
	)
}
