package raftadapter

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/storage"
)

// entryOverhead approximates an entry's memory beyond its data.
const entryOverhead = storage.LoadedEntryOverhead

func getEntrySize(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverhead }

func getEntryPosition(entry *raftpb.Entry) raftlog.Position {
	return raftlog.NewPosition(entry.GetTerm(), entry.GetIndex())
}

// memoryLog is the raft.Storage: the tail of the log, including entries whose
// write is still in progress. The disk is read only for the entries from before the start.
type memoryLog struct {
	// compacted is the position of the entry before entries[0].
	compacted raftlog.Position
	// entries has nil for an entry that is only on disk. size counts the others.
	entries  []*raftpb.Entry
	size     int
	unloaded unloadedEntries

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
	if low < l.getFirstIndex() {
		return nil, raft.ErrCompacted
	}
	start := int(low - l.getFirstIndex())
	entries := l.entries[start : high-l.getFirstIndex()]
	size := uint64(0)
	for i, entry := range entries {
		if size += uint64(getEntrySize(entry)); entry == nil {
			size += uint64(l.unloaded.locations[start+i].Size)
		}
		if size > maxSize && i > 0 {
			entries = entries[:i]
			break
		}
	}
	// A copy, because an unsent message may outlast a compaction or a truncation.
	entries = slices.Clone(entries)
	l.unloaded.fillEntries(entries, raftlog.Index(low), start)
	return entries, nil
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch index := raftlog.Index(index); {
	case index < l.compacted.Index:
		return 0, raft.ErrCompacted
	case index == l.compacted.Index:
		return uint64(l.compacted.Term), nil
	case index > l.getLastPosition().Index:
		return 0, raft.ErrUnavailable
	default:
		return uint64(l.getPosition(int(index - l.compacted.Index - 1)).Term), nil
	}
}

func (l *memoryLog) LastIndex() (uint64, error) { return uint64(l.getLastPosition().Index), nil }

func (l *memoryLog) FirstIndex() (uint64, error) { return l.getFirstIndex(), nil }

func (l *memoryLog) getFirstIndex() uint64 { return uint64(l.compacted.Index) + 1 }

func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	snapshot := l.outgoingSnapshot
	l.outgoingSnapshot = nil
	l.isSnapshotRequested = snapshot == nil
	if snapshot == nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshot, nil
}

func (l *memoryLog) getLastPosition() raftlog.Position {
	if len(l.entries) == 0 {
		return l.compacted
	}
	return l.getPosition(len(l.entries) - 1)
}

// getPosition returns that of entries[i].
func (l *memoryLog) getPosition(i int) raftlog.Position {
	if entry := l.entries[i]; entry != nil {
		return getEntryPosition(entry)
	}
	return raftlog.Position{Term: l.unloaded.locations[i].Term, Index: l.compacted.Index + 1 + raftlog.Index(i)}
}

// uncountEntry precedes the removal of entry, which may be nil.
func (l *memoryLog) uncountEntry(entry *raftpb.Entry) {
	if entry != nil {
		l.size -= getEntrySize(entry)
	}
}

// appendEntries replaces the entries at and after entries[0].
func (l *memoryLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keptCount := int(entries[0].GetIndex() - l.getFirstIndex()); keptCount < len(l.entries) {
		for _, entry := range l.entries[keptCount:] {
			l.uncountEntry(entry)
		}
		l.entries, l.unloaded.locations = l.entries[:keptCount], l.unloaded.locations[:min(keptCount, len(l.unloaded.locations))]
	}
	for _, entry := range entries {
		l.size += getEntrySize(entry)
	}
	l.entries = append(l.entries, entries...)
}

// compact drops entries up to maxIndex while the log exceeds retainedSize.
func (l *memoryLog) compact(maxIndex raftlog.Index, retainedSize int) {
	for l.size > retainedSize && l.compacted.Index < maxIndex {
		l.dropFirstEntry()
	}
}

func (l *memoryLog) dropFirstEntry() {
	l.compacted = l.getPosition(0)
	l.uncountEntry(l.entries[0])
	l.entries[0] = nil
	l.entries = l.entries[1:]
	if len(l.unloaded.locations) > 1 {
		l.unloaded.locations = l.unloaded.locations[1:]
	} else {
		l.unloaded.locations = nil
	}
}
