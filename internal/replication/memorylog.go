package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/storage"
)

// entryOverhead approximates an entry's memory beyond its data.
const entryOverhead = 128

func getEntrySize(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverhead }

// memoryLog is the raft.Storage: the tail of the log, including entries whose
// write is still in progress. The disk is read only at startup.
type memoryLog struct {
	// compacted is the position of the entry before entries[0].
	compacted storage.Position
	entries   []*raftpb.Entry
	size      int

	// hardState and confState are read only when the Raft state machine starts.
	hardState *raftpb.HardState
	confState *raftpb.ConfState

	// outgoingSnapshot is built when isSnapshotRequested is set, and used once.
	outgoingSnapshot    *raftpb.Snapshot
	isSnapshotRequested bool
}

func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, l.confState, nil
}

func (l *memoryLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.compacted.Index {
		return nil, raft.ErrCompacted
	}
	entries := l.entries[low-l.compacted.Index-1 : high-l.compacted.Index-1]
	size := uint64(0)
	for i, entry := range entries {
		if size += uint64(getEntrySize(entry)); size > maxSize && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.compacted.Index:
		return 0, raft.ErrCompacted
	case index == l.compacted.Index:
		return l.compacted.Term, nil
	case index > l.getLastPosition().Index:
		return 0, raft.ErrUnavailable
	default:
		return l.entries[index-l.compacted.Index-1].GetTerm(), nil
	}
}

func (l *memoryLog) LastIndex() (uint64, error) { return l.getLastPosition().Index, nil }

func (l *memoryLog) FirstIndex() (uint64, error) { return l.compacted.Index + 1, nil }

func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	snapshot := l.outgoingSnapshot
	l.outgoingSnapshot = nil
	l.isSnapshotRequested = snapshot == nil
	if snapshot == nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshot, nil
}

func (l *memoryLog) getLastPosition() storage.Position {
	if len(l.entries) == 0 {
		return l.compacted
	}
	last := l.entries[len(l.entries)-1]
	return storage.Position{Term: last.GetTerm(), Index: last.GetIndex()}
}

// appendEntries replaces the entries at and after entries[0].
func (l *memoryLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keptCount := int(entries[0].GetIndex() - l.compacted.Index - 1); keptCount < len(l.entries) {
		for _, entry := range l.entries[keptCount:] {
			l.size -= getEntrySize(entry)
		}
		// Clipped, because unsent messages may share the replaced elements.
		l.entries = slices.Clip(l.entries[:keptCount])
	}
	for _, entry := range entries {
		l.size += getEntrySize(entry)
	}
	l.entries = append(l.entries, entries...)
}

// compact drops entries up to maxIndex while the log exceeds retainedSize. No
// unsent message may exist.
func (l *memoryLog) compact(maxIndex uint64, retainedSize int) {
	for l.size > retainedSize && l.compacted.Index < maxIndex {
		first := l.entries[0]
		l.compacted = storage.Position{Term: first.GetTerm(), Index: first.GetIndex()}
		l.size -= getEntrySize(first)
		l.entries[0] = nil
		l.entries = l.entries[1:]
	}
}

// isBehind reports whether a log that ends at position loses Raft's
// up-to-date comparison to one that ends at other.
func isBehind(position, other storage.Position) bool {
	return position.Term < other.Term || position.Term == other.Term && position.Index < other.Index
}
