package replication

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// raftHost implements raftadapter.Host, and keeps those methods out of Member's
// exported API.
type raftHost struct{ *Member }

func (h raftHost) SendMessage(message *peerpb.RaftMessage) { h.sendRaftMessage(message) }

func (h raftHost) MayApply(position raftlog.Position) bool {
	return !h.endApplySliceIfDue() && h.checkEarlyEntry(position)
}

func (h raftHost) ApplyEntry(position raftlog.Position, data []byte) {
	if position.Index <= h.early.last.Index {
		h.options.EarlyApply.CommitEntry(uint64(position.Index))
	} else if len(data) > 0 {
		h.options.StateMachine.Apply(uint64(position.Index), data)
	}
	// The first entry of a term is never a membership change.
	if !h.isLeader && h.node.Role() == raftadapter.RoleLeader && position.Term == h.node.HardState().Term &&
		h.admitsMachine(h.environment.Node().Name, h.getMachineIDs()) { // Guard LEAD_NAMED
		h.isLeader = true
		h.changes, h.early, h.notices = changeState{}, earlyState{}, noticeState{}
		h.environment.Logger().Info("became leader", "term", position.Term)
		h.options.StateMachine.SetLeadership(true)
	}
}

func (h raftHost) ApplyMembership(membership *peerpb.Membership) {
	h.setMembership(membership)
	if call := h.changes.call; call != nil && h.isLeader {
		h.ReplyToAdminCall(call, &meridianv1.Response{})
	}
	h.changes.isPending, h.changes.call = false, nil
}

func (h raftHost) RestoreSnapshot(position raftlog.Position, _ []byte) error {
	return h.restoreIncomingSnapshot(position)
}

func (h raftHost) ObserveRole() {
	if h.isLeader && h.node.Role() != raftadapter.RoleLeader {
		h.isLeader = false
		h.environment.Logger().Info("stopped leading", "term", h.Term())
		h.options.StateMachine.SetLeadership(false)
	}
}

func (h raftHost) ObserveTerm() { h.recovery.CancelRejoin() }
