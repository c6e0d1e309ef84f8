package recovery

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	testTimeout = time.Second
	testTerm    = 5
)

var testPosition = raftlog.Position{Term: testTerm, Index: 10}

// testMember is node "a" of a group, with the ID 1. It records the machine's actions.
type testMember struct {
	*Machine
	local   Local
	now     clock.Instant
	actions []Action
}

func newTestMember(nodes ...string) *testMember {
	membership := Membership{Index: 1}
	for i, node := range nodes {
		membership.Members = append(membership.Members, Member{ID: uint64(i + 1), Node: node})
	}
	m := &testMember{
		Machine: New(Options{
			Node: "a", Random: rand.New(rand.NewPCG(1, 1)), ElectionTimeout: testTimeout, ListConfiguredNodes: func() []string { return nodes },
		}),
		local: Local{MemberID: 1, Term: testTerm, Commit: testPosition.Index, Last: testPosition, Applied: testPosition, Membership: membership},
		now:   clock.Instant(time.Hour),
	}
	m.beginIncarnation(testTerm) // This replaces the round in which a member chooses its number.
	return m
}

func (m *testMember) tick() { m.actions = append(m.actions, m.Tick(m.local, m.now)...) }

// receiveReply delivers the reply of an intact peer that has this member's state, as changed by edits.
func (m *testMember) receiveReply(from string, edits ...func(*Reply)) {
	reply := Reply{Nonce: m.round.nonce, Term: testTerm, Last: testPosition, Membership: m.local.Membership}
	m.setProof(ProofCurrent)(&reply)
	for _, edit := range edits {
		edit(&reply)
	}
	m.actions = append(m.actions, m.ReceiveReply(m.local, m.now, from, reply)...)
}

func markLeader(reply *Reply) { reply.IsLeader = true }

// rejoin requests a rejoin entry, and reports it as committed at entry in commitTerm.
func (m *testMember) rejoin(entry raftlog.Position, commitTerm raftlog.Term, edits ...func(*Reply)) {
	m.receiveReply("b", markLeader)
	membership := Membership{Index: entry.Index, Members: slices.Clone(m.local.Membership.Members)}
	membership.Members[0].RejoinRequestID, membership.Members[0].RejoinTerm = m.joinRequestID, entry.Term
	m.receiveReply("b", slices.Insert(edits, 0, func(reply *Reply) { reply.Membership, reply.Committed = membership, CommittedEntry{entry, commitTerm} })...)
}

func listActions[Kind Action](m *testMember) (matches []Kind) {
	for _, action := range m.actions {
		if match, isMatch := action.(Kind); isMatch {
			matches = append(matches, match)
		}
	}
	return matches
}

func TestTwoRoundsSetTheTermAndTheFloor(t *testing.T) {
	m, longest := newTestMember("a", "b", "c"), raftlog.Position{Term: 6, Index: 12}
	for range 2 {
		require.False(t, m.IsActive())
		m.receiveReply("b", func(reply *Reply) { reply.Term, reply.Last = 6, longest })
		m.receiveReply("c", func(reply *Reply) { reply.Term = 7 })
	}
	require.Equal(t, []Activate{{RuleAllReplies, 1, 7}}, listActions[Activate](m))
	require.False(t, m.MayCampaign(m.local))
	require.False(t, m.MaySupport(m.local, testPosition))
	require.True(t, m.MaySupport(m.local, longest))
}

// A snapshot is loaded between New and the first Tick, which can take a minute.
func TestRejoinTimeoutCountsFromTheFirstQuery(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.tick()
	m.receiveReply("b", markLeader)
	require.Empty(t, listActions[SendJoinRequest](m))

	m.now = m.now.Add(testTimeout + 2*rejoinDelay)
	m.receiveReply("b", markLeader)
	require.Len(t, listActions[SendJoinRequest](m), 1, "c has not answered within the timeout")
}

func TestRejoinedMemberDoesNotCampaignBeforeItHasTheRejoinEntry(t *testing.T) {
	m, entry := newTestMember("a", "b", "c"), raftlog.Position{Term: testTerm, Index: 11}
	m.rejoin(entry, testTerm)
	require.True(t, m.IsActive())
	require.False(t, m.MayCampaign(m.local))
	m.local.Last = entry
	require.True(t, m.MayCampaign(m.local))
}

// A leader may have won a term between the two with the member's forgotten vote.
func TestRejoinAdoptsTheTermThatCommittedItsEntry(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.rejoin(raftlog.Position{Term: testTerm, Index: 11}, testTerm+2)
	require.Equal(t, []Activate{{RuleRejoin, 1, testTerm + 2}}, listActions[Activate](m))
}

