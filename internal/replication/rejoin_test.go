package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/vfs"
)

// eraseAndRejoin returns when the member is active, and has no log yet.
func (n *testNode) eraseAndRejoin() {
	n.fs, n.state = vfs.NewMemory(), ""
	n.startMember()
	for deadline := n.now.Add(time.Minute); !n.member.recovery.isActive; n.runFor(actor.TickInterval) {
		require.Less(n.t, n.now, deadline)
	}
	require.True(n.t, n.member.hasEmptyLog())
}

// requestVote returns the node's answers to a campaign of candidate in a later term.
func (n *testNode) requestVote(candidate *testNode, startID uint64) (answers []*peerpb.RaftMessage) {
	const term = 100
	n.inFlight = nil
	n.member.receiveRaftMessage(candidate.name, &peerpb.RaftMessage{
		Type: int32(raftpb.MsgVote), From: candidate.member.hardState.MemberID, To: n.member.hardState.MemberID,
		Term: term, LogTerm: term - 1, Index: 1000, CandidateStartId: startID,
		Context: []byte("CampaignTransfer"), // The library then ignores that there is a leader.
	})
	for n.member.Flush(); len(n.diskWork) > 0; n.diskWork = n.diskWork[1:] {
		n.diskWork[0]()
		n.member.Flush()
	}
	for _, envelope := range n.inFlight {
		if message := envelope.GetReplication().GetRaft(); message.GetType() == int32(raftpb.MsgVoteResp) {
			answers = append(answers, message)
		}
	}
	return answers
}

func TestErasedMemberKeepsItsIDAndItsLeader(t *testing.T) {
	g, leader, followers := startGroup(t)
	erased, term := followers[0], leader.member.Term()
	memberID := erased.member.hardState.MemberID
	require.True(t, leader.member.Propose([]byte("x")))
	g.runFor(exchangeTime)

	erased.eraseAndRejoin()
	g.runFor(time.Second)
	require.Equal(t, "x", erased.state)
	require.Equal(t, "follower", erased.member.GetStatus().State)
	require.Equal(t, memberID, erased.member.hardState.MemberID)
	require.Equal(t, term, leader.member.Term())
}

func TestMemberWithEmptyLogNeitherVotesNorIsAttested(t *testing.T) {
	_, _, followers := startGroup(t)
	erased := followers[0]
	erased.eraseAndRejoin()
	require.Empty(t, erased.requestVote(followers[1], 1))

	request := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AttestDiskCurrent{}}
	call := &peerpb.AdminCall{Request: request, Precondition: erased.member.getPrecondition(request)}
	require.ErrorContains(t, erased.member.attestDiskCurrent(call), "is empty")
}

func TestRejoinedMemberDoesNotCampaignBeforeItHasTheRejoinEntry(t *testing.T) {
	g, leader, followers := startGroup(t)
	node := followers[0]
	node.restartMember()
	node.member.sendJoinRequest(leader.name)
	node.isIsolated = true
	g.runFor(exchangeTime)
	node.member.receiveRecoveryReply(leader.name, &peerpb.RecoveryReply{Nonce: node.member.recovery.nonce, Membership: leader.member.Membership()})
	require.True(t, node.member.recovery.isActive)

	g.runFor(10 * time.Second)
	require.Equal(t, "recovering", node.member.GetStatus().State)
}

func TestVoteIsForOneStartOfItsCandidate(t *testing.T) {
	_, _, followers := startGroup(t)
	answers := followers[0].requestVote(followers[1], 7)
	require.Len(t, answers, 1)
	require.False(t, answers[0].Reject)
	require.EqualValues(t, 7, answers[0].CandidateStartId)
	require.Empty(t, followers[0].requestVote(followers[1], 8))
}

func TestAdoptedCommitIndexComesWithItsTerm(t *testing.T) {
	g, leader, followers := startGroup(t)
	member := followers[0].member
	require.True(t, leader.member.proposeMembershipChange(raftpb.ConfChangeUpdateNode, 0, leader.member.Membership()))
	g.runFor(actor.TickInterval)
	followers[0].isIsolated = true
	g.runFor(3 * time.Second)
	last, laterTerm := member.log.getLastPosition(), member.Term()+2
	require.Less(t, member.Applied().Index, last.Index)

	member.receiveRecoveryReply(leader.name, &peerpb.RecoveryReply{
		Nonce: member.recovery.nonce, Membership: leader.member.Membership(),
		Committed: &peerpb.CommittedEntry{Term: last.Term, Index: last.Index, CommitTerm: laterTerm},
	})
	member.Flush()
	require.Equal(t, last.Index, member.Membership().Index)
	require.Equal(t, laterTerm, member.Term())
}

// A leader that does not support rejoin entries adds a second member ID for the node.
func TestNodeWithSecondMemberIDReturnsToItsVotingOne(t *testing.T) {
	const secondID = minJoinRequestID
	g, leader, followers := startGroup(t)
	node := followers[0]
	votingID := node.member.hardState.MemberID
	node.restartMember()
	node.isIsolated, node.member.recovery.joinRequestID = true, secondID
	leader.member.proposeMember(&peerpb.Member{Id: secondID, Node: node.name, Learner: true})
	for range exchangeTime / actor.TickInterval {
		g.runFor(actor.TickInterval)
		node.member.receiveRecoveryReply(leader.name, &peerpb.RecoveryReply{Nonce: node.member.recovery.nonce, Membership: leader.member.Membership()})
	}
	node.restartMember()
	require.EqualValues(t, secondID, node.member.hardState.MemberID)

	node.isIsolated = false
	g.runFor(10 * time.Second)
	require.Equal(t, votingID, node.member.hardState.MemberID)
	require.Equal(t, "follower", node.member.GetStatus().State)
	require.Len(t, leader.member.Membership().Members, 3)
}

// A leader may have won a term between the two with the member's forgotten vote.
func TestRejoinAdoptsTheTermThatCommittedItsEntry(t *testing.T) {
	g, leader, followers := startGroup(t)
	erased, other := followers[0], followers[1]
	erased.fs, other.isIsolated = vfs.NewMemory(), true
	erased.startMember()
	g.runFor(exchangeTime)
	require.True(t, leader.member.changes.isPending)
	entryTerm := leader.member.Term()
	erased.isIsolated = true
	g.runFor(10 * time.Second)
	other.isIsolated = false
	g.runFor(10 * time.Second)
	require.Greater(t, leader.member.Term(), entryTerm)

	erased.member.receiveRecoveryReply(leader.name, &peerpb.RecoveryReply{
		Nonce: erased.member.recovery.nonce, Membership: leader.member.Membership(), Committed: leader.member.getNewestCommitted(),
	})
	require.True(t, erased.member.recovery.isActive)
	require.Equal(t, leader.member.Term(), erased.member.Term())
	require.EqualValues(t, reservedMemberID, erased.member.hardState.Vote)
}
