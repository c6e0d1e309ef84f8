package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

func (m *testMember) receiveLastProof(from string, proof LastProof) {
	m.receiveReply(from, func(reply *Reply) { reply.Term, reply.Proof, reply.LastProof = m.local.Term, ProofIncarnations, proof })
}

func TestLastProofOfAnEarlierTimelineDoesNotCount(t *testing.T) {
	expired := newExpiredMarker()
	expired.VoteFloor = raftlog.Position{Term: testPosition.Term.AddTimelines(1), Index: testPosition.Index + 1}
	m := newLeaderAfterStop(expired, expired.VoteFloor)
	m.receiveLastProof("b", LastProof{Incarnation: 2, Last: testPosition}) // That number is above the one that b has had since.
	require.False(t, m.HasEveryEntry(m.local))
	m.receiveLastProof("b", LastProof{Incarnation: 1, Last: expired.VoteFloor})
	require.True(t, m.HasEveryEntry(m.local))
}

func TestRebootedLeaderHasEveryEntryByTheLastProofsOfTheOthers(t *testing.T) {
	for last, expected := range map[raftlog.Position]bool{testPosition: true, {Term: testPosition.Term.AddTimelines(1), Index: 1}: false} {
		m := newLeaderAfterStop(Marker{}, last)
		for _, node := range []string{"b", "c"} {
			m.receiveLastProof(node, LastProof{Incarnation: 1, Last: testPosition})
		}
		require.Equal(t, expected, m.HasEveryEntry(m.local), "elected with %v", last)
	}
}

func TestNewProofForgetsTheIncarnationsOfAnExpiredMarker(t *testing.T) {
	expired := newExpiredMarker()
	expired.Incarnations["b"] = 9
	m := newLeaderAfterStop(expired, testPosition)
	m.ReceiveQuery(m.local, m.now, "b", Query{Incarnations: Incarnations{"b": 2}})
	m.ObserveLeader(m.local.Term, true)
	m.ObserveLeader(m.local.Term+1, false)
	require.EqualValues(t, 2, m.getLastProof().EarlierIncarnations["b"])
}
