package raftadapter

// The library presumes that a follower's committed entries are in every leader's
// log. It answers an append or a snapshot below the commit index by acknowledging
// that index, without a comparison. A leader of a later timeline may have other
// entries there, so the follower would diverge silently.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// checkTimeline reports whether the library may handle an append or a snapshot.
// Until the follower has an entry of its leader's timeline, it accepts only what
// the library compares, and otherwise asks for a snapshot. It discards its log only
// if the leader's messages prove a conflict, so a delayed message destroys nothing.
//
// A leader that needs this follower for its first commit has only a snapshot of an
// earlier timeline. To ignore that snapshot would stop the group.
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
			if slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool { return n.contradictsCommittedEntry(getEntryPosition(entry)) }) {
				n.conflictingTerm = raftlog.Term(message.GetTerm())
			}
			n.rejectIndex(message, index, 0)
		}
		return index >= commit
	case n.contradictsCommittedEntry(snapshot) || n.conflictingTerm == raftlog.Term(message.GetTerm()) && snapshot.Index <= commit:
		n.discardLog()
		return true
	default:
		return snapshot.Index > commit || snapshot.Index == commit && n.HasEntry(snapshot)
	}
}

// contradictsCommittedEntry reports whether this member is certain to have committed
// another entry at the index of position.
func (n *Node) contradictsCommittedEntry(position raftlog.Position) bool {
	isLaterTimeline := position.Term.Timeline() > n.LastPosition().Term.Timeline()
	return position.Index <= n.hardState.Commit && (isLaterTimeline || position.Index >= n.log.compacted.Index && !n.HasEntry(position))
}

// discardLog makes the library accept any snapshot. The disk keeps the log until
// that snapshot is installed.
func (n *Node) discardLog() {
	n.environment.Logger().Error("discarding committed entries that the group lost while this member was absent", "commit_index", n.hardState.Commit)
	n.ResetLog(raftlog.Position{}, &peerpb.Membership{})
	n.hardState.Commit = 0
	n.Restart()
}
