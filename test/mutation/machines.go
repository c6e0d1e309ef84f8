package main

// A name in upper case is a guard of spec/machines.pml or spec/voters.pml, or of the code alone.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"MACHINE_WAIT", "regional/machines.go", "r.hasBarredMachines(now) && r.member.HasNamedMachines(record)", "true"},
		{"NAME_BEFORE_WAIT", "regional/machines.go", "r.hasBarredMachines(now) && r.member.HasNamedMachines(record)", "r.hasBarredMachines(now)"},
		{"SAME_STORE", "consensus/recovery/machines.go", "m.findMember(hasStore) != nil", "(m.findMember(hasStore) != nil || true)"},
		{"SUCCESSION_UNUSED", "global/delegation/succession.go", "return s.isLeaseUsed(", "return false && s.isLeaseUsed("},
		{"SUCCESSION_TERMS", "global/delegation/registration.go", "t.startAcceptors(group) // Guard SUCCESSION_TERMS.", "group.StartIndex += 0"},
		{"HISTORY_PROMISE", "regional/acceptor.go", "r.coverEarlierHistory(now) // Guard HISTORY_PROMISE", ""},
		{"COUNT_CLONE", "consensus/machines/record.go", "runningCount > 0 && !areIDsUnique", "false"},
		{"SOLE_EXPIRED_MARKER", "consensus/replication/hardware.go", "hasReachedMarker) && !isMarkerCurrent", "hasReachedMarker) && !hasReachedMarker"},
		{"SOLE_CLONE", "consensus/recovery/machines.go", "if local.MayBeClone && ", "if false && "},
		{"VOTER_CLONE", "consensus/replication/open.go", "m.suspectClone() // Guard VOTER_CLONE", ""},
		{"CLONE_SUPERSEDES", "consensus/replication/recovery.go", "m.suspectClone() // Guard CLONE_SUPERSEDES", ""},
		{"MARKER_CLONE", "consensus/replication/marker.go", "m.marker.value.MayHaveClone = stored.MayHaveClone", ""},
		{"GROUP_APPLIES", "global/machines.go", "l.reports.IsAppliedByAGroup(current, state.directoryIndex)", "true"},
		{"BARRIER_SUCCESSORS", "global/successors.go", "machines.LacksMajority(record, mayRun, l.environment.Config().TrustsHardwareIDs())", "(mayRun != nil)"},
		{"EVERY_CONTRADICTION", "global/successors.go", "isEnded = false // Guard EVERY_CONTRADICTION", ""},
		{"REPORT_MACHINES", "global/successors.go", "return report.Group.GetIntact() || ", "return true || "},
		{"APPLIED_MACHINES", "global/successors.go", "if isIntact || ", "if isIntact || true || "},
	}...)
	livenessMutations = append(livenessMutations, []mutation{
		{"MACHINE_SETTING", "regional/machines.go", "!r.environment.Config().TrustsHardwareIDs() && !r.maySucceedHistory(current)", "false"},
		{"succession-beside-lost-region", "global/delegation/succession.go", "return state.isSuccession(registration) &&", "return false &&"},
		{"succession-of-shared-machines", "global/delegation/succession.go", " && state.isLeaseUsed(LeaseID{group.Name, lease.Policy})", ""},
		{"REPEAT_REPORT", "regional/view.go", " || r.mustRepeatReport())", ")"},
		// A scenario expects the wait that each of these three causes, and reports its absence as a liveness violation.
		{"ONE_VOTER_CHANGE", "global/machines.go", "return !machines.HasUniqueMachine(record) ||", "return true ||"},
		{"INTACT_GROUPS", "regional/machines.go", "confirmed && r.isRegistered() && r.mayReportRecovery()", "confirmed"},
		{"EVERY_GROUP", "global/machines.go", "{ // Guard EVERY_GROUP\n\t\t\treturn nil", "{\n\t\t\tcontinue"},

		{"recorded-majority-starts", "consensus/recovery/attestation.go", "m.hasRecordedMajority(local, now) &&", "false &&"},
		{"erasure-of-attested-machines", "global/leader.go", "erasure != nil {", "erasure != nil && false {"},
		{"outdated-store-on-its-machine", "consensus/recovery/machines.go", "return member != nil && len(machineIDs) > 0", "return false && member != nil"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"LOST_SUCCESSOR", "global/recovery.go", " || l.mayHaveLostSuccessor(report)", ""},
		{"COUNT_NAMED", "consensus/replication/recovery.go", "m.admitMachine(from, message.MachineIds, false)", "m.admitMachine(from, message.MachineIds, false) || true"},
		{"LEAD_NAMED", "consensus/replication/host.go", "h.admitsMachine(h.environment.Node().Name, h.getMachineIDs())", "true"},
		{"MACHINE_REJOIN", "consensus/replication/membership.go", "!m.admitMachine(from, request.MachineIds, true)", "!m.admitMachine(from, request.MachineIds, true) && false"},
		{"MACHINE_ALL_REPLIES", "consensus/recovery/rounds.go", "case m.isOnOtherMachine(local, floor.Term):", "case false:"},
		{"MACHINE_PROOF", "consensus/recovery/history.go", "!m.getNewestMembership(local).AdmitsMachine(node, reply.MachineIDs, floor.Term)", "false"},
		{"leave-other-machine", "consensus/recovery/machine.go", "m.leaveOtherMachine(local)", ""},
		{"store-of-other-machine", "consensus/recovery/machines.go", "!local.HasOtherMachine && ", ""},
		{"SETTLE_NAMED", "consensus/replication/machines.go", "claim.machineIDs[0] && !m.changes.isPending", "claim.machineIDs[0]"},
		{"PENDING_COUNTS_NOT", "consensus/machines/record.go", "(!entry.GetIsPending() || Matches(entry.PreviousId, machineIDs))", "true"},
		{"REGISTER_INDEX", "global/delegation/machines.go", " || registration.MembersIndex != group.Members.Index)", ")"},
		{"ERASE_ATTESTED", "global/delegation/machines.go", " && !isAttested(node)", " && false"},
		{"VOUCH_BEFORE_ROUND", "global/recovery.go", "!l.hasEndedEarlierHistories(l.environment.Now())", "false"},
		{"VOTER_MACHINES", "global/machines.go", "machines.Identifies(machines.Find(record, node), machineIDs)", "node != \"\" || machineIDs == nil"},
		{"READ_AFTER_BARRIER", "global/machines.go", "listPositions(current, state.barredAt)", "listPositions(current, 0)"},
		{"NO_CONTRADICTION", "global/machines.go", "!directory.Includes(current, position)", "false"},
		{"MARKER_CLOCK", "consensus/replication/marker.go", "expiresAt.Add(m.marker.memory.ClockOffset())", "expiresAt"},
		{"ERASE_VOTERS", "global/delegation/recovery.go", "t.Directory.VoterMembers = nil", ""},
	}...)
}
