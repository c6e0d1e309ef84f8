package main

// These guards are outside the simulated actors, so their packages' tests must fail.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"replicated-mark", "../fence/pgfence/commit.go", `message.SeverityUnlocalized == "WARNING"`, "false"},
		{"locked-uses-acquire-id", "regional/legacytable/commands.go", "c.Version >= lockedEndsIDVersion", "false"},
		{"proclaim-sequence", "regional/legacytable/commands.go", "request.ValueSequence > held.ValueSequence", "true"},
		{"kill-on-watchdog-exit", "cli/supervisor/kill_on_exit_linux.go", ", {unix.F_SETFL, unix.O_ASYNC}", ""},
		{"revoked-certificate", "platform/pki/revocation_list.go", "cmp.Or(idsBySerial[serial], idsBySerial[uniqueSerial])", `idsBySerial[""]`},
		{"reissue-revokes", "cli/certs.go", "if !o.reissue || o.keepPrevious || o.isAuthorityNew {", "if true {"},
		{"peer-revocations", "platform/pki/credentials.go", "return c.revocations.addLearnedIDs(ids)", "return nil, nil"},
		{"verified-whole-chain", "platform/pki/verified.go", "range chain {", "range chain[:1] {"},
		{"inherited-children", "cli/supervisor/group.go", "len(inheritedChildren) > 0", "false"},
		{"highest-clock-drift", "server/drift.go", "max(effective.Timing.MaxClockDrift, setting)", "configured.Timing.MaxClockDrift"},
		{"raised-drift-in-promises", "global/delegation/promises.go", "}, getDrift, now", "}, func() clock.Drift { return 0.1 }, now"},
	}...)
}
