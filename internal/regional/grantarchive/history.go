package grantarchive

// Each history has these keys, whose numbers are big-endian:
//
//	'h'                  its StoredHistory
//	'i', last revision   the GrantSegment of a range. Ranges do not overlap
//	'p', last, number    one part of that segment's records
//	'p', last, 2^32-1    the history's ID and a copy of that GrantSegment, for a salvage
//	's', token, name     a span: the record of a grant that no single segment has whole
//
// Invariant: a span has an end if a segment has that end without its start. A grant that is
// held and whose start no segment has may have a span without an end.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	headerKind  = 'h'
	segmentKind = 'i'
	partKind    = 'p'
	spanKind    = 's'
	// historyIDPrefixSize is that of the numbers before the namespace in an encoded HistoryID.
	historyIDPrefixSize = 16
	// keyOverhead is what the file needs for an entry besides its key and value.
	keyOverhead = 16
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// history is valid during one transaction.
type history struct {
	*peerpb.StoredHistory
	*store
	// number is 0 for a history that is not stored.
	number int64
	// checksumSeed depends on encodedID.
	encodedID    []byte
	checksumSeed uint32
}

func encodeHistoryID(id grantlog.HistoryID) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.StartIndex), id.RandomID), id.Namespace...)
}

func decodeHistoryID(data []byte) grantlog.HistoryID {
	return grantlog.HistoryID{StartIndex: binary.BigEndian.Uint64(data), RandomID: binary.BigEndian.Uint64(data[8:]), Namespace: string(data[historyIDPrefixSize:])}
}

func encodeKey(kind byte, revision int64, suffix []byte) []byte {
	key := append(make([]byte, 0, 9+len(suffix)), kind)
	return append(binary.BigEndian.AppendUint64(key, uint64(revision)), suffix...)
}

func loadHistory(s *store, id grantlog.HistoryID, number int64) *history {
	encodedID := encodeHistoryID(id)
	h := &history{&peerpb.StoredHistory{}, s, number, encodedID, crc32.Checksum(encodedID, checksumTable)}
	h.recordCorruption(h.UnmarshalVT(h.getValue([]byte{headerKind})))
	return h
}

// createHistory returns the history with id. It adds one with settings if there is none.
func createHistory(s *store, id grantlog.HistoryID, settings *meridianv1.HistorySettings) *history {
	number := s.findHistoryNumber(id)
	if number == 0 {
		number = s.addHistory(id)
	}
	h := loadHistory(s, id, number)
	h.Settings = cmp.Or(h.Settings, settings)
	return h
}

func (h *history) putHeader() { h.putValue([]byte{headerKind}, protocol.Marshal(h.StoredHistory)) }

func computeChecksum(seed uint32, key, value []byte) uint32 {
	return crc32.Update(crc32.Update(seed, checksumTable, key), checksumTable, value)
}

func verifyChecksum(seed uint32, key, stored []byte) (value []byte, isValid bool) {
	size := len(stored) - crc32.Size
	if size < 0 || computeChecksum(seed, key, stored[:size]) != binary.BigEndian.Uint32(stored[size:]) {
		return nil, false
	}
	return stored[:size], true
}

// putValue appends a checksum to value, because that of a page does not cover its position or its age. It returns the size on disk.
func (h *history) putValue(key, value []byte) uint64 {
	value = binary.BigEndian.AppendUint32(value, computeChecksum(h.checksumSeed, key, value))
	h.putEntry(h.number, key, value)
	return uint64(len(key) + len(value) + keyOverhead)
}

// getValue returns nil if key has none.
func (h *history) getValue(key []byte) []byte {
	if h.number == 0 {
		return nil
	}
	return h.checkValue(key, h.getEntry(h.number, key))
}

func (h *history) checkValue(key, stored []byte) []byte {
	value, isValid := verifyChecksum(h.checksumSeed, key, stored)
	if stored != nil && !isValid {
		h.recordCorruption(errors.New("a value does not match its checksum"))
	}
	return value
}

