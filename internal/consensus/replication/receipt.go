package replication

import (
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// logEnd is the last position of the log at a tick in which the member did not lead, and the first such tick.
type logEnd struct {
	position raftlog.Position
	seenAt   clock.Instant
}

func (m *Member) recordLogEnd(now clock.Instant) {
	if last := m.node.LastPosition(); m.node.Role() != raftadapter.RoleLeader && last != m.logEnd.position {
		m.logEnd = logEnd{last, now}
	}
}

// GetReceiptTime returns an instant at which this leader had every entry of earlier terms, or clock.Never.
// It may have applied the last of them only after its election.
func (m *Member) GetReceiptTime() clock.Instant {
	end := m.logEnd.position
	if m.node.HasEntry(end) && m.node.HasEntry(raftlog.Position{Term: m.node.HardState().Term, Index: end.Index + 1}) {
		return m.logEnd.seenAt
	}
	return clock.Never
}
