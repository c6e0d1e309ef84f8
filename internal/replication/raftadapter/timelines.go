package raftadapter

// The library presumes that a follower's committed entries are in every leader's
// log. It answers an append or a snapshot below the commit index by acknowledging
// that index, without a comparison. A leader of a later timeline may have other
// entries there, so the follower would diverge silently.

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol/raftlog"
)

// checkTimeline reports whether the library may handle an append or a snapshot.
// Until the follower has an entry of its leader's timeline, it accepts only what
// the library compares, and otherwise asks for a snapshot. It discards its log only
// if that snapshot proves a conflict, so a delayed message destroys nothing.
func (n *Node) checkTimeline(message *raftpb.Message) bool {
	timeline := n.LastPosition().Term.Timeline()
	if raftlog.Term(message.GetTerm()).Timeline() <= timeline {
		return true
	}
	status := n.raw.BasicStatus()
	commit, snapshot := raftlog.Index(status.GetCommit()), getSnapshotPosition(message.GetSnapshot())
	switch index := raftlog.Index(message.GetIndex()); {
	case message.GetTerm() < status.GetTerm():
		return true // The library answers a deposed leader with the current term.
	case message.GetType() == MessageAppend:
		if index < commit {
			n.rejectIndex(message, index, 0)
		}
		return index >= commit
	case snapshot.Index <= n.hardState.Commit && snapshot.Term.Timeline() > timeline:
		n.discardLog()
		return true
	default:
		return snapshot.Index > commit
	}
}

// discardLog makes the library accept any snapshot. The disk keeps the log until
// that snapshot is installed.
func (n *Node) discardLog() {
	n.environment.Logger().Error("discarding committed entries that the group lost while this member was absent", "commit_index", n.hardState.Commit)
	n.ResetLog(raftlog.Position{}, &peerpb.Membership{})
	n.hardState.Commit = 0
	n.Restart()
}
