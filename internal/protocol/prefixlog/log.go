// Package prefixlog stores the held locks under one prefix, for any number of readers.
//
// A Log has the latest state of each lock, in the order of their last changes. A released
// lock leaves a tombstone. A reader's whole state is its Cursor, so the first state and the
// later changes are the same traversal, and a slow reader skips the superseded states.
//
// Invariant: a reader that has applied every update up to the end of the log has exactly
// the log's held locks. A reader that may have missed a discarded tombstone must restart.
package prefixlog

import (
	"slices"
	"sort"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// A log retains as many tombstones as it has held locks, because a restart is cheaper
// than reading more, but at least minTombstoneCount.
const minTombstoneCount = 4096

// Log is not safe for concurrent use.
type Log struct {
	id string
	// entries is in ascending order of sequence. indexes locates each name's latest entry.
	entries []entry
	indexes map[string]int
	// discardedSequence is that of the latest discarded tombstone.
	lastSequence, discardedSequence uint64
	heldCount, heldSize             int
	// encodedLocks is scratch space.
	encodedLocks []byte
}

type entry struct {
	sequence uint64
	// state is nil once a later entry has superseded it.
	state *meridianv1.LockState
	// encoded is state as an element of PrefixUpdate.locks, so that each reader costs only a copy.
	encoded []byte
}

// New returns an empty log. No other log of the same prefix may ever have id.
func New(id string) *Log { return &Log{id: id, indexes: map[string]int{}} }

// HeldCount returns the number of held locks.
func (l *Log) HeldCount() int { return l.heldCount }

// HeldSize returns the encoded bytes of the held locks.
func (l *Log) HeldSize() int { return l.heldSize }

// FindHeld returns the state of the lock name, or nil if it is not held.
func (l *Log) FindHeld(name string) *meridianv1.LockState {
	if index, exists := l.indexes[name]; exists && l.entries[index].state.Held {
		return l.entries[index].state
	}
	return nil
}

// ListHeldNames returns the names of the held locks.
func (l *Log) ListHeldNames() []string {
	names := make([]string, 0, l.heldCount)
	for _, entry := range l.entries {
		if entry.state.GetHeld() {
			names = append(names, entry.state.Name)
		}
	}
	return names
}

// PutState appends state, unless its holders and value are unchanged. state must not be modified afterwards.
func (l *Log) PutState(state *meridianv1.LockState) {
	previous := l.FindHeld(state.Name)
	if protocol.HaveSameHolders(previous, state) {
		return
	}
	if previous != nil {
		l.heldCount, l.heldSize = l.heldCount-1, l.heldSize-previous.SizeVT()
	}
	if state.Held {
		l.heldCount, l.heldSize = l.heldCount+1, l.heldSize+state.SizeVT()
	}
	if index, exists := l.indexes[state.Name]; exists {
		l.entries[index].state, l.entries[index].encoded = nil, nil
	}
	l.lastSequence++
	l.indexes[state.Name] = len(l.entries)
	l.entries = append(l.entries, entry{l.lastSequence, state, protocol.Marshal(&meridianv1.PrefixUpdate{Locks: []*meridianv1.LockState{state}})})
	if tombstoneCount := max(l.heldCount, minTombstoneCount); len(l.entries) > 2*(l.heldCount+tombstoneCount) {
		l.compactEntries(tombstoneCount)
	}
}

// compactEntries discards the superseded entries, and all but the latest tombstoneCount tombstones.
func (l *Log) compactEntries(tombstoneCount int) {
	excessCount := len(l.indexes) - l.heldCount - tombstoneCount
	l.entries = slices.DeleteFunc(l.entries, func(candidate entry) bool {
		if candidate.state == nil || candidate.state.Held || excessCount <= 0 {
			return candidate.state == nil
		}
		delete(l.indexes, candidate.state.Name)
		excessCount, l.discardedSequence = excessCount-1, candidate.sequence
		return true
	})
	for index, entry := range l.entries {
		l.indexes[entry.state.Name] = index
	}
}

// CanResume reports whether the log has every change that a reader at cursor needs.
func (l *Log) CanResume(cursor Cursor) bool {
	sequence := max(cursor.sequence, cursor.startSequence)
	return cursor.logID == l.id && l.discardedSequence <= sequence && sequence <= l.lastSequence
}

// IsAtEnd reports whether a reader at cursor has read every change.
func (l *Log) IsAtEnd(cursor Cursor) bool {
	return cursor.logID == l.id && cursor.sequence == l.lastSequence
}

// ReadUpdate returns the page that follows cursor, for a log that is current at revision. The
// update is only for encoding: its locks are raw fields, which are valid until the next call.
func (l *Log) ReadUpdate(cursor Cursor, revision int64) *meridianv1.PrefixUpdate {
	update := &meridianv1.PrefixUpdate{Restart: !l.CanResume(cursor), Complete: true, Revision: revision}
	if update.Restart {
		cursor = Cursor{logID: l.id, startSequence: l.lastSequence}
	}
	unread := l.entries[sort.Search(len(l.entries), func(i int) bool { return l.entries[i].sequence > cursor.sequence }):]
	cursor.sequence, l.encodedLocks = l.lastSequence, l.encodedLocks[:0]
	for _, entry := range unread {
		if entry.state == nil || entry.sequence <= cursor.startSequence && !entry.state.Held {
			continue
		}
		if len(l.encodedLocks) >= protocol.MaxPrefixUpdateSize {
			update.Complete, cursor.sequence = false, entry.sequence-1
			break
		}
		l.encodedLocks = append(l.encodedLocks, entry.encoded...)
	}
	update.Cursor = cursor.String()
	update.ProtoReflect().SetUnknown(l.encodedLocks)
	return update
}
