package grantarchive

// Each history is a bucket with these keys, whose numbers are big-endian:
//
//	'h'                  its StoredHistory
//	'i', last revision   the GrantSegment of a range. Ranges do not overlap
//	'p', last, number    one part of that segment's records
//	's', token, name     a span: the record of a grant that no single segment has whole
//
// Invariant: a span has an end if a segment has that end without its start. A grant that is
// held and whose start no segment has may have a span without an end.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"go.etcd.io/bbolt"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	headerKind  = 'h'
	segmentKind = 'i'
	partKind    = 'p'
	spanKind    = 's'
	// formatVersion starts the name of each bucket.
	formatVersion = 1
	// keyOverhead is what bbolt needs for an element besides its key and value.
	keyOverhead = 16
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// history is valid during one transaction. Its methods do nothing useful after a failure, which err keeps.
type history struct {
	*peerpb.StoredHistory
	// bucket is nil for a history that is not stored.
	bucket *bbolt.Bucket
	err    error
}

func newEmptyHistory() *history { return &history{StoredHistory: &peerpb.StoredHistory{}} }

func encodeHistoryID(id grantlog.HistoryID) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{formatVersion}, id.StartIndex), id.Namespace...)
}

func encodeKey(kind byte, revision int64, suffix []byte) []byte {
	key := append(make([]byte, 0, 9+len(suffix)), kind)
	return append(binary.BigEndian.AppendUint64(key, uint64(revision)), suffix...)
}

func loadHistory(bucket *bbolt.Bucket) (*history, error) {
	h := newEmptyHistory()
	if h.bucket = bucket; bucket != nil {
		h.recordCorruption(h.UnmarshalVT(h.getValue([]byte{headerKind})))
	}
	return h, h.err
}

func (h *history) recordError(err error) {
	if h.err == nil {
		h.err = err
	}
}

func (h *history) recordCorruption(err error) {
	if err != nil {
		h.recordError(fmt.Errorf("%w: %w", grantlog.ErrCorrupt, err))
	}
}

// putValue appends a checksum to value, which bbolt lacks, and takes ownership of it. It returns the size on disk.
func (h *history) putValue(key, value []byte) uint64 {
	value = binary.BigEndian.AppendUint32(value, crc32.Update(crc32.Checksum(key, checksumTable), checksumTable, value))
	h.recordError(h.bucket.Put(key, value))
	return uint64(len(key) + len(value) + keyOverhead)
}

// getValue returns nil if key has none.
func (h *history) getValue(key []byte) []byte { return h.checkValue(key, h.bucket.Get(key)) }

func (h *history) checkValue(key, stored []byte) []byte {
	if stored == nil {
		return nil
	}
	size := len(stored) - crc32.Size
	if size < 0 || crc32.Update(crc32.Checksum(key, checksumTable), checksumTable, stored[:size]) != binary.BigEndian.Uint32(stored[size:]) {
		h.recordCorruption(errors.New("a value does not match its checksum"))
		return nil
	}
	return stored[:size]
}

// iterateValues yields the values of kind from firstRevision on. The bucket must not change meanwhile.
func (h *history) iterateValues(kind byte, firstRevision int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if h.bucket == nil {
			return
		}
		cursor := h.bucket.Cursor()
		for key, stored := cursor.Seek(encodeKey(kind, firstRevision, nil)); key != nil && key[0] == kind; key, stored = cursor.Next() {
			if value := h.checkValue(key, stored); h.err != nil || !yield(value) {
				return
			}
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
	if h.bucket == nil {
		return nil
	}
	cursor := h.bucket.Cursor()
	step := cursor.Prev
	if key, _ := cursor.Seek(encodeKey(segmentKind, revision, nil)); key == nil {
		step = cursor.Last
	}
	if key, stored := step(); key != nil && key[0] == segmentKind {
		return h.decodeSegment(h.checkValue(key, stored))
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
	if stored := h.bucket.Get(key); stored != nil {
		h.Size -= uint64(len(key) + len(stored) + keyOverhead)
		h.recordError(h.bucket.Delete(key))
	}
}

func isSameGrant(a, b *grantlog.Record) bool {
	return a.Token == b.Token && bytes.Equal(a.Name, b.Name)
}
