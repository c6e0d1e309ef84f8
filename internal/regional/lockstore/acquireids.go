package lockstore

import (
	"encoding/binary"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

// IDRangeSize is the size of one range. A session's used acquire IDs are disjoint, non-adjacent ranges, from the least
// to the most recently recorded. A range is its first and its last ID, as
// little-endian uint64s. See journal/http-adapter.md for the alternatives.
const IDRangeSize = 16

func decodeIDRange(data []byte) (first, last uint64) {
	return binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[IDRangeSize/2:])
}

// ReadUsedIDs returns bytes that the next call overwrites.
func (t *Store) ReadUsedIDs(sessionIndex SessionSlot) []byte {
	t.idRangeBuffer = AppendBytes(t.idRangeBuffer[:0], t.Cells.Pages, t.Sessions.Get(sessionIndex).UsedAcquireIDs)
	return t.idRangeBuffer
}

func (t *Store) storeUsedIDs(sessionIndex SessionSlot, ranges []byte) {
	t.ReplaceSessionBytes(sessionIndex, &t.Sessions.Edit(sessionIndex).UsedAcquireIDs, ranges)
}

// IsUsedID reports whether a single-use command of the session has used acquireID.
func (t *Store) IsUsedID(sessionIndex SessionSlot, acquireID uint64) bool {
	for ranges := t.ReadUsedIDs(sessionIndex); len(ranges) > 0; ranges = ranges[IDRangeSize:] {
		if first, last := decodeIDRange(ranges); acquireID-first <= last-first {
			return true
		}
	}
	return false
}

// RecordUsedID marks AcquireID, which is positive, as used. Beyond protocol.MaxAcquireIDRanges it joins two ranges.
func (t *Store) RecordUsedID(sessionIndex SessionSlot, acquireID uint64) {
	ranges := t.MergeUsedID(sessionIndex, acquireID)
	if len(ranges) > protocol.MaxAcquireIDRanges*IDRangeSize {
		ranges = joinLowestIDRanges(ranges)
	}
	t.StoreLatestIDRanges(sessionIndex, ranges)
}

// MergeUsedID returns the session's ranges, with that of AcquireID as the most recent.
func (t *Store) MergeUsedID(sessionIndex SessionSlot, acquireID uint64) []byte {
	ranges, mergedFirst, mergedLast := t.ReadUsedIDs(sessionIndex), acquireID, acquireID
	for offset := len(ranges) - IDRangeSize; offset >= 0; offset -= IDRangeSize {
		if first, last := decodeIDRange(ranges[offset:]); max(first, acquireID)-1 <= min(last, acquireID) {
			mergedFirst, mergedLast = min(mergedFirst, first), max(mergedLast, last)
			ranges = append(ranges[:offset], ranges[offset+IDRangeSize:]...)
		}
	}
	t.idRangeBuffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(ranges, mergedFirst), mergedLast)
	return t.idRangeBuffer
}

// StoreLatestIDRanges stores the last protocol.MaxAcquireIDRanges of ranges.
func (t *Store) StoreLatestIDRanges(sessionIndex SessionSlot, ranges []byte) {
	t.storeUsedIDs(sessionIndex, ranges[max(0, len(ranges)-protocol.MaxAcquireIDRanges*IDRangeSize):])
}

// joinLowestIDRanges marks the IDs between the two lowest ranges as used. A counter has passed them.
func joinLowestIDRanges(ranges []byte) []byte {
	offset := findLowestIDRange(ranges)
	first, _ := decodeIDRange(ranges[offset:])
	ranges = slices.Delete(ranges, offset, offset+IDRangeSize)
	binary.LittleEndian.PutUint64(ranges[findLowestIDRange(ranges):], first)
	return ranges
}

func findLowestIDRange(ranges []byte) (lowestOffset int) {
	for offset := IDRangeSize; offset < len(ranges); offset += IDRangeSize {
		if binary.LittleEndian.Uint64(ranges[offset:]) < binary.LittleEndian.Uint64(ranges[lowestOffset:]) {
			lowestOffset = offset
		}
	}
	return lowestOffset
}
