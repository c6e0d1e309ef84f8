package recovery

// Without the rules tested here a group elects no leader, or elects one only through a
// recovery by majority, which discards its locks.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

var laterPosition = raftlog.Position{Term: testTerm, Index: testPosition.Index + 2}

func (m *testMember) answerQuery(t *testing.T) Reply {
	t.Helper()
	m.actions = m.ReceiveQuery(m.local, m.now, "b", Query{})
	replies := listActions[SendReply](m)
	require.Len(t, replies, 1)
	return replies[0].Reply
}

// receiveRemoval delivers the reply of the last member, which has applied its own removal.
func (m *testMember) receiveRemoval() (Membership, CommittedEntry) {
	members := m.local.Membership.Members
	membership := Membership{Index: laterPosition.Index, Members: slices.Clone(members[:len(members)-1])}
	committed := CommittedEntry{laterPosition, testTerm}
	m.receiveReply(members[len(members)-1].Node, func(reply *Reply) { reply.Membership, reply.Committed = membership, committed })
	return membership, committed
}

func TestLeaderlessMemberAdoptsTheCommitOfARemoval(t *testing.T) {
	m := newTestMember("a", "b")
	m.local.Last = laterPosition
	_, committed := m.receiveRemoval()
	require.Equal(t, []AdoptCommit{{committed}}, listActions[AdoptCommit](m))
}

// The querying member may have the entry, and no link to the only member that has applied it.
func TestReplyForwardsACommitThatTheMemberHasNotApplied(t *testing.T) {
	m := newTestMember("a", "b", "c")
	membership, committed := m.receiveRemoval()
	reply := m.answerQuery(t)
	require.Equal(t, membership, reply.Membership)
	require.Equal(t, committed, reply.Committed)
}

func TestUncommittedEntriesOfALearnerBlockNoCampaign(t *testing.T) {
	learner := newTestMember("a", "b")
	learner.local.Membership.Members[0].IsLearner, learner.local.Last = true, laterPosition
	reportedPosition := learner.answerQuery(t).Last

	voter := newTestMember("a", "b")
	voter.local.Membership.Members[1].IsLearner = true
	for range 4 {
		voter.receiveReply("b", func(reply *Reply) { reply.Last = reportedPosition })
	}
	require.True(t, voter.IsActive())
	require.True(t, voter.MayCampaign(voter.local))
}

func TestAttestationClearsTheVoteFloorOfAnActiveMember(t *testing.T) {
	m := newTestMember("a", "b", "c")
	for range 2 {
		m.receiveReply("b")
		m.receiveReply("c", func(reply *Reply) { reply.Last = laterPosition })
	}
	require.True(t, m.IsActive())
	require.False(t, m.MayCampaign(m.local))

	m.AttestStopped([]string{"c"}, m.now)
	m.runWithReplies(2*MissingMemberTimeout, "b")
	require.True(t, m.MayCampaign(m.local))
	require.False(t, m.IsHistoryProven())
}

// The disk predates a growth of the group, whose other nodes may still serve.
func TestRestoredFounderWaitsForAMajorityOfTheConfiguredNodes(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.local.Membership.Members = m.local.Membership.Members[:1]
	for range 4 {
		m.tick()
	}
	require.False(t, m.IsActive())
	require.Equal(t, []string{"b", "c"}, m.ListAwaitedNodes(m.local, m.now))

	m.AttestStopped([]string{"b", "c"}, m.now)
	m.runWithReplies(2 * MissingMemberTimeout)
	require.False(t, m.IsActive(), "an attestation replaced the configured majority")

	m.runWithReplies(time.Second, "b")
	require.True(t, m.IsActive())
	require.False(t, m.IsHistoryProven())
}
