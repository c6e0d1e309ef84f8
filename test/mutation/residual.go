package main

// The guards of spec/residual.pml.
func init() {
	const residual, longPrefix = "global/delegation/residual.go", "global/delegation/long_prefix.go"
	safetyMutations = append(safetyMutations, []mutation{
		{"RESIDUAL_AT_TAKEOVER", residual, "t.recordLeaseEnd(namespace)\n", "\n"},
		{"RESIDUAL_AT_HISTORY", "global/delegation/registration.go", "t.recordLeaseEnd(namespace); ", ""},
		{"RESIDUAL_AT_TRANSFER", residual, "directory.GetLongestValidity(t.Directory, namespace)) // Guard RESIDUAL_AT_TRANSFER", "time.Millisecond) //"},
		{"RESIDUAL_AT_RECOVERY", longPrefix, "t.raiseResidual(namespace, validity)", "_ = validity"},
		{"DELETE_WAITS_MAX_TTL", "regional/moves.go", "directory.GetLongestValidity(r.state.View(), table.Namespace)", "directory.GetLongestWait(r.state.View(), 0)"},
		{"DELETE_WAITS_RESIDUAL", "regional/moves.go", "table.Namespace.ResidualValidity != nil", "false"},
		{"SOURCE_BLOCKS_EXPIRY", "regional/lockstate/liveness.go", "if t.mayBeRenewedBySource(index) {", "if false {"},
		{"SOURCE_END_FULL_TTL", "regional/lockstate/ownership.go", "current.recordSourceRenewals(now)", ""},
		{"source-blocks-forced-release", "regional/lockstate/forced_release.go", "index != 0 && t.mayBeRenewedBySource(", "false && t.mayBeRenewedBySource("},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"renewals-until-outcome", "regional/lockstate/transfer.go", "table.Namespace.Move.GetRecordsSource()", "false"},
		{"source-blocks-close", "regional/locktable/moves.go", "record.HasHandle && t.MayBeRenewedBySource(record)", "false"},
		{"resumption", "regional/moves.go", "r.getLeaseRemainder(table.Namespace.Policy, now) > 0", "false"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"VALIDITY_LIMIT", "regional/lockstate/context.go", "min(leaseMilliseconds, namespace.MaxTtlMs)", "namespace.MaxTtlMs"},
		{"suspended-table", "regional/lockstate/context.go", `table.Namespace.SuspendedGroup != ""`, "false"},
		{"SHORT_VALIDATION", "regional/lockstate/liveness.go", "max(t.getLeastTTL(index)-", "max(t.getTTL(index)-"},
		{"SHORT_EXPIRY_CLEARED", "regional/lockstate/short_expiry.go", " || t.Namespace.ResidualValidity != nil {", " {"},
		{"RESIDUAL_AT_UPGRADE", "global/delegation/upgrade.go", "t.recordEarlierTransfers()", ""},
		{"RESIDUAL_NEVER_FALLS", residual, "max(validity, directory.GetResidualRemainder(previous))", "validity"},
		{"RESIDUAL_BLOCKS_OWNER", residual, "if namespace.ResidualValidity == nil {", "if true {"},
		{"RESIDUAL_BLOCKS_DELETE", "global/delegation/namespaces.go", `"", ""; namespace.ResidualValidity != nil`, `"", ""; false`},
		{"RESUME_LAST_OWNER", residual, "namespace.GetSuspendedGroup() != report.Group ||", ""},
		{"RESUME_UPGRADED", residual, " && t.observesResidualValidity(namespace.Group)", ""},
		{"RESUME_SAME_HISTORY", "global/delegation/registration.go", "t.dropSuspendedTables(group.Name)", ""},
		{"RESIDUAL_AT_CREATION", longPrefix, "t.Directory.LongPrefixValidity.CloneVT()", "nil"},
		{"OLD_FORMAT_WAITS", "global/delegation/recovery_wait.go", "s.mustRecoveryOutlastLongHolders()", "false"},
		{"OLD_FORMAT_CREATION", longPrefix, "request.GetName()) && s.mayLackLongNamespaces()", "request.GetName()) && false"},
		{"OLD_FORMAT_UPGRADE", "global/delegation/upgrade.go", "t.recordLongPrefixValidity()", ""},
		{"SOURCE_BLOCKS_RESIDUAL", residual, ` || residual.SourceGroup != ""`, ""},
		{"SOURCE_END_VALIDITY", residual, "(namespace), namespace.ResidualValidity.DurationMs)", "(namespace), 0)"},
		{"SOURCE_END_OVERRUN", "global/delegation/lease.go", "namespace.ResidualValidity.SourceOverrunMs", "0"},
		{"SOURCE_BLOCKS_MOVE", "global/delegation/moves.go", "if directory.AwaitsSource(namespace) {", "if false {"},
		{"SOURCE_APPLIED", "global/delegation/plan_residuals.go", ">= protocol.DirectoryIndex(residual.Index)", ">= 0"},

		// Residual validity replaces these from global format 5 on, which the simulator always has.
		{"registration-after-transfer", "global/transfers.go", "namespace.Imported && isRecent", "false && isRecent"},
		{"expired-transfers-index", "regional/history.go", "now.Sub(importedAt)", "now.Sub(min(importedAt, r.barrier.since))"},
		{"CONFIRM_BY_VOTER", "global/delegation/plan_takeover.go", "return p.reports.hasConfirmed(getAcceptorID(voter),", "return true || p.reports.hasConfirmed(getAcceptorID(voter),"},
		{"TRANSFER_PROMISE", "global/delegation/promises.go", "p.PromiseLease(directory.LeaseID(id), now)", "_ = id"},
		{"TRANSFER_UNREVOKED", "global/delegation/moves.go", "return s.checkUnrevoked(getOwnerLease(namespace), getDestinationLease(namespace))", "return nil"},
		{"SNAPSHOT_PROMISE", "global/delegation/promises.go", "p.PromiseEveryLease(now) // Guard SNAPSHOT_PROMISE", "//"},
	}...)
}
