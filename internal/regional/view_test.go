package regional

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// viewTestNode runs a group of one replica, and stands in for the voter on its node.
type viewTestNode struct {
	upgradingNode
	replica *Replica
	// confirmed is the result of the voter's linearizable reads.
	confirmed         *meridianv1.Directory
	confirmingVoter   string
	lastReport        *peerpb.RecoveryReport
	reportedMembers   *meridianv1.GroupMembers
	copyMessageCount  int
	registrationCount int
	// lastReply is the last one with a response.
	lastReply *peerpb.BatchReply
}

func (n *viewTestNode) Send(envelope *peerpb.Envelope) {
	if report := envelope.GetRecoveryReport(); report != nil {
		n.lastReport = report
	}
	if envelope.GetLogRegistration() != nil {
		n.registrationCount++
	}
	if reply := envelope.GetBatchReply(); len(reply.GetSegments()) > 0 {
		n.lastReply = reply
	}
	if isCopyMessage(envelope) {
		n.copyMessageCount++
	}
	if members := envelope.GetAcceptorReport().GetMembers(); members != nil {
		n.reportedMembers = members
	}
	if query := envelope.GetDirectoryQuery(); query.GetChallenge() != nil && n.confirmed != nil {
		body := &peerpb.Envelope_DirectoryConfirmation{DirectoryConfirmation: new(directory.History).NewConfirmation(query, n.confirmed)}
		n.postEvent(n.name, func(r *Replica) {
			r.Receive(&peerpb.Envelope{From: cmp.Or(n.confirmingVoter, envelope.To), Body: body})
		})
	}
}

func (n *viewTestNode) pushDirectory(pushed *meridianv1.Directory) {
	n.replica.Receive(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: pushed}})
	n.requireSettledVersion(lockstate.LatestVersion)
}

func openViewTestNode(t *testing.T) *viewTestNode {
	group := newUpgradingGroup(t, config.Node{Name: "a", Group: "east", Voter: true, DataDirectory: "/data"})
	n := &viewTestNode{upgradingNode: group.addNode("a")}
	fs := vfs.NewMemory()
	require.NoError(t, Initialize(fs, &n.config, n.Node()))
	replica, err := Open(n, n.Node().Group, fs, replication.Tuning{})
	require.NoError(t, err)
	n.replica, n.replicas = replica, map[string]*Replica{"a": replica}
	n.requireSettledVersion(lockstate.LatestVersion)
	return n
}

// startViewTestNode returns a replica that serves a pinned namespace, and its directory.
func startViewTestNode(t *testing.T) (*viewTestNode, *meridianv1.Directory) {
	n := openViewTestNode(t)
	replica := n.replica
	const pinned = meridianv1.Policy_POLICY_PINNED
	serving := &meridianv1.Directory{
		Version: directory.LatestVersion, LogId: 1, BranchId: 10, Index: 5, DurationMs: 120_000, LongestDurationMs: 120_000, TokenLimit: 1 << 62,
		Voters:     []*meridianv1.Voter{{Node: "a"}},
		Groups:     []*meridianv1.Group{{Name: "east", LogId: replica.state.LogID(), Leases: []*meridianv1.Lease{{Policy: pinned}}}, {Name: "west"}},
		Namespaces: []*meridianv1.Namespace{{Name: "vault", Group: "east", Policy: pinned, Epoch: 1, TableId: 3}},
	}
	n.pushDirectory(serving)
	require.Equal(t, clock.ToMilliseconds(protocol.MaxValidity), replica.refreshContext().LeaseMilliseconds[pinned])
	return n, serving
}

func TestGroupLeavesItsLogOnlyForAConfirmedOneAndReportsWhatItKnew(t *testing.T) {
	n, serving := startViewTestNode(t)
	next := &meridianv1.Directory{
		Version: directory.LatestVersion, LogId: 2, Index: 2, Groups: []*meridianv1.Group{{Name: "east"}}, Namespaces: serving.Namespaces, Voters: serving.Voters,
		Recovery: &meridianv1.Recovery{Id: 2, Groups: []*meridianv1.RecoveryGroup{{Name: "east"}}},
	}
	oldTable := n.replica.state.Tables()[0]
	n.replica.directory = directory.NewFollower(n) // As after a restart.
	n.pushDirectory(next)
	require.EqualValues(t, 1, n.replica.state.View().LogId)

	n.confirmed = next
	n.pushDirectory(next)
	require.NotSame(t, oldTable, n.replica.state.Tables()[0])
	require.False(t, n.lastReport.Group.Intact)
	require.Equal(t, serving.TokenLimit, n.lastReport.Recovery.TokenFloor)
	require.Equal(t, serving.LongestDurationMs, n.lastReport.Recovery.WaitMs)
	require.NotNil(t, directory.FindRecoveryGroup(n.lastReport.Recovery, "west"))
	require.True(t, n.replica.isForAnotherLog(&peerpb.Envelope{GlobalLogId: 1, Body: &peerpb.Envelope_ImportChunk{}}))
}

func TestRestartedGroupStaysOffALogWithoutTheConfiguredVoters(t *testing.T) {
	n, serving := startViewTestNode(t)
	n.confirmed = &meridianv1.Directory{
		Version: directory.LatestVersion, LogId: 2, Index: 2, Groups: []*meridianv1.Group{{Name: "east"}}, Voters: []*meridianv1.Voter{{Node: "other"}},
	}
	n.confirmingVoter = "other"
	n.replica.directory = directory.NewFollower(n) // As after a restart.
	n.pushDirectory(n.confirmed)
	require.Equal(t, directory.GetPosition(serving), directory.GetPosition(n.replica.state.View()))
}

func TestNewGroupAppliesNoUnconfirmedLogWithoutTheConfiguredVoters(t *testing.T) {
	n := openViewTestNode(t)
	n.pushDirectory(&meridianv1.Directory{
		Version: directory.LatestVersion, LogId: 2, Index: 2, Groups: []*meridianv1.Group{{Name: "east"}}, Voters: []*meridianv1.Voter{{Node: "other"}},
	})
	require.Zero(t, n.replica.state.View().Index)
}

func TestServingGroupIgnoresAnotherLogThatIsNotRecovering(t *testing.T) {
	n, serving := startViewTestNode(t)
	n.confirmed = serving.CloneVT()
	n.confirmed.LogId = 7
	n.pushDirectory(n.confirmed)
	require.Equal(t, directory.GetPosition(serving), directory.GetPosition(n.replica.state.View()))
	require.Nil(t, n.lastReport)
}

func TestGroupContradictsALogThatLacksItsHistory(t *testing.T) {
	for name, edit := range map[string]func(*meridianv1.Directory){
		"rolled back": func(d *meridianv1.Directory) { d.Index = 4; directory.AdvancePosition(d, 11, 9) },
		"earlier log": func(d *meridianv1.Directory) { d.LogId, d.Recovery = 7, &meridianv1.Recovery{Verifying: true} },
	} {
		n, serving := startViewTestNode(t)
		n.confirmed = serving.CloneVT()
		edit(n.confirmed)
		n.pushDirectory(n.confirmed)
		require.Equal(t, directory.GetPosition(serving), directory.GetPosition(n.replica.state.View()), name)
		require.Equal(t, directory.GetPosition(n.confirmed), directory.GetPosition(n.lastReport.GetContradicted()), name)
	}
}
