package delegation

// This file is the directory's side of the record in package machines. A record without machines restricts nothing,
// so the directory erases them whenever the next history may run on others. The leader of that history requests them again.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func eraseMachines(group *meridianv1.Group) {
	if group.Members != nil {
		group.Members.Machines = nil
	}
}

// lacksMachineQuorum reports whether the history that registration replaces may still have its recorded machines.
func lacksMachineQuorum(group *meridianv1.Group, registration *peerpb.LogRegistration) bool {
	return len(group.Members.GetMachines()) > 0 &&
		(!registration.HasMachineQuorum || registration.MembersIndex != group.Members.Index) // Guard REGISTER_INDEX.
}

// PlanMachineErasure returns the command that lets a new history register on other machines than the recorded ones,
// or nil. Those of a majority must be barred or attested. The erasure is logged while the attestation lasts, so
// machines that start again later find no record that would vouch for them.
func (s *State) PlanMachineErasure(registration *peerpb.LogRegistration, isAttested func(node string) bool, areIDsUnique bool) *Command {
	group := directory.FindGroup(s.Directory, registration.Group)
	record := group.GetMembers()
	mayRun := func(node string) bool { return slices.Contains(registration.UnfencedNodes, node) && !isAttested(node) }
	if len(registration.UnfencedNodes) == 0 || len(record.GetMachines()) == 0 || s.IsFrozen() ||
		registration.LogId != group.LogId || registration.MembersIndex != record.Index ||
		!machines.LacksMajority(record, mayRun, areIDsUnique) { // Guard ERASE_ATTESTED.
		return nil
	}
	attested := &meridianv1.Group{Name: group.Name, Members: &meridianv1.GroupMembers{Index: record.Index}}
	return &Command{Action: &Command_SetMembers{&SetMembersCommand{AttestedGroups: []*meridianv1.Group{attested}}}}
}

// eraseAttestedMachines raises each record's index, which voids the requests of the stopped history.
func (t *transition) eraseAttestedMachines(attestedGroups []*meridianv1.Group) {
	for _, attested := range attestedGroups {
		record := directory.FindGroup(t.Directory, attested.Name).GetMembers()
		if record != nil && record.Index == attested.Members.GetIndex() {
			record.Machines, record.Index = nil, record.Index+1
		}
	}
}

// PlanVoterMembers returns the command that records the global group's voters and requested machines, or nil.
func (s *State) PlanVoterMembers(voters []string, requests []*meridianv1.RecordedMachine) *Command {
	record := s.Directory.VoterMembers
	request := &meridianv1.GroupMembers{Nodes: voters, Index: record.GetIndex() + 1, Machines: requests}
	if !s.acceptsVoterMembers(request) || !machines.IsChange(record, request) {
		return nil
	}
	return &Command{Action: &Command_SetMembers{&SetMembersCommand{VoterMembers: request}}}
}

func (s *State) acceptsVoterMembers(request *meridianv1.GroupMembers) bool {
	return s.Version >= directory.MachinesVersion && s.Directory.Recovery == nil &&
		request.GetIndex() == s.Directory.VoterMembers.GetIndex()+1
}

func (t *transition) setVoterMembers(request *meridianv1.GroupMembers) {
	if t.acceptsVoterMembers(request) {
		t.Directory.VoterMembers = machines.ApplyRequest(t.Directory.VoterMembers, request)
	}
}

// IsAppliedByAGroup reports whether the registered history of a group that is not destroyed has applied the directory at index.
func (r *ReportTable) IsAppliedByAGroup(current *meridianv1.Directory, index protocol.DirectoryIndex) bool {
	return slices.ContainsFunc(current.Groups, func(group *meridianv1.Group) bool {
		return !group.Destroyed && r.registeredIndexes[group.Name] >= index
	})
}
