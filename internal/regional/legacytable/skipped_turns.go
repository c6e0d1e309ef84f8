package legacytable

// A session can be skipped on several locks at once, so it records one skipped turn for each lock. An entry is the
// checksum of the name as a little-endian uint32, and as a uint64 the acquisition that has used the turn, or 0.

import (
	"encoding/binary"
	"slices"

	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// SkippedTurnListVersion is the first in which a skipped turn does not replace the session's missed turn (missedturn.go).
	SkippedTurnListVersion = 5
	checksumSize           = 4
	// Beyond maxSkippedTurns, the oldest entry is dropped.
	maxSkippedTurns = 256
)

func (t *Table) storeSkippedTurns(sessionIndex lockstore.SessionSlot, entries []byte) {
	t.ReplaceSessionBytes(sessionIndex, &t.Sessions.Edit(sessionIndex).SkippedTurns, entries)
}

// findSkippedTurn returns all entries of key.session, which the next call overwrites, and the part that is for key.lock, or nil.
func (t *Table) findSkippedTurn(key lockstore.WaiterKey) (entries, entry []byte) {
	t.skippedTurnBuffer = lockstore.AppendBytes(t.skippedTurnBuffer[:0], t.Cells.Pages, t.Sessions.Get(key.Session).SkippedTurns)
	if entries = t.skippedTurnBuffer; len(entries) > 0 {
		checksum := t.checksumLock(key.Lock)
		for candidate := range slices.Chunk(entries, lockstore.SkippedTurnSize) {
			if binary.LittleEndian.Uint32(candidate) == checksum {
				return entries, candidate
			}
		}
	}
	return entries, nil
}

func (t *Table) hasUsedSkippedTurn(key lockstore.WaiterKey) bool {
	_, entry := t.findSkippedTurn(key)
	return entry != nil && binary.LittleEndian.Uint64(entry[checksumSize:]) == key.AcquireID
}

// AddSkippedTurn gives key.Session a turn for key.Lock.
func (t *Table) AddSkippedTurn(key lockstore.WaiterKey) {
	entries, entry := t.findSkippedTurn(key)
	if entry != nil {
		clear(entry[checksumSize:])
	} else {
		entries = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(entries, t.checksumLock(key.Lock)), 0)
	}
	t.storeSkippedTurns(key.Session, entries[max(len(entries)-maxSkippedTurns*lockstore.SkippedTurnSize, 0):])
}

// useSkippedTurn reports whether key.session had an unused turn for key.lock.
func (t *Table) useSkippedTurn(key lockstore.WaiterKey) bool {
	entries, entry := t.findSkippedTurn(key)
	if entry == nil || binary.LittleEndian.Uint64(entry[checksumSize:]) != 0 {
		return false
	}
	binary.LittleEndian.PutUint64(entry[checksumSize:], key.AcquireID)
	t.storeSkippedTurns(key.Session, entries)
	return true
}
