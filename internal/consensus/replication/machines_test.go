package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// buildRecord has the machine of vfs.NewMemory for each node but moved.
func buildRecord(moved ...*testNode) *meridianv1.GroupMembers {
	record := &meridianv1.GroupMembers{Nodes: testNodeNames}
	for _, name := range testNodeNames {
		hardwareID := "memory"
		if slices.ContainsFunc(moved, func(node *testNode) bool { return node.name == name }) {
			hardwareID = "other"
		}
		record.Machines = append(record.Machines, &meridianv1.RecordedMachine{Node: name, Id: machines.HashHardwareID(hardwareID)})
	}
	return record
}

func (n *testNode) nameMachines(record *meridianv1.GroupMembers) {
	n.member.NameMachines(record)
	n.runFor(time.Second)
	require.True(n.t, n.member.HasNamedMachines(record))
}

func (n *testNode) findRequest(node *testNode) *meridianv1.RecordedMachine {
	return machines.Find(&meridianv1.GroupMembers{Machines: n.member.RequestMachines()}, node.name)
}

func TestOtherMachineRejoinsOnlyOnceItIsNamed(t *testing.T) {
	g, leader, followers := startGroup(t)
	moved := followers[0]
	leader.nameMachines(buildRecord())
	moved.fs = vfs.NewMemory()
	moved.fs.HardwareIDs = []string{"other"}
	moved.startMember()
	g.runFor(10 * time.Second)
	require.Zero(t, findNodeMember(leader.member.Membership(), moved.name, false).RejoinRequestId)
	require.Equal(t, machines.HashHardwareID("other"), leader.findRequest(moved).GetId())
	require.True(t, leader.findRequest(moved).IsPending)

	leader.member.NameMachines(buildRecord(moved))
	require.True(t, leader.findRequest(followers[1]).IsPending, "the proposed membership may name any machine")
	g.runFor(5 * time.Second)
	require.Equal(t, "follower", moved.member.GetStatus().State)
	require.False(t, leader.findRequest(moved).IsPending)
}

// A member on another machine may be active, because it has not learned of the membership.
func TestLeaderCountsNoOtherMachine(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.nameMachines(buildRecord())
	followers[1].isIsolated = true
	var hasResponded bool
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		if message := envelope.GetReplication().GetRaft(); raftadapter.MessageType(message.GetType()) == raftadapter.MessageAppendResponse {
			message.MachineIds, hasResponded = []uint64{machines.HashHardwareID("other")}, true
		}
		return true
	}
	require.True(t, leader.member.Propose([]byte("x")))
	g.runFor(exchangeTime)
	require.True(t, hasResponded)
	require.Empty(t, leader.state)
}

func TestExcludedMemberLeavesItsTimeline(t *testing.T) {
	g, leader, followers := startGroup(t)
	excluded := followers[0]
	activationID := excluded.member.GetActivationID()
	leader.nameMachines(buildRecord(excluded))
	g.runFor(10 * time.Second)
	require.Equal(t, activationID, excluded.member.activationCount, "it has not recovered again")
	require.Equal(t, "recovering", excluded.member.GetStatus().State, "every member replies, but the machine is not named")
	require.Zero(t, excluded.member.GetActivationID())
	require.Equal(t, machines.HashHardwareID("memory"), leader.findRequest(excluded).GetId())
}

// The excluded member has the entry that names the machines, and learns of its commit only from its own election.
func TestOtherMachineDoesNotLead(t *testing.T) {
	g, leader, followers := startGroup(t)
	excluded := followers[0]
	commit := uint64(leader.member.Applied().Index)
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		message := envelope.GetReplication().GetRaft()
		if message != nil && envelope.To == excluded.name && message.Commit > commit {
			message.Commit = commit
		}
		isRival := envelope.From == followers[1].name && raftadapter.MessageType(message.GetType()) == raftadapter.MessagePreVote
		return message != nil && !isRival
	}
	leader.member.NameMachines(buildRecord(excluded))
	g.runFor(exchangeTime)
	leader.isIsolated = true
	for range 10 * time.Second / actor.TickInterval {
		g.runFor(actor.TickInterval)
		require.False(t, excluded.member.IsLeader())
	}
	require.NotZero(t, excluded.member.Membership().MachinesTerm, "it was elected")
}

func TestOtherMachineGivesNoProof(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.nameMachines(buildRecord())
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		if reply := envelope.GetReplication().GetRecoveryReply(); reply != nil && envelope.From == followers[0].name {
			reply.MachineIds = []uint64{machines.HashHardwareID("other")}
		}
		return true
	}
	followers[1].rebootMember(followers[1].fs)
	g.runFor(time.Second)
	require.Equal(t, "recovering", followers[1].member.GetStatus().State)
}

func TestLeaderNamesNoMachinesThatCostItsQuorum(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.member.NameMachines(buildRecord(followers...))
	g.runFor(time.Second)
	require.Zero(t, leader.member.Membership().MachinesTerm)

	leader.member.NameMachines(buildRecord(leader))
	g.runFor(time.Second)
	require.NotEqual(t, leader, g.waitForLeader(), "it hands over to a machine that stays")
}

func TestRestartWithAnotherHardwareIDIsNoMove(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.nameMachines(buildRecord())
	followers[0].fs.HardwareIDs = []string{"other"}
	for range 2 {
		followers[0].restartMember()
		g.runFor(time.Second)
	}
	followers[1].isIsolated = true
	require.True(t, leader.member.Propose([]byte("x")))
	g.runFor(exchangeTime)
	require.Equal(t, "x", leader.state)
	require.Equal(t, machines.HashHardwareID("other"), leader.findRequest(followers[0]).GetId())

	leader.nameMachines(buildRecord(followers[0]))
	require.Equal(t, []uint64{machines.HashHardwareID("other")}, followers[0].member.getMachineIDs())
}

// A different ID shows a different machine, whether or not IDs are unique.
func TestDistrustedHardwareIDIsRecorded(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.nameMachines(buildRecord())
	g.config.RecoverByMachines = new(false)
	g.runFor(time.Second)
	require.Equal(t, machines.HashHardwareID("memory"), leader.findRequest(followers[0]).GetId())
}

func TestStoreOfAnotherMachineStaysUnverifiedOnTheNamedOne(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		g, leader, followers := startGroup(t)
		leader.nameMachines(buildRecord())
		restored := followers[0]
		require.NoError(t, restored.member.store.SaveHardwareIDs([]string{foreignStoreID, "memory"}))
		if isCopy {
			require.NoError(t, restored.member.store.SaveHardwareIDs([]string{"other"}))
		}
		for _, node := range g.nodes {
			node.rebootMember(node.fs)
		}
		g.runFor(20 * time.Second)
		require.Equal(t, isCopy, restored.member.GetStatus().State == "recovering")
	}
}
