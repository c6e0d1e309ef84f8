package lockstate

import (
	"encoding/binary"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

// A session's used acquire IDs are disjoint, non-adjacent ranges, from the least
// to the most recently recorded. A range is its first and its last ID, as
// little-endian uint64s. See journal/http-adapter.md for the alternatives.
const idRangeSize = 16

// lockedEndsIDVersion is the first format version in which an ACQUIRE that gets
// LOCKED also uses its ID.
const lockedEndsIDVersion = 3

// joinedIDRangesVersion is the first format version in which a used ID never becomes unused.
const joinedIDRangesVersion = 5

func decodeIDRange(data []byte) (first, last uint64) {
	return binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[idRangeSize/2:])
}

// readUsedIDs returns bytes that the next call overwrites.
func (t *store) readUsedIDs(sessionIndex sessionSlot) []byte {
	t.idRangeBuffer = appendBytes(t.idRangeBuffer[:0], t.cells.pages, t.sessions.get(sessionIndex).usedAcquireIDs)
	return t.idRangeBuffer
}

func (t *store) storeUsedIDs(sessionIndex sessionSlot, ranges []byte) {
	t.replaceSessionBytes(sessionIndex, &t.sessions.edit(sessionIndex).usedAcquireIDs, ranges)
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
// Beyond protocol.MaxAcquireIDRanges it joins two ranges, or before joinedIDRangesVersion evicts the least recent.
func (t *rules) recordUsedID(sessionIndex sessionSlot, acquireID uint64) {
	ranges, mergedFirst, mergedLast := t.readUsedIDs(sessionIndex), acquireID, acquireID
	for offset := len(ranges) - idRangeSize; offset >= 0; offset -= idRangeSize {
		if first, last := decodeIDRange(ranges[offset:]); max(first, acquireID)-1 <= min(last, acquireID) {
			mergedFirst, mergedLast = min(mergedFirst, first), max(mergedLast, last)
			ranges = append(ranges[:offset], ranges[offset+idRangeSize:]...)
		}
	}
	ranges = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(ranges, mergedFirst), mergedLast)
	if len(ranges) > protocol.MaxAcquireIDRanges*idRangeSize && *t.version >= joinedIDRangesVersion {
		ranges = joinLowestIDRanges(ranges)
	}
	t.idRangeBuffer = ranges
	t.storeUsedIDs(sessionIndex, ranges[max(0, len(ranges)-protocol.MaxAcquireIDRanges*idRangeSize):])
}

// joinLowestIDRanges marks the IDs between the two lowest ranges as used. A counter has passed them.
func joinLowestIDRanges(ranges []byte) []byte {
	offset := findLowestIDRange(ranges)
	first, _ := decodeIDRange(ranges[offset:])
	ranges = slices.Delete(ranges, offset, offset+idRangeSize)
	binary.LittleEndian.PutUint64(ranges[findLowestIDRange(ranges):], first)
	return ranges
}

func findLowestIDRange(ranges []byte) (lowestOffset int) {
	for offset := idRangeSize; offset < len(ranges); offset += idRangeSize {
		if binary.LittleEndian.Uint64(ranges[offset:]) < binary.LittleEndian.Uint64(ranges[lowestOffset:]) {
			lowestOffset = offset
		}
	}
	return lowestOffset
}

// recordCancellation completes a CANCEL with single_use. It counts as a
// notification, so that another sender that awaits the acquisition asks again.
func (t *rules) recordCancellation(c *command, sessionIndex sessionSlot) {
	t.sessions.edit(sessionIndex).notificationCount++
	if t.isUsedID(sessionIndex, c.getAcquireID()) || t.checkCapacity(c) {
		t.recordUsedID(sessionIndex, c.getAcquireID())
	}
}
