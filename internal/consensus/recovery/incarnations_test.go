package recovery

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

// newRestartedMember has a marker, in which each member of three has the incarnation 1.
func newRestartedMember() *testMember {
	m := newTestMember("a", "b", "c")
	m.options.Marker = Marker{Incarnation: 1, Incarnations: Incarnations{"a": 1, "b": 1, "c": 1}}
	m.Machine = New(m.options)
	return m
}

// setProof makes a reply that of a peer with proof, which knows what this member knows.
func (m *testMember) setProof(proof Proof) func(*Reply) {
	return func(reply *Reply) { reply.Proof, reply.Incarnations = proof, maps.Clone(m.Incarnations()) }
}

func TestMarkerNeedsACurrentPeerThatRemembersIncarnations(t *testing.T) {
	m := newRestartedMember()
	m.receiveReply("b", m.setProof(ProofNone))
	m.ReceiveQuery(m.local, m.now, "c", Query{Incarnations: Incarnations{"b": 2}})
	m.receiveReply("b", m.setProof(ProofCurrent), func(reply *Reply) { reply.Incarnations["b"] = 1 })
	require.False(t, m.IsActive())

	m.receiveReply("b", m.setProof(ProofIncarnations))
	require.Equal(t, []Activate{{RuleMarker, 1, 0}}, listActions[Activate](m))
	require.True(t, m.IsHistoryProven())
}

func TestMarkerIsSavedBeforeAnIncarnationIsAcknowledged(t *testing.T) {
	m := newRestartedMember()
	actions := m.ReceiveQuery(m.local, m.now, "b", Query{Incarnations: Incarnations{"b": 2}})
	require.Equal(t, SaveMarker{Marker{Incarnation: 1, Incarnations: Incarnations{"a": 1, "b": 2, "c": 1}}}, actions[0])
}

func TestNoMarkerIsSavedBeforeRecovery(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.receiveReply("b", m.setProof(ProofCurrent))
	m.receiveReply("c", m.setProof(ProofCurrent))
	m.receiveReply("b", m.setProof(ProofCurrent), func(reply *Reply) { reply.Incarnations["b"] = 2 })
	require.Empty(t, listActions[SaveMarker](m))
}

func TestRaftMessageNeedsTheLatestIncarnationsOfBothEnds(t *testing.T) {
	m := newRestartedMember()
	m.receiveReply("b", m.setProof(ProofCurrent))
	isAdmitted, actions := m.AdmitMessage("b", 1, 1, Incarnations{"c": 2})
	require.True(t, isAdmitted)
	require.Contains(t, actions, AbandonCampaign{}, "the campaign may have a vote of c's first incarnation")
	isAdmitted, _ = m.AdmitMessage("c", 1, 1, nil)
	require.False(t, isAdmitted)
	isAdmitted, _ = m.AdmitMessage("b", 1, 2, nil)
	require.False(t, isAdmitted)
}

func TestOneRoundWithoutProofLeavesTheHistoryProven(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.Machine = New(m.options) // The first round chooses the incarnation.
	for _, proof := range []Proof{ProofNone, ProofNone, ProofCurrent} {
		require.False(t, m.IsActive())
		m.receiveReply("b", m.setProof(proof))
		m.receiveReply("c", m.setProof(ProofCurrent))
	}
	require.True(t, m.IsHistoryProven())
}

func TestMemberBelowItsFloorIsNotCurrent(t *testing.T) {
	m, entry := newTestMember("a", "b", "c"), raftlog.Position{Term: testTerm, Index: 11}
	m.rejoin(entry, testTerm)
	require.Equal(t, ProofIncarnations, m.getProof(m.local))
	m.local.Last = entry
	require.Equal(t, ProofCurrent, m.getProof(m.local))
}

func TestRejoinEntryOfAnEarlierTimelineProvesNothing(t *testing.T) {
	m := newTestMember("a", "b", "c")
	m.rejoin(raftlog.Position{Term: testTerm, Index: 11}, raftlog.Term(testTerm).AddTimelines(1))
	require.True(t, m.IsActive())
	require.False(t, m.IsHistoryProven())
}

func TestFollowerTakesOverTheStateOfItsLeader(t *testing.T) {
	m := newRestartedMember()
	m.receiveReply("b", m.setProof(ProofCurrent))
	m.ObserveLeader(testTerm, false)
	require.False(t, m.IsHistoryProven())
	m.ObserveLeader(testTerm, true)
	m.ObserveLeader(testTerm, false) // A delayed message.
	require.True(t, m.IsHistoryProven())
}

func TestRepliesToAnotherProcessAreReported(t *testing.T) {
	m := newRestartedMember()
	m.tick()
	for expectedCount := range 2 {
		m.receiveReply("b")
		m.receiveReply("c", func(reply *Reply) { reply.Nonce = m.BootID() - 1 })
		require.Len(t, listActions[ReportDuplicate](m), expectedCount)
		m.now = m.now.Add(duplicateReportInterval)
	}
	require.Equal(t, []ReportDuplicate{{"c"}}, listActions[ReportDuplicate](m))
}
