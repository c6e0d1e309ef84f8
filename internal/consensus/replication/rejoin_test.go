package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestErasedMemberKeepsItsIDAndItsLeader(t *testing.T) {
	g, leader, followers := startGroup(t)
	erased, term := followers[0], leader.member.Term()
	memberID := erased.member.getID()
	require.True(t, leader.member.Propose([]byte("x")))
	g.runFor(exchangeTime)

	erased.fs, erased.state = vfs.NewMemory(), ""
	erased.startMember()
	g.runFor(2 * time.Second)
	require.Equal(t, "x", erased.state)
	require.Equal(t, "follower", erased.member.GetStatus().State)
	require.Equal(t, memberID, erased.member.getID())
	require.Equal(t, term, leader.member.Term())
}

func TestAdoptedCommitIndexComesWithItsTerm(t *testing.T) {
	g, leader, followers := startGroup(t)
	member := followers[0].member
	require.True(t, leader.member.proposeMembershipChange(raftadapter.ChangeMetadata, 0, leader.member.Membership()))
	g.runFor(actor.TickInterval)
	followers[0].isIsolated = true
	g.runFor(3 * time.Second)
	entry := recovery.CommittedEntry{Position: member.node.LastPosition(), CommitTerm: member.node.HardState().Term + 2}
	require.Less(t, member.Applied().Index, entry.Position.Index)

	member.performActions([]recovery.Action{recovery.AdoptCommit{Entry: entry}})
	member.Flush()
	require.EqualValues(t, entry.Position.Index, member.Membership().Index)
	require.EqualValues(t, entry.CommitTerm, member.Term())
}

// A stored log of format version 1 can have a second member ID for a node that was rejoining.
func TestNodeWithSecondMemberIDReturnsToItsVotingOne(t *testing.T) {
	const secondID = 1 << 32
	g, leader, followers := startGroup(t)
	node := followers[0]
	votingID := node.member.getID()
	node.isIsolated = true
	leader.member.proposeMember(&peerpb.Member{Id: secondID, Node: node.name, Learner: true})
	node.member.activate(recovery.Activate{MemberID: secondID})
	g.runFor(exchangeTime)
	node.restartMember()
	require.EqualValues(t, secondID, node.member.getID())

	node.isIsolated = false
	g.runFor(10 * time.Second)
	require.Equal(t, votingID, node.member.getID())
	require.Equal(t, "follower", node.member.GetStatus().State)
	require.Len(t, leader.member.Membership().Members, 3)
}

// A voter may learn of the candidate's next incarnation while its vote waits for a sync.
func TestVoteForAnEarlierStartIsDropped(t *testing.T) {
	_, leader, followers := startGroup(t)
	candidate, vote := leader.member, &peerpb.RaftMessage{Type: int32(raftadapter.MessageVoteResponse), To: leader.member.getID()}
	followers[0].member.addRecoveryFields(leader.name, vote)
	require.True(t, candidate.admitRaftMessage(followers[0].name, vote))
	vote.CandidateBootId++
	require.False(t, candidate.admitRaftMessage(followers[0].name, vote))
}
