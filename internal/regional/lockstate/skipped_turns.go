package lockstate

// A session can be skipped on several locks at once, so it records one skipped turn for each lock. An entry is the
// checksum of the name as a little-endian uint32, and as a uint64 the acquisition that has used the turn, or 0.

import (
	"encoding/binary"
	"slices"
)

const (
	// Before skippedTurnListVersion, a skipped turn replaced the session's missed turn (missedturn.go).
	skippedTurnListVersion = 5
	checksumSize           = 4
	skippedTurnSize        = checksumSize + 8
	// Beyond maxSkippedTurns, the oldest entry is dropped.
	maxSkippedTurns = 256
)

func (t *store) storeSkippedTurns(sessionIndex sessionSlot, entries []byte) {
	t.replaceSessionBytes(sessionIndex, &t.sessions.edit(sessionIndex).skippedTurns, entries)
}

// findSkippedTurn returns all entries of key.session, which the next call overwrites, and the part that is for key.lock, or nil.
func (t *rules) findSkippedTurn(key waiterKey) (entries, entry []byte) {
	t.skippedTurnBuffer = appendBytes(t.skippedTurnBuffer[:0], t.cells.pages, t.sessions.get(key.session).skippedTurns)
	if entries = t.skippedTurnBuffer; len(entries) > 0 {
		checksum := t.checksumLock(key.lock)
		for candidate := range slices.Chunk(entries, skippedTurnSize) {
			if binary.LittleEndian.Uint32(candidate) == checksum {
				return entries, candidate
			}
		}
	}
	return entries, nil
}

func (t *rules) hasUsedSkippedTurn(key waiterKey) bool {
	_, entry := t.findSkippedTurn(key)
	return entry != nil && binary.LittleEndian.Uint64(entry[checksumSize:]) == key.acquireID
}

func (t *rules) addSkippedTurn(key waiterKey) {
	entries, entry := t.findSkippedTurn(key)
	if entry != nil {
		clear(entry[checksumSize:])
	} else {
		entries = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(entries, t.checksumLock(key.lock)), 0)
	}
	t.storeSkippedTurns(key.session, entries[max(len(entries)-maxSkippedTurns*skippedTurnSize, 0):])
}

// useSkippedTurn reports whether key.session had an unused turn for key.lock.
func (t *rules) useSkippedTurn(key waiterKey) bool {
	entries, entry := t.findSkippedTurn(key)
	if entry == nil || binary.LittleEndian.Uint64(entry[checksumSize:]) != 0 {
		return false
	}
	binary.LittleEndian.PutUint64(entry[checksumSize:], key.acquireID)
	t.storeSkippedTurns(key.session, entries)
	return true
}
