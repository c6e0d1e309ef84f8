package raftadapter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestNumbersInThePeerProtocolAndTheLogAreStable(t *testing.T) {
	require.Equal(t, []MessageType{3, 4, 5, 6, 7, 8, 9, 14, 15, 16, 17, 18}, []MessageType{
		MessageAppend, MessageAppendResponse, MessageVote, MessageVoteResponse, MessageSnapshot, MessageHeartbeat, raftpb.MsgHeartbeatResp,
		MessageHandover, MessageRead, raftpb.MsgReadIndexResp, MessagePreVote, raftpb.MsgPreVoteResp,
	})
	require.Equal(t, []raftpb.EntryType{0, 1}, []raftpb.EntryType{raftpb.EntryNormal, raftpb.EntryConfChange})
	require.Equal(t, []ChangeType{0, 1, 2, 3}, []ChangeType{ChangeAddVoter, ChangeRemove, ChangeMetadata, ChangeAddLearner})
}

func TestOnlyTheInjectedTimerStartsACampaign(t *testing.T) {
	n := startNode(3)
	n.receive(MessageHeartbeat, 2, &peerpb.RaftMessage{})
	n.advanceTime(n.election.campaignAt.Sub(n.now))
	require.Empty(t, n.takeSent(MessagePreVote))
	n.advanceTime(actor.TickInterval)
	require.Len(t, n.takeSent(MessagePreVote), 2)
}

func TestFollowerThatIsNeverTickedVotesOnceItForgetsItsLeader(t *testing.T) {
	n := startNode(3)
	n.receive(MessageHeartbeat, 2, &peerpb.RaftMessage{})
	for expectedCount := range 2 {
		n.advanceTime(testTimeout * 2 / 5)
		n.receive(MessagePreVote, 3, &peerpb.RaftMessage{Term: testTerm + 1, LogTerm: 1, Index: 1})
		n.syncOnce()
		require.Len(t, n.takeSent(raftpb.MsgPreVoteResp), expectedCount)
	}
}

func TestVoteRequestsVotesAndAcknowledgementsWaitForTheSync(t *testing.T) {
	for output, provoke := range map[MessageType]func(*testNode){
		MessageVote:         func(n *testNode) { n.receive(MessageHandover, 2, &peerpb.RaftMessage{}) },
		MessageVoteResponse: func(n *testNode) { n.receive(MessageVote, 2, &peerpb.RaftMessage{LogTerm: 1, Index: 1}) },
		MessageAppendResponse: func(n *testNode) {
			n.receive(MessageAppend, 2, &peerpb.RaftMessage{LogTerm: 1, Index: 1, Entries: []*peerpb.RaftEntry{{Term: testTerm, Index: 2}}})
		},
	} {
		n := startNode(3)
		provoke(n)
		require.Empty(t, n.takeSent(output), output)
		require.True(t, n.pendingWrite.NeedsSync, output)
		n.syncOnce()
		require.NotEmpty(t, n.takeSent(output), output)
	}
}

func TestEarlyStorageResponseAllowsApplyButIsNoAcknowledgement(t *testing.T) {
	n := startNode(3)
	n.winElection(t)
	data := []byte("x")
	require.True(t, n.Propose(data))
	data[0] = 'y' // Package regional reuses its buffer.
	n.receive(MessageAppendResponse, 2, &peerpb.RaftMessage{Index: 3})
	require.Empty(t, n.state, "the leader's unsynced copy must not count")
	n.receive(MessageAppendResponse, 3, &peerpb.RaftMessage{Index: 3})
	require.Equal(t, "x", n.state)
}

func TestHeartbeatCommitsNoEntryThatMayDiffer(t *testing.T) {
	for _, commit := range []uint64{2, 9} { // The library would apply index 2, and panic at index 9.
		n := startNode(3, "x")
		n.receive(MessageHeartbeat, 2, &peerpb.RaftMessage{Commit: commit})
		require.Empty(t, n.state)
		require.EqualValues(t, 2, n.LeaderID())
		rejections := n.takeSent(MessageAppendResponse)
		require.Len(t, rejections, 1)
		require.True(t, rejections[0].Reject)
		require.Equal(t, commit, rejections[0].Index)
	}
}

func TestRejectedMatchIndexIsResetWithoutASmallerQuorum(t *testing.T) {
	n := startNode(4)
	n.winElection(t)
	require.True(t, n.Propose([]byte("x")))
	n.syncOnce()
	n.receive(MessageAppendResponse, 2, &peerpb.RaftMessage{Index: 3})
	n.receive(MessageAppendResponse, 3, &peerpb.RaftMessage{Index: 2})
	last := n.LastPosition()

	n.receive(MessageAppendResponse, 3, &peerpb.RaftMessage{Index: 2, Reject: true, RejectHint: 1})
	require.Equal(t, Progress{MemberID: 3}, n.GetProgress(3))
	require.Empty(t, n.state, "two of four members have the entry")
	require.Equal(t, last, n.LastPosition(), "a reset must not be logged")
	n.receive(MessageAppendResponse, 3, &peerpb.RaftMessage{Index: 3})
	require.Equal(t, "x", n.state)
}

