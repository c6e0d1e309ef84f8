package raftadapter

// The library never lowers a follower's match index, so it would not resend the
// entries that a follower acknowledged and then lost with its disk. Such a
// follower rejects an index that it has acknowledged, and the leader then
// discards what it knew of that follower's log.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Progress is what a leader knows of one member's log.
type Progress struct {
	MemberID uint64
	// Match is the last index that the member has acknowledged.
	Match raftlog.Index
	// PendingSnapshot is the index of a snapshot in transit, or 0.
	PendingSnapshot raftlog.Index
	IsLearner       bool
}

// VisitProgress calls visit for each member, in the order of their IDs.
func (n *Node) VisitProgress(visit func(Progress)) {
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		visit(Progress{id, raftlog.Index(progress.Match), raftlog.Index(progress.PendingSnapshot), progress.IsLearner})
	})
}

// GetProgress returns the zero value for an unknown memberID.
func (n *Node) GetProgress(memberID uint64) (found Progress) {
	n.VisitProgress(func(progress Progress) {
		if progress.MemberID == memberID {
			found = progress
		}
	})
	return found
}

// checkHeartbeatCommit removes and rejects a commit index that the log may not
// match. The leader presumes that the log is as it was acknowledged.
func (n *Node) checkHeartbeatCommit(heartbeat *raftpb.Message) {
	commit, last := raftlog.NewPosition(heartbeat.GetTerm(), heartbeat.GetCommit()), n.LastPosition()
	if commit.Index <= n.hardState.Commit || commit.Index <= last.Index && commit.Term == last.Term {
		return
	}
	heartbeat.Commit = nil
	n.rejectIndex(heartbeat, commit.Index, last.Index)
}

// RejectHeartbeatCommit makes the sender of heartbeat probe this member's log again.
func (n *Node) RejectHeartbeatCommit(heartbeat *peerpb.RaftMessage) {
	n.rejectIndex(decodeMessage(heartbeat, nil), raftlog.Index(heartbeat.Commit), 0)
}

// rejectIndex answers the leader's message as if it were an append after index
// that does not match. The leader's next probe is at or before hint.
func (n *Node) rejectIndex(message *raftpb.Message, index, hint raftlog.Index) {
	n.sendMessage(&raftpb.Message{
		Type: MessageAppendResponse.Enum(), From: message.To, To: message.From, Term: message.Term,
		Reject: new(true), Index: new(uint64(index)), RejectHint: new(uint64(hint)),
	})
}

// contradictsMatchIndex is also true of a rejection that a later acknowledgement
// has overtaken. A reset is always safe, and then costs one probe.
func (n *Node) contradictsMatchIndex(response *raftpb.Message) bool {
	if !response.GetReject() {
		return false
	}
	status, match := n.raw.BasicStatus(), n.GetProgress(response.GetFrom()).Match
	return status.RaftState == RoleLeader && response.GetTerm() == status.GetTerm() && match != 0 && raftlog.Index(response.GetIndex()) <= match
}

// resetProgress sets the match index of memberID to 0, by removing the member from
// this leader's tracker and adding it again. Nothing is logged. The library may
// commit after each step, so a voter that acknowledges nothing keeps the quorum
// at its size meanwhile.
func (n *Node) resetProgress(memberID uint64) {
	progress, addition := n.GetProgress(memberID), ChangeAddVoter
	if progress.IsLearner {
		addition = ChangeAddLearner
	}
	n.environment.Logger().Warn("a member rejected an index that it had acknowledged; probing its log again",
		"member", FindMember(n.membership, memberID).GetNode(), "match_index", progress.Match)
	applyChange := func(kind ChangeType, id uint64) { n.raw.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id}) }
	applyChange(ChangeAddVoter, ReservedMemberID)
	applyChange(ChangeRemove, memberID)
	applyChange(addition, memberID)
	applyChange(ChangeRemove, ReservedMemberID)
}
