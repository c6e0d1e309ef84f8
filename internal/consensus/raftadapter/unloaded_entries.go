package raftadapter

// The oldest entries of a long log stay on disk after a start, and are read whenever the library asks for them.
// They leave the log as soon as they are applied, so before a snapshot can delete their segments.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// EntryReader is storage.Store.ReadUnloadedEntries.
type EntryReader func(firstIndex raftlog.Index, locations []storage.EntryLocation) ([]*peerpb.RaftEntry, error)

type unloadedEntries struct {
	// locations is parallel to a prefix of memoryLog.entries that includes each nil.
	locations   []storage.EntryLocation
	readEntries EntryReader
	// readError stops the node before it applies or sends the empty entries that replace those of a failed read.
	// The library would panic on an error.
	readError error
}

// LoadEntries fills an empty log with the entries that were recovered from the disk.
func (n *Node) LoadEntries(recovered storage.Recovered, readEntries EntryReader) {
	n.log.entries = make([]*raftpb.Entry, len(recovered.Entries))
	for i, entry := range recovered.Entries {
		if entry == nil {
			n.log.unloaded = unloadedEntries{locations: recovered.Locations[:i+1], readEntries: readEntries}
		} else {
			n.log.entries[i] = decodeEntry(entry)
			n.log.size += getEntrySize(n.log.entries[i])
		}
	}
}

// IsReadingCommittedEntries reports whether the next committed entry is on disk. A campaign would then read all of them at once.
func (n *Node) IsReadingCommittedEntries() bool {
	return len(n.log.unloaded.locations) > 0 && n.applied.Index < n.hardState.Commit
}

// dropAppliedUnloadedEntries follows each application of entries. Guard UNLOADED_DROPPED.
func (n *Node) dropAppliedUnloadedEntries() {
	for len(n.log.unloaded.locations) > 0 && n.log.compacted.Index < n.applied.Index {
		n.log.dropFirstEntry()
	}
}

// fillEntries replaces each nil in entries, whose first has firstIndex and is at locations[offset].
func (u *unloadedEntries) fillEntries(entries []*raftpb.Entry, firstIndex raftlog.Index, offset int) {
	for start := 0; offset+start < len(u.locations) && start < len(entries); start++ {
		count := slices.IndexFunc(entries[start:], func(entry *raftpb.Entry) bool { return entry != nil })
		if count == 0 {
			continue
		} else if count < 0 {
			count = len(entries) - start
		}
		locations := u.locations[offset+start:][:count]
		loaded, err := u.readEntries(firstIndex+raftlog.Index(start), locations)
		for i, location := range locations {
			entry := &peerpb.RaftEntry{Term: uint64(location.Term), Index: uint64(firstIndex) + uint64(start+i)}
			if err == nil {
				entry = loaded[i]
			} else {
				u.readError = err
			}
			entries[start+i] = decodeEntry(entry)
		}
	}
}