// iterateValues yields the values of kind from firstRevision on. They must not change meanwhile.
func (h *history) iterateValues(kind byte, firstRevision int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		firstKey := encodeKey(kind, firstRevision, nil)
		for count := 1; h.number != 0; count = min(4*count, maxRowsPerQuery) {
			entries := h.listEntries(h.number, firstKey, count)
			for _, entry := range entries {
				if value := h.checkValue(entry.key, entry.value); h.err != nil || !yield(value) {
					return
				}
			}
			if len(entries) < count {
				return
			}
			firstKey = slices.Concat(entries[count-1].key, []byte{0})
		}
	}
}

// iterateSegments yields the segments that have firstRevision or a later one.
func (h *history) iterateSegments(firstRevision int64) iter.Seq[*peerpb.GrantSegment] {
	return func(yield func(*peerpb.GrantSegment) bool) {
		for value := range h.iterateValues(segmentKind, firstRevision) {
			if !yield(h.decodeSegment(value)) {
				return
			}
		}
	}
}

func (h *history) decodeSegment(value []byte) *peerpb.GrantSegment {
	segment := &peerpb.GrantSegment{Block: &peerpb.GrantBlock{}}
	h.recordCorruption(segment.UnmarshalVT(value))
	return segment
}

// findNextSegment returns the first segment that has revision or a later one, or nil.
func (h *history) findNextSegment(revision int64) *peerpb.GrantSegment {
	for segment := range h.iterateSegments(revision) {
		return segment
	}
	return nil
}

// findSegment returns the segment that has revision, or nil.
func (h *history) findSegment(revision int64) *peerpb.GrantSegment {
	if segment := h.findNextSegment(revision); segment != nil && segment.Block.After < revision {
		return segment
	}
	return nil
}

// findPreviousSegment returns the last segment that ends before revision, or nil.
func (h *history) findPreviousSegment(revision int64) *peerpb.GrantSegment {
	if h.number == 0 {
		return nil
	}
	for _, entry := range h.listPreviousEntry(h.number, encodeKey(segmentKind, revision, nil)) {
		return h.decodeSegment(h.checkValue(entry.key, entry.value))
	}
	return nil
}

func (h *history) putSegment(segment *peerpb.GrantSegment) {
	h.putValue(encodeKey(segmentKind, segment.Block.Last, nil), protocol.Marshal(segment))
}

// iterateSpans yields the spans with tokens above after, up to last. It overwrites each with the next.
func (h *history) iterateSpans(after, last int64) iter.Seq[*grantlog.Record] {
	return func(yield func(*grantlog.Record) bool) {
		var span grantlog.Record
		for value := range h.iterateValues(spanKind, after+1) {
			if !h.decodeSpan(value, &span) || span.Token > last || !yield(&span) {
				return
			}
		}
	}
}

// findSpan returns the zero value if the grant of record has none.
func (h *history) findSpan(record *grantlog.Record) (span grantlog.Record) {
	h.decodeSpan(h.getValue(encodeKey(spanKind, record.Token, record.Name)), &span)
	return span
}

func (h *history) decodeSpan(value []byte, span *grantlog.Record) bool {
	decoder := grantlog.Decoder{Data: value}
	hasRecord := decoder.ReadRecord(span)
	h.recordError(decoder.Err)
	return hasRecord
}

func (h *history) putSpan(record *grantlog.Record) {
	key, value := encodeKey(spanKind, record.Token, record.Name), grantlog.AppendRecord(nil, grantlog.Base{}, record)
	h.deleteSpan(record)
	h.Size += h.putValue(key, value)
}

func (h *history) deleteSpan(record *grantlog.Record) {
	key := encodeKey(spanKind, record.Token, record.Name)
	if stored := h.getEntry(h.number, key); stored != nil {
		h.Size -= uint64(len(key) + len(stored) + keyOverhead)
		h.deleteEntry(h.number, key)
	}
}

func isSameGrant(a, b *grantlog.Record) bool {
	return a.Token == b.Token && bytes.Equal(a.Name, b.Name)
}