func TestRejoinDiscardsAStoreFromAHigherTimeline(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.local.Term = m.local.Term.AddTimelines(1)
	m.local.Last.Term = m.local.Term
	m.tick()
	m.now = m.now.Add(testTimeout + 2*rejoinDelay)
	m.rejoin(raftlog.Position{Term: testTerm, Index: 11}, testTerm)
	require.Len(t, listActions[DiscardStore](m), 1)
	require.False(t, m.IsActive())
}

func TestMemberWithEmptyLogNeitherVotesNorIsAttested(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.local = Local{MemberID: 1, Membership: m.local.Membership}
	m.rejoin(testPosition, testTerm)
	require.True(t, m.IsActive())
	require.False(t, m.MaySupport(m.local, testPosition))
	m.AttestStopped([]string{"a", "b", "c"}, m.now)
	m.tick()
	require.True(t, m.IsJoining(m.local))
	require.False(t, m.MaySupport(m.local, testPosition))
}

func TestVoteIsForOneStartOfItsCandidate(t *testing.T) {
	m := newTestMember("a", "b", "c")
	require.True(t, m.RecordCampaign("b", testTerm, 7, m.local.Last))
	require.False(t, m.RecordCampaign("b", testTerm, 8, m.local.Last))
	require.EqualValues(t, 7, m.GetCandidateBootID("b"))
	require.True(t, m.RecordCampaign("b", testTerm+1, 8, m.local.Last))
}

// A node that is not a member may pass on what it heard before the group was initialized again.
func TestMembershipOfAnotherLineageIsForgotten(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.receiveReply("spare", func(reply *Reply) {
		reply.Membership, reply.Committed.Position = Membership{Index: 99, Lineage: 1}, raftlog.Position{Term: 9, Index: 99}
	})
	m.local.Membership.Lineage = 2
	require.False(t, m.IsJoining(m.local))
	m.rejoin(raftlog.Position{Term: testTerm, Index: 11}, testTerm, func(reply *Reply) { reply.Membership.Lineage = 2 })
	require.True(t, m.IsActive())
}

func TestAllRepliesWithADiskFromALaterTimelineAreUnproven(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.local.Term = m.local.Term.AddTimelines(1)
	for range 4 {
		m.receiveReply("b", m.setProof(ProofCurrent))
		m.receiveReply("c", m.setProof(ProofCurrent))
	}
	require.True(t, m.IsActive())
	require.False(t, m.IsHistoryProven())
}

func TestUnprovenMemberLeavesTheTimelineOfItsLeader(t *testing.T) {
	m := newTestMember("a", "b", "c")
	for range 4 {
		m.receiveReply("b", m.setProof(ProofCurrent))
		m.receiveReply("c", m.setProof(ProofNone))
	}
	require.Greater(t, listActions[Activate](m)[0].Term.Timeline(), m.local.Term.Timeline())
}

func TestUnprovenVoteMakesItsCandidateStartATimeline(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.rejoin(raftlog.Position{Term: testTerm, Index: 11}, testTerm)
	require.Empty(t, m.CheckCampaignTimeline(m.local))
	m.ObserveUnprovenVote()
	m.actions = m.CheckCampaignTimeline(m.local)
	require.Len(t, listActions[Activate](m), 1)
	require.False(t, m.IsHistoryProven())
}

func TestProvenCandidateWithoutAnEntryOfItsTimelineStartsAnother(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.rejoin(raftlog.Position{Term: testTerm, Index: 11}, testTerm)
	m.local.Term = m.local.Term.AddTimelines(1)
	m.CheckCampaignTimeline(m.local)
	require.False(t, m.IsHistoryProven())
}

func TestProofCoversNoHigherTimeline(t *testing.T) {
	m, higher := newTestMember("a", "b", "c"), raftlog.Position{Term: raftlog.Term(testTerm).AddTimelines(1), Index: 3}
	m.rejoin(raftlog.Position{Term: testTerm, Index: 11}, testTerm)
	m.RecordCampaign("b", higher.Term+1, 7, higher)
	require.True(t, m.IsHistoryProven())
	require.False(t, m.IsVoteProven(m.local, "b"))

	m = newTestMember("a", "b", "c")
	for range 4 {
		m.receiveReply("b", m.setProof(ProofCurrent), func(reply *Reply) { reply.Term, reply.Last = higher.Term, higher })
		m.receiveReply("c", m.setProof(ProofCurrent))
	}
	require.True(t, m.IsActive())
	require.False(t, m.IsHistoryProven())
}
