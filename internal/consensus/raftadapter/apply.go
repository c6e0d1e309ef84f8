package raftadapter

// The library hands out committed entries up to MaxApplySize beyond those that it was told are applied,
// and meanwhile goes on acknowledging appends and voting. So a host can stop applying while it replaces its state.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// pendingApply holds the library's MsgStorageApply messages that are not completely applied.
type pendingApply struct {
	messages []*raftpb.Message
	isPaused bool
}

func (p *pendingApply) isDue() bool { return len(p.messages) > 0 && !p.isPaused }

// ResumeApply makes the next HandleReady call Host.MayApply again.
func (n *Node) ResumeApply() { n.pendingApply.isPaused = false }

// applyEntries returns the size of the entries that it has applied.
func (n *Node) applyEntries() (appliedSize int, err error) {
	for pending := &n.pendingApply; pending.isDue(); {
		message := pending.messages[0]
		for _, entry := range message.GetEntries() {
			position := getEntryPosition(entry)
			if position.Index <= n.applied.Index {
				continue // It precedes a pause, or a snapshot that arrived during one.
			}
			if pending.isPaused = !n.options.Host.MayApply(position); pending.isPaused {
				return appliedSize, nil
			}
			if n.applied = position; entry.GetType() == raftpb.EntryNormal {
				n.options.Host.ApplyEntry(position, entry.GetData())
			} else if err := n.applyMembershipChange(entry); err != nil {
				return 0, err
			}
			appliedSize += getEntrySize(entry)
		}
		pending.messages = slices.Delete(pending.messages, 0, 1)
		n.deliverResponses(message.GetResponses())
	}
	return appliedSize, nil
}
