package recovery

// A marker expires because another history may have served meanwhile, and not because its member has forgotten anything.
// So a group whose processes were merely stopped for long is unproven, but has lost no entry of its own history. Its
// leader can show that: each voter keeps its last proof, which bounds what it has acknowledged while it was proven.
//
// If the leader's log covers the last proofs of a majority, none of which is superseded, that majority would have resumed
// by its markers and elected it. So it has every committed entry. That changes no rule of recovery: the state machine
// must still handle the unproven history, and find out whether another one has served. spec/continuation.pml is the model.
//
// Positions and incarnations are comparable only within a timeline: a group that has lost every marker draws its numbers again.

import (
	"maps"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

// LastProof is what a member without a proof knows of the time when it had one. The zero value stands for none.
type LastProof struct {
	// Incarnation had the proof.
	Incarnation Incarnation
	// Last is at or beyond each entry that the member may have acknowledged to a proven leader.
	Last raftlog.Position
	// EarlierIncarnations has, for each node, the highest number that the member knew at the start of that proof or of its process,
	// or has seen superseded since.
	EarlierIncarnations Incarnations
}

// lastProofState is in the memory of one process.
type lastProofState struct {
	LastProof
	// isCurrent is set while the member has the proof. Last is then only its vote floor.
	isCurrent bool
	candidacy candidacy
}

// candidacy describes the member when it last counted a vote, and so a leader at its election.
type candidacy struct {
	last       raftlog.Position
	membership Membership
}

func (m *Machine) loadLastProof() {
	marker := m.options.Marker
	if !m.hasMarker {
		marker = m.options.ExpiredMarker
	}
	m.lastProof.EarlierIncarnations = Incarnations{}
	if marker.Incarnation != 0 && !marker.IsHistoryUnproven {
		if m.startProof(marker); !m.hasMarker {
			m.endProof()
		}
	}
}

// updateLastProof follows each change of the marker, and precedes any change of the log by an unproven leader.
func (m *Machine) updateLastProof() {
	if !m.marker.IsHistoryUnproven {
		m.startProof(m.marker)
	} else if m.lastProof.isCurrent {
		m.endProof()
	}
}

func (m *Machine) startProof(marker Marker) {
	if !m.lastProof.isCurrent {
		clear(m.lastProof.EarlierIncarnations)
		maps.Copy(m.lastProof.EarlierIncarnations, marker.Incarnations)
	}
	m.lastProof.Incarnation, m.lastProof.isCurrent, m.lastProof.Last = marker.Incarnation, true, marker.VoteFloor
}

// endProof keeps a vote floor that the log has not reached, because that stands for entries which the member has forgotten.
func (m *Machine) endProof() {
	m.lastProof.isCurrent = false
	if last := m.options.GetLastPosition(); m.lastProof.Last.IsBehind(last) {
		m.lastProof.Last = last
	}
}

func (m *Machine) getLastProof() LastProof {
	if m.lastProof.isCurrent || m.lastProof.Incarnation == 0 {
		return LastProof{}
	}
	return LastProof{m.lastProof.Incarnation, m.lastProof.Last, maps.Clone(m.lastProof.EarlierIncarnations)}
}

// recordCandidacy precedes the count of a vote.
func (m *Machine) recordCandidacy(local Local) {
	m.lastProof.candidacy = candidacy{local.Last, local.Membership}
}

// HasEveryEntry reports whether an unproven leader's log has every entry that its last proven history has committed.
// It reads the replies to QueryMembers.
func (m *Machine) HasEveryEntry(local Local) bool {
	if !local.IsLeader {
		return false
	}
	elected, proofs := m.lastProof.candidacy, map[string]LastProof{m.options.Node: m.getLastProof()}
	for node, reply := range m.lastReplies {
		// In this term, the sender follows an earlier leader again only as another incarnation. Guard LAST_PROOF_TERM
		if reply.Term == local.Term && maps.Equal(reply.Incarnations, m.marker.Incarnations) {
			proofs[node] = reply.LastProof
		}
	}
	maps.DeleteFunc(proofs, func(_ string, proof LastProof) bool {
		return proof.Last.Term.Timeline() != elected.last.Term.Timeline() // Guard LAST_PROOF_TIMELINE
	})
	return elected.membership.HasMajority(func(node string) bool { // Guard LAST_PROOF_MAJORITY
		proof := proofs[node]
		for _, witness := range proofs {
			if witness.EarlierIncarnations[node] > proof.Incarnation { // Guard LAST_PROOF_INCARNATION
				return false
			}
		}
		return proof.Incarnation != 0 && !elected.last.IsBehind(proof.Last) // Guard LAST_PROOF_POSITION
	})
}
