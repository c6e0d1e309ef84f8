package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

func newExpiredMarker() Marker {
	return Marker{Incarnation: 1, Incarnations: Incarnations{"a": 1, "b": 1, "c": 1}}
}

// newLeaderAfterStop returns an unproven leader that has started with expired, and was elected with a log up to last.
func newLeaderAfterStop(expired Marker, last raftlog.Position) *testMember {
	m := newTestMember("a", "b", "c")
	m.options.ExpiredMarker = expired
	m.Machine = New(m.options)
	m.activateWithoutMissingMembers(RuleMajority, m.local, m.now)
	m.local.Last = last
	m.CheckCampaignTimeline(m.local)
	m.local.Term, m.local.IsLeader = m.marker.AdoptedTerm+1, true
	return m
}

func TestLeaderHasEveryEntryOnlyByTheLastProofsOfAMajority(t *testing.T) {
	later := raftlog.Position{Term: testTerm, Index: testPosition.Index + 1}
	laterTimeline := raftlog.Position{Term: later.Term.AddTimelines(1), Index: later.Index} // An unproven leader starts one.
	unproven, belowFloor := newExpiredMarker(), newExpiredMarker()
	unproven.IsHistoryUnproven, belowFloor.VoteFloor = true, later
	withoutPeers := newExpiredMarker()
	withoutPeers.Incarnations = Incarnations{"a": 1}
	for name, c := range map[string]struct {
		expired   Marker
		last      raftlog.Position
		editReply func(*Reply)
		expected  bool
	}{
		"both were stopped":              {newExpiredMarker(), testPosition, func(*Reply) {}, true},
		"the leader has rebooted":        {Marker{}, testPosition, func(*Reply) {}, false},
		"the leader was unproven":        {unproven, testPosition, func(*Reply) {}, false},
		"the leader was below its floor": {belowFloor, testPosition, func(*Reply) {}, false},
		"another leader has written":     {newExpiredMarker(), laterTimeline, func(*Reply) {}, false},
		"the peer has rebooted":          {newExpiredMarker(), testPosition, func(r *Reply) { r.LastProof = LastProof{} }, false},
		"an unknown peer has rebooted":   {withoutPeers, testPosition, func(r *Reply) { r.LastProof = LastProof{} }, false},
		"the peer has a later entry":     {newExpiredMarker(), testPosition, func(r *Reply) { r.LastProof.Last = later }, false},
		"the peer is in an earlier term": {newExpiredMarker(), testPosition, func(r *Reply) { r.Term = testTerm }, false},
		"the leader has run elsewhere":   {newExpiredMarker(), testPosition, func(r *Reply) { r.LastProof.EarlierIncarnations["a"] = 2 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newLeaderAfterStop(c.expired, c.last)
			require.False(t, m.HasEveryEntry(m.local))
			m.receiveReply("b", func(reply *Reply) {
				reply.Term, reply.Proof, reply.LastProof = m.local.Term, ProofIncarnations, LastProof{1, testPosition, Incarnations{"a": 1}}
			}, c.editReply)
			require.Equal(t, c.expected, m.HasEveryEntry(m.local))
		})
	}
}

func TestLastProofHasTheIncarnationsThatWereSuperseded(t *testing.T) {
	m := newRestartedMember()
	m.receiveReply("b")
	for _, number := range []Incarnation{2, 3} {
		m.ReceiveQuery(m.local, m.now, "c", Query{Incarnations: Incarnations{"c": number}})
	}
	require.Zero(t, m.getLastProof())
	m.ObserveLeader(testTerm, false)
	require.Equal(t, LastProof{1, testPosition, Incarnations{"a": 1, "b": 1, "c": 2}}, m.getLastProof())
	m.ReceiveQuery(m.local, m.now, "c", Query{Incarnations: Incarnations{"a": 2}})
	require.Zero(t, m.getLastProof())
}
