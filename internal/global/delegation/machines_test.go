package delegation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const recordedLogID = 7

var recordedNodes = []string{"a1", "a2", "a3"}

func listMachineRequests(nodes []string) (requests []*meridianv1.RecordedMachine) {
	for _, node := range nodes {
		requests = append(requests, &meridianv1.RecordedMachine{Node: node, Id: machines.HashHardwareID(node)})
	}
	return requests
}

// recordMachines registers group name, and records the machines of its three voters.
func (f *fixture) recordMachines(name string) {
	require.Nil(f.t, f.commitAction(f.newRegistration(name, recordedLogID, 0, 0)))
	for range 2 {
		members := &meridianv1.GroupMembers{
			Nodes: recordedNodes, LogId: recordedLogID, Index: f.findGroup(name).Members.Index + 1, Machines: listMachineRequests(recordedNodes),
		}
		require.Nil(f.t, f.commitAction(&Command_SetMembers{&SetMembersCommand{Groups: []*meridianv1.Group{{Name: name, Members: members}}}}))
	}
}

func (f *fixture) newHistoryRegistration(name string) *peerpb.LogRegistration {
	registration := f.newRegistration(name, recordedLogID, 1, 2*f.state.Directory.LongestDurationMs).(*Command_RegisterLog).RegisterLog
	registration.MembersIndex = f.findGroup(name).Members.Index
	return registration
}

func TestNewHistoryRegistersOnlyWithTheRecordedMachines(t *testing.T) {
	f := newFixture(t)
	f.recordMachines("a")
	registration := f.newHistoryRegistration("a")
	require.NotNil(t, f.commitAction(&Command_RegisterLog{registration}))
	registration.HasMachineQuorum = true
	outdated := registration.CloneVT()
	outdated.MembersIndex--
	require.NotNil(t, f.commitAction(&Command_RegisterLog{outdated}))
	require.Nil(t, f.commitAction(&Command_RegisterLog{registration}))
	require.Len(t, f.findGroup("a").Members.Machines, len(recordedNodes), "a silent voter keeps its machine")
}

func TestAttestationErasesMachinesOnlyForAMajority(t *testing.T) {
	f := newFixture(t)
	f.recordMachines("a")
	registration := f.newHistoryRegistration("a")
	registration.UnfencedNodes = recordedNodes
	planErasure := func(attested ...string) *Command {
		return f.state.PlanMachineErasure(registration, func(node string) bool { return slices.Contains(attested, node) }, true)
	}
	require.Nil(t, planErasure("a1"))
	require.Nil(t, f.commitAction(planErasure("a1", "a2").Action))
	require.Empty(t, f.findGroup("a").Members.Machines)
	require.Nil(t, planErasure(recordedNodes...))
	require.Nil(t, f.commitAction(&Command_RegisterLog{registration}))
}

func TestRecoveryErasesTheMachinesThatMayHaveChanged(t *testing.T) {
	f := newFixture(t)
	f.recordMachines("a")
	f.recordMachines("b")
	require.Nil(t, f.commitAction(f.state.PlanVoterMembers(recordedNodes, listMachineRequests(recordedNodes)).Action))
	require.True(t, machines.HasUniqueMachine(f.state.Directory.VoterMembers))

	require.Nil(t, f.commitAction(&Command_StartTerm{&StartTermCommand{Term: 99, BranchId: 99, Unproven: true}}))
	require.Nil(t, f.state.Directory.VoterMembers)
	require.Nil(t, f.state.PlanVoterMembers(recordedNodes, listMachineRequests(recordedNodes)))
	recovery := f.state.Directory.Recovery
	for _, group := range recovery.Groups {
		report := &peerpb.RecoveryReport{Recovery: recovery, Group: &meridianv1.RecoveryGroup{Name: group.Name, Intact: group.Name != "a"}}
		require.Nil(t, f.commitAction(&Command_RecoveryReport{report}))
	}
	require.Empty(t, f.findGroup("a").Members.Machines)
	require.Len(t, f.findGroup("b").Members.Machines, len(recordedNodes))
}