// The entry was committed before a restart, but a commit index is saved only with a later write.
func TestSoleVoterConfirmsNoReadBeforeACommitInItsTerm(t *testing.T) {
	n := startNode(1, "x")
	n.winElection(t)
	var readStates []string
	n.ReadIndex(func(confirmed bool) {
		require.True(t, confirmed)
		readStates = append(readStates, n.state)
	})
	const learnerID = 2
	n.receive(MessageRead, learnerID, &peerpb.RaftMessage{Entries: []*peerpb.RaftEntry{{Data: []byte("request")}}})
	require.Empty(t, readStates)
	require.Empty(t, n.takeSent(raftpb.MsgReadIndexResp))

	n.syncOnce()
	require.Equal(t, []string{"x"}, readStates)
	responses := n.takeSent(raftpb.MsgReadIndexResp)
	require.Len(t, responses, 1)
	require.EqualValues(t, 3, responses[0].Index)
}

func TestLeaderOfALaterTimelineReplacesCommittedEntries(t *testing.T) {
	n := startNode(3, "x", "y")
	n.receive(MessageHeartbeat, 2, &peerpb.RaftMessage{Term: 1, Commit: 3})
	term := uint64(raftlog.Term(1).AddTimelines(1))
	// The library would acknowledge index 3 for each of these messages.
	n.receive(MessageAppend, 2, &peerpb.RaftMessage{Term: term, LogTerm: 1, Index: 1, Entries: []*peerpb.RaftEntry{{Term: 1, Index: 2, Data: []byte("x")}}})
	n.receive(MessageSnapshot, 2, &peerpb.RaftMessage{Term: term, Snapshot: &peerpb.RaftSnapshot{Term: 1, Index: 1}})
	n.syncOnce()
	responses := n.takeSent(MessageAppendResponse)
	require.Len(t, responses, 1)
	require.True(t, responses[0].Reject)
	require.Equal(t, "xy", n.state, "neither message proves a conflict")

	n.receive(MessageSnapshot, 2, &peerpb.RaftMessage{Term: term, Snapshot: &peerpb.RaftSnapshot{Term: term, Index: 2, Data: []byte("z")}})
	n.syncOnce()
	require.Equal(t, "z", n.state)
	require.EqualValues(t, 2, n.takeSent(MessageAppendResponse)[0].Index)
}

// Before its first commit, a leader has only a snapshot of an earlier timeline.
func TestFollowerAcknowledgesASnapshotOfAnEarlierTimeline(t *testing.T) {
	term := uint64(raftlog.Term(1).AddTimelines(1))
	for name, test := range map[string]struct {
		rejectedEntries []*peerpb.RaftEntry
		snapshot        *peerpb.RaftSnapshot
	}{
		"equal at the commit index": {nil, &peerpb.RaftSnapshot{Term: 1, Index: 3, Data: []byte("xy")}},
		"conflicting snapshot":      {nil, &peerpb.RaftSnapshot{Term: 2, Index: 3, Data: []byte("xz")}},
		"conflicting append":        {[]*peerpb.RaftEntry{{Term: term, Index: 2}}, &peerpb.RaftSnapshot{Term: 1, Index: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNode(3, "x", "y")
			n.receive(MessageHeartbeat, 2, &peerpb.RaftMessage{Term: 1, Commit: 3})
			n.receive(MessageAppend, 2, &peerpb.RaftMessage{Term: term, LogTerm: 1, Index: 1, Entries: test.rejectedEntries})
			require.True(t, n.takeSent(MessageAppendResponse)[0].Reject)
			require.Equal(t, "xy", n.state)

			n.receive(MessageSnapshot, 2, &peerpb.RaftMessage{Term: term, Snapshot: test.snapshot})
			n.syncOnce()
			responses := n.takeSent(MessageAppendResponse)
			require.Len(t, responses, 1)
			require.False(t, responses[0].Reject)
			require.Equal(t, test.snapshot.Index, responses[0].Index)
			require.Equal(t, string(test.snapshot.Data), n.state)
		})
	}
}

func TestDeactivationDropsTheVoteOfAWriteInProgress(t *testing.T) {
	n := startNode(3)
	n.receive(MessageVote, 2, &peerpb.RaftMessage{LogTerm: 1, Index: 1})
	write := n.TakeWrite()
	n.Deactivate()
	n.CompleteWrite(write)
	require.Empty(t, n.sent)
}

func TestBurstOfHeartbeatResponsesCausesOneAppend(t *testing.T) {
	n := startNode(3)
	n.winElection(t)
	for range 2 {
		n.advanceTime(n.HeartbeatInterval())
		n.sent = nil
		for range 100 {
			n.receive(raftpb.MsgHeartbeatResp, 2, &peerpb.RaftMessage{})
		}
		require.Len(t, n.takeSent(MessageAppend), 1)
	}
}

// A member with a restored disk may already have voted in the term that it adopts.
func TestMemberCastsNoVoteInAnAdoptedTerm(t *testing.T) {
	for _, adoptedTerm := range []uint64{1, testTerm} {
		n := startNode(3)
		n.RestartWithoutVote(1, raftlog.Term(adoptedTerm), 1)
		for _, term := range []uint64{adoptedTerm, adoptedTerm + 1} {
			n.receive(MessageVote, 2, &peerpb.RaftMessage{Term: term, LogTerm: 1, Index: 1})
			n.syncOnce()
			require.Equal(t, term == adoptedTerm, n.takeSent(MessageVoteResponse)[0].Reject)
		}
	}
}

func TestAbandonCampaignDemotesALeaderOnlyAfterAPause(t *testing.T) {
	for pause, expectedLeading := range map[time.Duration]bool{0: true, 3 * testTimeout: false} {
		n := startNode(1)
		n.winElection(t)
		n.syncOnce()
		n.advanceTime(10 * testTimeout)
		n.now = n.now.Add(pause)
		n.AbandonCampaign()
		n.runWithoutSync()
		require.Equal(t, expectedLeading, n.Role() == RoleLeader, "after a pause of %v", pause)
	}
}
