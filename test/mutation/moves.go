package main

// moveMutations remove the guards of init, token ranges, moves and deletions. The tests of the mutated package must fail.
var moveMutations = []mutation{
	{"init-omitted-voter", "cli/init_check.go", "!slices.Contains(cfg.ListVoters(), voter.Node)", "false"},
	{"init-omitted-replica", "cli/init_check.go", "!slices.Contains(replicas, node)", "false"},
	{"init-high-generation", "cli/init.go", " && !hasTokenFloor {", " && false {"},
	{"init-empty-backup-path", "cli/init.go", `isFlagSet("from-backup")`, "false"},
	{"init-backup-checksum", "cli/backup/backup.go", "actual != *d.Checksum", "false"},
	{"init-backup-cluster", "cli/backup/backup.go", "decoded.Cluster != cluster", "false"},
	{"token-wait-of-call", "global/token_wait.go", "if name == \"\" ||", "if true ||"},
	{"token-wait-of-drain", "global/token_wait.go", "return move != nil &&", "return false &&"},
	{"token-wait-highest-median", "global/token_wait.go", "(name, l.highestMedian)", "(name, wallClock)"},
	{"token-wait-wrong-median", "global/wallclock.go", "median != 0 && ", "false && "},
	{"token-forward-step", "global/wallclock.go", " - reply.ForwardStepNanoseconds", ""},
	{"deletion-of-held-lock", "regional/lockstate/freeze.go", "table.LockCount() > 0", "false"},
	{"deletion-during-recovery", "global/delegation/namespaces.go", "t.Version >= deferredDeletionVersion", "false"},
	{"transfer-expiry-delay", "regional/lockstate/transfer.go", "if t.importedAt == 0 ||", "if true ||"},
	{"transfer-expiry-delay-of-snapshot", "regional/lockstate/snapshot_decoder.go", "table.importedAt = now", ""},
	{"transfer-forced-release", "regional/lockstate/forced_release.go", "t.delayForcedRelease(c)", ""},
	{"transfer-gateway-delay", "gateway/actions.go", "response.RetryAfterMs > 0", "false"},
	{"transfer-promised-duration", "regional/lockstate/transfer.go", "min(duration, max(", "min(max("},
	{"transfer-frozen-renewal", "regional/lockstate/transfer.go", "c.leaseMilliseconds > 0", "false"},
	{"transfer-retry-limit", "regional/lockstate/transfer.go", "firstRetryAt) > maxRetryDuration", "firstRetryAt) > time.Hour"},
	{"transfer-missing-table", "regional/lockstate/transfer.go", "return now.Sub(period.firstAt)", "return 0"},
	{"transfer-adapter-resync", "gateway/rpcadapter/connection.go", "acquisitions.requestPoll(key.sessionID)", ""},
	{"transfer-withdrawal-reset", "regional/lockstate/liveness.go", "t.rules.restartProbes()", ""},
}
