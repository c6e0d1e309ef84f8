package lockstore

// A session's used acquire IDs are disjoint, non-adjacent ranges. The sender chooses their number, so a command must
// not visit all of them. See journal/http-adapter.md for the alternatives.

import (
	"encoding/binary"
	"fmt"

	"github.com/cinderholt/meridian/internal/protocol"
)

// IDRangeSize is the size of one encoded range: its first and its last ID, as little-endian uint64s.
const IDRangeSize = 16

// IsUsedID reports whether a single-use command of the session has used acquireID.
func (t *Store) IsUsedID(sessionIndex SessionSlot, acquireID uint64) bool {
	index := t.findIDRange(t.Sessions.Get(sessionIndex).usedIDRoot, acquireID)
	return index != 0 && t.idRanges.Get(index).first <= acquireID
}

// RecordUsedID marks acquireID, which is positive, as used. Beyond protocol.MaxAcquireIDRanges it also marks
// the IDs between the two lowest ranges, which a counter has passed.
func (t *Store) RecordUsedID(sessionIndex SessionSlot, acquireID uint64) {
	if t.mergeUsedID(sessionIndex, acquireID) > protocol.MaxAcquireIDRanges {
		lowest := t.findIDRange(t.Sessions.Get(sessionIndex).usedIDRoot, 0)
		t.joinNextIDRange(sessionIndex, lowest)
	}
}

// RecordUsedIDWithEviction is RecordUsedID, but removes the least recent range beyond protocol.MaxAcquireIDRanges.
func (t *Store) RecordUsedIDWithEviction(sessionIndex SessionSlot, acquireID uint64) {
	if t.mergeUsedID(sessionIndex, acquireID) > protocol.MaxAcquireIDRanges {
		t.removeIDRange(sessionIndex, t.Sessions.Get(sessionIndex).UsedAcquireIDs)
	}
}

// mergeUsedID makes the range of acquireID the most recent.
func (t *Store) mergeUsedID(sessionIndex SessionSlot, acquireID uint64) (rangeCount uint32) {
	session := t.Sessions.Edit(sessionIndex)
	index := t.findIDRange(session.usedIDRoot, acquireID-1)
	if index == 0 || t.idRanges.Get(index).first-1 > acquireID {
		t.appendIDRange(sessionIndex, acquireID, acquireID)
		return session.usedIDRangeCount
	}
	if t.idRanges.Get(index).last < acquireID {
		if next := t.findIDRange(session.usedIDRoot, acquireID); next != 0 && t.idRanges.Get(next).first-1 == acquireID {
			index = t.joinNextIDRange(sessionIndex, index)
		}
	}
	record := t.idRanges.Edit(index)
	record.first, record.last = min(record.first, acquireID), max(record.last, acquireID)
	t.idRangeList.Remove(&session.UsedAcquireIDs, index)
	t.idRangeList.PushBack(&session.UsedAcquireIDs, index)
	return session.usedIDRangeCount
}

// joinNextIDRange extends the next higher range, which it returns, over the one at index.
func (t *Store) joinNextIDRange(sessionIndex SessionSlot, index idRangeSlot) idRangeSlot {
	joined := *t.idRanges.Get(index)
	t.removeIDRange(sessionIndex, index)
	next := t.findIDRange(t.Sessions.Get(sessionIndex).usedIDRoot, joined.last)
	t.idRanges.Edit(next).first = joined.first
	return next
}

func (t *Store) appendIDRange(sessionIndex SessionSlot, first, last uint64) {
	index, record := t.idRanges.Allocate()
	record.first, record.last = first, last
	session := t.Sessions.Edit(sessionIndex)
	t.insertIntoIDTree(&session.usedIDRoot, index)
	t.idRangeList.PushBack(&session.UsedAcquireIDs, index)
	session.usedIDRangeCount++
	t.addSize(sessionIndex, IDRangeSize)
}

func (t *Store) removeIDRange(sessionIndex SessionSlot, index idRangeSlot) {
	session := t.Sessions.Edit(sessionIndex)
	t.removeFromIDTree(&session.usedIDRoot, index)
	t.idRangeList.Remove(&session.UsedAcquireIDs, index)
	t.idRanges.Free(index)
	session.usedIDRangeCount--
	t.addSize(sessionIndex, -IDRangeSize)
}

func (t *Store) clearUsedIDs(sessionIndex SessionSlot) {
	session := t.Sessions.Edit(sessionIndex)
	for range session.usedIDRangeCount {
		index := session.UsedAcquireIDs
		session.UsedAcquireIDs = t.idRanges.Get(index).links.Next
		t.idRanges.Free(index)
	}
	t.addSize(sessionIndex, -int(session.usedIDRangeCount)*IDRangeSize)
	session.UsedAcquireIDs, session.usedIDRoot, session.usedIDRangeCount = 0, 0, 0
}

// ReadUsedIDs returns the session's encoded ranges.
func (t *Store) ReadUsedIDs(sessionIndex SessionSlot) []byte {
	return appendUsedIDs(nil, t.idRanges.Pages, t.Sessions.Get(sessionIndex))
}

// appendUsedIDs encodes the session's ranges from the least to the most recently recorded.
func appendUsedIDs(buffer []byte, ranges Pages[idRange], session *Session) []byte {
	index := session.UsedAcquireIDs
	for range session.usedIDRangeCount {
		record := ranges.Get(index)
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, record.first), record.last)
		index = record.links.Next
	}
	return buffer
}

func decodeIDRange(data []byte) (first, last uint64) {
	return binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[IDRangeSize/2:])
}

// loadUsedIDs replaces the session's ranges. It keeps the records of those that an update of a copy repeats.
func (t *Store) loadUsedIDs(sessionIndex SessionSlot, encoded []byte) error {
	session := t.Sessions.Edit(sessionIndex)
	next := session.UsedAcquireIDs
	for range session.usedIDRangeCount {
		index, record := next, t.idRanges.Edit(next)
		next = record.links.Next
		if len(encoded) > 0 {
			if first, last := decodeIDRange(encoded); last == record.last {
				record.first, encoded = first, encoded[IDRangeSize:]
				continue
			}
		}
		t.removeIDRange(sessionIndex, index)
	}
	for ; len(encoded) > 0; encoded = encoded[IDRangeSize:] {
		first, last := decodeIDRange(encoded)
		if next := t.findIDRange(session.usedIDRoot, first); first == 0 || first > last || next != 0 && t.idRanges.Get(next).first <= last {
			return fmt.Errorf("the range %d to %d in used_acquire_ids of session %016x must be positive, ascending and disjoint from the others", first, last, session.ID)
		}
		t.appendIDRange(sessionIndex, first, last)
	}
	return nil
}
