package lockstate

import (
	"encoding/binary"

	"github.com/cinderholt/meridian/internal/protocol"
)

// A session's used acquire IDs are disjoint, non-adjacent ranges, from the least
// to the most recently recorded. A range is its first and its last ID, as
// little-endian uint64s. See journal/http-adapter.md for the alternatives.
const idRangeSize = 16

// lockedEndsIDVersion is the first format version in which an ACQUIRE that gets
// LOCKED also uses its ID.
const lockedEndsIDVersion = 3

func decodeIDRange(data []byte) (first, last uint64) {
	return binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[idRangeSize/2:])
}

// readUsedIDs returns bytes that the next call overwrites.
func (t *store) readUsedIDs(sessionIndex sessionSlot) []byte {
	t.idRangeBuffer = appendBytes(t.idRangeBuffer[:0], t.cells.pages, t.sessions.get(sessionIndex).usedAcquireIDs)
	return t.idRangeBuffer
}

func (t *store) storeUsedIDs(sessionIndex sessionSlot, ranges []byte) {
	record := t.sessions.edit(sessionIndex)
	t.addSize(sessionIndex, len(ranges)-countBytes(t.cells.pages, record.usedAcquireIDs))
	freeBytes(&t.cells, record.usedAcquireIDs)
	record.usedAcquireIDs = storeBytes(&t.cells, ranges)
}

func (t *rules) isUsedID(sessionIndex sessionSlot, acquireID uint64) bool {
	for ranges := t.readUsedIDs(sessionIndex); len(ranges) > 0; ranges = ranges[idRangeSize:] {
		if first, last := decodeIDRange(ranges); acquireID-first <= last-first {
			return true
		}
	}
	return false
}

// recordUsedID makes the range of acquireID, which is positive, the most recent.
// Beyond protocol.MaxAcquireIDRanges it evicts the least recent.
func (t *rules) recordUsedID(sessionIndex sessionSlot, acquireID uint64) {
	ranges, mergedFirst, mergedLast := t.readUsedIDs(sessionIndex), acquireID, acquireID
	for offset := len(ranges) - idRangeSize; offset >= 0; offset -= idRangeSize {
		if first, last := decodeIDRange(ranges[offset:]); max(first, acquireID)-1 <= min(last, acquireID) {
			mergedFirst, mergedLast = min(mergedFirst, first), max(mergedLast, last)
			ranges = append(ranges[:offset], ranges[offset+idRangeSize:]...)
		}
	}
	ranges = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(ranges, mergedFirst), mergedLast)
	t.idRangeBuffer = ranges
	t.storeUsedIDs(sessionIndex, ranges[max(0, len(ranges)-protocol.MaxAcquireIDRanges*idRangeSize):])
}

// recordCancellation completes a CANCEL with single_use. It counts as a
// notification, so that another sender that awaits the acquisition asks again.
func (t *rules) recordCancellation(c *command, sessionIndex sessionSlot) {
	t.sessions.edit(sessionIndex).notificationCount++
	if t.isUsedID(sessionIndex, c.getAcquireID()) || t.checkCapacity(c) {
		t.recordUsedID(sessionIndex, c.getAcquireID())
	}
}
