package main

// restoreMutations remove the guards of a new or rolled-back global log. The tests of
// the mutated package must fail. A name in upper case is a guard of spec/restore.pml.
var restoreMutations = []mutation{
	{"ALL_REPORTED", "global/delegation/coordinator.go", "if state.IsFrozen() {", "if false {"},
	{"REPORT_ROUND", "global/delegation/recovery.go", " || report.Recovery.GetId() != recovery.Id", ""},
	{"COMPILED_WAIT", "global/delegation/recovery.go", "getMaxValidity(t.Version)", "1000"},
	{"CLOCK_FLOOR", "global/delegation/recovery.go", ", int64(t.clockToken+t.getTokenMargin()))", ")"},
	{"VERIFY_HISTORY", "global/delegation/recovery.go", "case command.Unproven, ", "case "},
	{"KEEP_INTACT", "global/delegation/recovery.go", "return !group.Intact", "return false"},
	{"KEEP_RUNNING", "global/delegation/recovery.go", "GetRunningPolicies(), namespace.Policy)", "GetRunningPolicies(), policyPinned)"},
	{"FROZEN_UNRESPONSIVE", "global/recovery.go", "(!v.promises.State().IsFrozen()", "(true"},
	{"CONFIRMED_SWITCH", "regional/view.go", "!r.directory.IsConfirmedSince(r.leadership.startedAt)", "false"},
	{"APPLY_DESCENDANT", "regional/view.go", "return directory.Lacks(current, queued)", "return false"},
	{"restore-frozen-log", "global/delegation/recovery.go", "if !s.IsFrozen() ||", "if true ||"},
	{"restore-pending-move", "global/delegation/recovery.go", "namespace.Move == nil &&", "true &&"},
	{"restore-survivor-report", "global/delegation/recovery.go", "directory.MergeRecovery(t.Directory.Recovery, report.Recovery)", ""},
	{"restore-token-range", "global/delegation/tokens.go", "floor := max(getTokenLimit(namespace), ", "floor := max("},
	{"restore-token-lead", "global/delegation/tokens.go", "max(availableCount/2, minRangeSize)", "max(availableCount/2, fallbackRangeSize)"},
	{"restore-after-upgrade", "global/delegation/recovery.go", ", isUpgraded:", ":"},
	{"restore-before-upgrade", "global/upgrade.go", " && !v.member.IsHistoryProven()", " && false"},
	{"restore-configured-group", "global/delegation/recovery.go", "if !isVerifying {", "if false {"},
	{"restore-added-group", "global/delegation/registration.go", "if !isAdded(group)", "if true"},
	{"restore-old-branch", "directory/lineage.go", "!directory.Recovery.GetVerifying()", "true"},
	{"restore-clock-bound", "global/delegation/tokens.go", " && reading <= maxWallClock", ""},
	{"restore-clock-median", "global/wallclock.go", "(len(readings)+missingCount-1)/2-missingCount", "(len(readings)-1)/2+0*missingCount"},
	{"restore-earlier-log", "regional/view.go", "return hasServedAnotherLog &&", "return false && hasServedAnotherLog &&"},
	{"restore-old-confirmation", "directory/confirmation.go", "endorsedAt <= state.confirmedAt", "endorsedAt == 0"},
	{"confirmed-absence", "gateway/routing/routes.go", "IsConfirmedSince(run.queuedAt)", "IsConfirmedSince(0)"},
	{"attestation-probe", "gateway/routing/admin_probe.go", "return request.GetAttestDestroyed() != nil ||", "return"},
	{"deletion-probe", "gateway/routing/admin_probe.go", "table.LockCount > 0", "false"},
}
