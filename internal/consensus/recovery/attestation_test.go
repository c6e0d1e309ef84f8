package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

// runWithReplies lets each of nodes answer, as a rebooted member, for duration.
func (m *testMember) runWithReplies(duration time.Duration, nodes ...string) {
	m.runWithEditedReplies(duration, nodes, func(string, *Reply) {})
}

func (m *testMember) runWithEditedReplies(duration time.Duration, nodes []string, editReply func(node string, reply *Reply)) {
	for end := m.now.Add(duration); m.now < end; m.now = m.now.Add(testTimeout / 10) {
		m.tick()
		for _, node := range nodes {
			m.receiveReply(node, m.setProof(ProofNone), func(reply *Reply) {
				reply.IsLeaderless = true
				editReply(node, reply)
			})
		}
	}
}

func TestMissingNodeBlocksAnUnprovenHistoryUntilItIsAttested(t *testing.T) {
	for name, editMember := range map[string]func(*testMember){
		"member":                 func(*testMember) {},
		"only in the file":       func(m *testMember) { m.local.Membership.Members = m.local.Membership.Members[:2] },
		"only in the membership": func(m *testMember) { m.options.ListConfiguredNodes = func() []string { return []string{"a", "b"} } },
	} {
		m := newTestMember("a", "b", "c")
		editMember(m)
		m.AttestStopped([]string{"c"}, m.now.Add(-AttestationLifetime))
		m.AttestStopped([]string{"a", "b"}, m.now)
		m.runWithReplies(time.Minute, "b")
		require.False(t, m.IsActive(), name)
		require.Equal(t, []string{"c"}, m.ListAwaitedNodes(m.local, m.now), name)

		m.AttestStopped([]string{"c"}, m.now)
		m.runWithReplies(2*testTimeout, "b")
		require.True(t, m.IsActive(), name)
		require.False(t, m.IsHistoryProven(), name)
	}
}

func TestAttestationDeposesNoLeader(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.AttestStopped([]string{"c"}, m.now)
	m.runWithEditedReplies(2*MissingMemberTimeout, []string{"b"}, func(_ string, reply *Reply) { markLeader(reply) })
	require.False(t, m.IsActive())
}

func TestCopiedOrReplacedStoreBlocksAnUnprovenHistoryUntilItIsAttested(t *testing.T) {
	for name, test := range map[string]struct {
		node      string
		editState func(*testMember, *Reply)
	}{
		"own copy":   {"a", func(m *testMember, _ *Reply) { m.local.IsStoreForeign = true }},
		"other copy": {"c", func(_ *testMember, reply *Reply) { reply.IsStoreUnverified = true }},
		"replaced store": {"c", func(m *testMember, reply *Reply) {
			reply.JoinID, m.local.Membership.Members[2].RejoinRequestID = 3, minJoinRequestID
		}},
	} {
		m := newTestMember("a", "b", "c")
		editReply := func(node string, reply *Reply) {
			if node == "c" {
				test.editState(m, reply)
			}
		}
		m.runWithEditedReplies(time.Minute, []string{"b", "c"}, editReply)
		require.False(t, m.IsActive(), name)
		require.Equal(t, []string{test.node}, m.ListUnverifiedNodes(m.local, m.now), name)

		m.AttestStopped([]string{test.node}, m.now)
		m.runWithEditedReplies(testTimeout, []string{"b", "c"}, editReply)
		require.True(t, m.IsActive(), name)
	}
}

func TestCopiedStoreRecoversOnlyThroughARejoinEntry(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.local.IsStoreForeign = true
	for range 4 {
		m.receiveReply("b")
		m.receiveReply("c")
	}
	require.False(t, m.IsActive())
	m.rejoin(laterPosition, laterPosition.Term)
	require.True(t, m.IsHistoryProven())
}

func TestOnlyTheRejoinOfAnotherProcessMarksAStoreForeign(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.rejoin(laterPosition, laterPosition.Term)
	require.Empty(t, listActions[MarkStoreForeign](m))

	m = newTestMember("a", "b", "c")
	membership := Membership{Index: laterPosition.Index, Members: slices.Clone(m.local.Membership.Members)}
	membership.Members[0].RejoinRequestID = minJoinRequestID
	m.receiveReply("b", func(reply *Reply) { reply.Membership, reply.Committed.Position = membership, laterPosition })
	require.Len(t, listActions[MarkStoreForeign](m), 1)
}

func TestMemberDoesNotWaitForAnElectionThatNeedsAnEmptyLog(t *testing.T) {
	m := newTestMember("a", "b", "c", "d", "e")
	m.AttestStopped([]string{"e"}, m.now)
	m.runWithEditedReplies(2*MissingMemberTimeout, []string{"b", "c", "d"}, func(node string, reply *Reply) {
		if reply.Proof = ProofIncarnations; node == "d" {
			reply.Last.Index, reply.IsLeaderless = 0, false
		}
	})
	require.True(t, m.IsActive())
}

func TestTimeBeforeAnAttestationCountsTowardTheTimeout(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.runWithReplies(2*testTimeout, "b")
	m.AttestStopped([]string{"c"}, m.now)
	m.runWithReplies(testTimeout/4, "b")
	require.True(t, m.IsActive())
}

func TestYieldedMemberResumesOnlyOnceItsPreferredLeaderIsDeleted(t *testing.T) {
	m := newTestMember("a")
	m.options.ListConfiguredNodes = func() []string { return []string{"a", "b"} }
	runWhileYieldingTo := func(node string) {
		for range 20 * MissingMemberTimeout / testTimeout {
			m.YieldTo([]string{node}, m.now)
			m.runWithReplies(testTimeout / 10)
		}
	}
	otherTerm := raftlog.Term(testTerm).AddTimelines(1)
	m.receiveReply("b", markLeader, func(reply *Reply) {
		reply.Term, reply.Committed = otherTerm, CommittedEntry{raftlog.Position{Term: otherTerm, Index: 3}, otherTerm}
		reply.Membership = Membership{Index: 1, Members: []Member{{ID: 2, Node: "b"}}}
	})
	require.True(t, m.IsJoining(m.local))

	runWhileYieldingTo("b")
	require.False(t, m.IsJoining(m.local))
	require.False(t, m.IsActive())

	m.AttestStopped([]string{"b"}, m.now)
	runWhileYieldingTo("b")
	require.False(t, m.IsActive(), "an attestation replaced the configured majority")

	m.options.ListConfiguredNodes = func() []string { return []string{"a"} }
	runWhileYieldingTo("b")
	require.True(t, m.IsActive())
	require.False(t, m.IsHistoryProven())
}

func TestLeaderAccountsForANonMemberThatAnswersAfterTheMembers(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.runWithReplies(2*MissingMemberTimeout, "b", "c")
	require.True(t, m.IsActive())
	m.local.IsLeader, m.local.HasLeader = true, true
	m.options.ListConfiguredNodes = func() []string { return []string{"a", "b", "c", "spare"} }
	m.runWithReplies(2*MissingMemberTimeout, "b", "c")
	require.False(t, m.HasAccountedForEveryNode(m.local, m.now))

	nonce := m.round.nonce
	m.runWithReplies(testTimeout/10, "b", "c")
	m.ReceiveReply(m.local, m.now, "spare", Reply{Nonce: nonce, Proof: ProofNone})
	require.True(t, m.HasAccountedForEveryNode(m.local, m.now))
}
