package replication

// An acceptor that restarts must learn of every revocation that it has confirmed. A read of
// the log shows them, but needs a leader. So does the state that the previous process had
// applied, which the marker identifies.

import (
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// resumeCatchUp raises the loaded commit index to the entry at which the previous process was caught up.
func (m *Member) resumeCatchUp() {
	entry, state := m.marker.value.CaughtUp, m.node.HardState()
	position := raftlog.NewPosition(entry.GetTerm(), entry.GetIndex())
	m.marker.isResumingCatchUp = entry != nil && m.node.HasEntry(position) && state.Commit <= position.Index && raftlog.Term(entry.CommitTerm) <= state.Term
	if m.marker.isResumingCatchUp && state.Commit < position.Index {
		m.node.RestartWithoutVote(state.MemberID, state.Term, position.Index)
	}
}

// TakeSupersession reports whether the member has found, since the last call, that another process may have acted under its name.
// The member applies no new entry until it has recovered again, which takes more than one Flush.
func (m *Member) TakeSupersession() (mayBeSuperseded bool) {
	if mayBeSuperseded, m.marker.mayBeSuperseded = m.marker.mayBeSuperseded, false; mayBeSuperseded {
		m.marker.isResumingCatchUp = false
	}
	return mayBeSuperseded
}

// SyncCatchUp must precede each report of the member's acceptor. It records isCaughtUp for
// the next process, and reports whether the acceptor may count as caught up.
func (m *Member) SyncCatchUp(isCaughtUp bool) bool {
	applied, recorded := m.Applied(), m.marker.value.CaughtUp
	switch {
	case m.marker.isResumingCatchUp:
		m.marker.isResumingCatchUp = uint64(applied.Index) < recorded.Index // Guard RESTART_CATCH_UP
		return !m.marker.isResumingCatchUp
	case isCaughtUp && raftlog.NewPosition(recorded.GetTerm(), recorded.GetIndex()) != applied:
		m.marker.value.CaughtUp = &peerpb.CommittedEntry{Term: uint64(applied.Term), Index: uint64(applied.Index), CommitTerm: m.Term()}
		m.marker.storeIfRecovered()
	case !isCaughtUp && recorded != nil:
		m.marker.value.CaughtUp = nil
		m.marker.storeIfRecovered()
	}
	return isCaughtUp
}
