package main

// These mutations remove the conditions under which a store gives way, or stops blocking an attestation.
func init() {
	unitTestMutations = append(unitTestMutations,
		mutation{"lost-majority-evidence", "consensus/replication/founding.go",
			"!m.recovery.HasEmptyLog(node, m.environment.Now())", "false"},
		mutation{"attestation-of-survivor", "gateway/routing/admin_probe.go", "|| consensus.HasLostMajority", "|| true"},
		mutation{"restore-advice", "observability/clusterstatus/blocked_recovery.go", "len(g.registeredStores) > 0", "false"},
	)
}
