package replication

// The library never lowers a follower's match index, so it would not resend the
// entries that a follower acknowledged and then lost with its disk. Such a
// follower rejects an index that it has acknowledged, and the leader then
// discards what it knew of that follower's log.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// checkHeartbeatCommit removes and rejects a commit index that the log may not
// match. The leader presumes that the log is as it was acknowledged.
func (m *Member) checkHeartbeatCommit(heartbeat *raftpb.Message) {
	commit, last := heartbeat.GetCommit(), m.log.getLastPosition()
	if commit <= m.hardState.Commit || commit <= last.Index && last.Term == heartbeat.GetTerm() {
		return
	}
	heartbeat.Commit = nil
	m.sendRaftMessage(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: heartbeat.To, To: heartbeat.From, Term: heartbeat.Term,
		Reject: new(true), Index: &commit, RejectHint: &last.Index,
	})
}

func (m *Member) getMatchIndex(memberID uint64) (match uint64) {
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == memberID {
			match = progress.Match
		}
	})
	return match
}

// contradictsMatchIndex is also true of a rejection that a later acknowledgement
// has overtaken. A reset is always safe, and then costs one probe.
func (m *Member) contradictsMatchIndex(response *raftpb.Message) bool {
	if !response.GetReject() {
		return false
	}
	status, match := m.raft.BasicStatus(), m.getMatchIndex(response.GetFrom())
	return status.RaftState == raft.StateLeader && response.GetTerm() == status.GetTerm() && match != 0 && response.GetIndex() <= match
}

// resetProgress sets the match index of memberID to 0, by removing the member from
// this leader's tracker and adding it again. Nothing is logged. The library may
// commit after each step, so a voter that acknowledges nothing keeps the quorum
// at its size meanwhile.
func (m *Member) resetProgress(memberID uint64) {
	member := findMember(m.membership, memberID)
	m.environment.Logger().Warn("a member rejected an index that it had acknowledged; probing its log again",
		"member", member.Node, "match_index", m.getMatchIndex(memberID))
	applyChange := func(kind raftpb.ConfChangeType, id uint64) {
		m.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	applyChange(raftpb.ConfChangeAddNode, reservedMemberID)
	applyChange(raftpb.ConfChangeRemoveNode, memberID)
	applyChange(getAdditionType(member), memberID)
	applyChange(raftpb.ConfChangeRemoveNode, reservedMemberID)
}
