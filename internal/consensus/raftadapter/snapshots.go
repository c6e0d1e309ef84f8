package raftadapter

import (
	"go.etcd.io/raft/v3"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// IsSnapshotRequested reports whether a lagging member waits for OfferSnapshot.
func (n *Node) IsSnapshotRequested() bool { return n.log.isSnapshotRequested }

// OfferSnapshot provides a snapshot, which is sent to the next member that needs one.
// The Host adds the data to that message.
func (n *Node) OfferSnapshot(position raftlog.Position, membership *peerpb.Membership) {
	n.log.outgoingSnapshot, n.log.isSnapshotRequested = buildSnapshot(position, membership, nil), false
}

// HasOfferedSnapshot reports whether the offered snapshot is still unsent.
func (n *Node) HasOfferedSnapshot() bool { return n.log.outgoingSnapshot != nil }

// DropOfferedSnapshot frees the offered snapshot, if any.
func (n *Node) DropOfferedSnapshot() { n.log.outgoingSnapshot = nil }

// ReportSnapshotLost makes a leader send memberID another snapshot. It has no
// effect if the member has acknowledged the last one.
func (n *Node) ReportSnapshotLost(memberID uint64) {
	n.raw.ReportSnapshot(memberID, raft.SnapshotFailure)
}

// LogSize returns the approximate memory of the log, in bytes.
func (n *Node) LogSize() int { return n.log.size }

// CompactLog drops entries up to maxIndex, which must be applied, while the log
// exceeds retainedSize bytes.
func (n *Node) CompactLog(maxIndex raftlog.Index, retainedSize int) {
	n.log.compact(maxIndex, retainedSize)
}
