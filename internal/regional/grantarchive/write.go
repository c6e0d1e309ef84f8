package grantarchive

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/bbolt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// No merged segment lasts longer than one part in retentionDivisor of the retention.
	retentionDivisor = 16
	// segmentOverhead is about the size of a GrantSegment on disk.
	segmentOverhead = 128
	// trimInterval is the time between passes over the histories that get no writes.
	trimInterval = 10 * time.Second
)

// Write implements grantlog.Archive.
func (a *Archive) Write(writes []grantlog.Write, now int64) error {
	isTrimDue := max(now-a.trimmedAt, a.trimmedAt-now) >= trimInterval.Microseconds()
	if len(writes) == 0 && (!isTrimDue || !a.hasFile()) {
		return nil
	}
	limits := trimLimits{now: now, isDiskLow: a.isDiskLow(a.path)}
	return a.runTransaction((*bbolt.DB).Update, func(transaction *bbolt.Tx) error {
		latestWrites := findLatestWrites(writes)
		for i := range writes {
			if err := a.applyWrite(transaction, &writes[i], latestWrites[writes[i].GetHistoryID()], limits); err != nil {
				return err
			}
		}
		if !isTrimDue {
			return nil
		}
		a.trimmedAt = now
		return trimAllHistories(transaction, limits)
	})
}

func (a *Archive) applyWrite(transaction *bbolt.Tx, write, latest *grantlog.Write, limits trimLimits) error {
	bucket, err := transaction.CreateBucketIfNotExists(encodeHistoryID(write.GetHistoryID()))
	if err != nil {
		return err
	}
	bucket.FillPercent = 1 // Keys of each kind arrive in ascending order.
	h, err := loadHistory(bucket)
	if err != nil {
		return err
	}
	h.Settings = cmp.Or(h.Settings, write.Settings)
	h.updateSettings(latest)
	previousSize := h.Size
	a.builder.insertBlock(h, write)
	h.insertHeldRecords(write.HeldRecords)
	h.trimSegments(limits, previousSize)
	h.putValue([]byte{headerKind}, protocol.Marshal(h.StoredHistory))
	return h.err
}

// insertBlock stores the ranges of the block that h lacks. A restarted replica derives some a second time.
func (b *segmentBuilder) insertBlock(h *history, write *grantlog.Write) {
	block := write.Block
	missing := h.listMissing(block.After, block.Last)
	if len(missing) == 0 {
		return
	}
	defer func() {
		clear(b.records)
		b.records, b.starts = b.records[:0], b.starts[:0]
	}()
	if write.IsFetched {
		records, err := s2.Decode(nil, block.Records)
		if block = copyBlockHeader(block); err != nil {
			h.recordError(err)
			return
		}
		block.Records = records
	}
	if h.recordError(b.joinRecords(block)); h.err != nil {
		return
	}
	for _, hole := range missing {
		clipped, records := copyBlockHeader(block), b.records
		if clipped.After, clipped.Last = hole.After, hole.Last; hole.After != block.After || hole.Last != block.Last {
			records = clipRecords(records, clipped)
		}
		if hole.After != block.After {
			clipped.GapCause = meridianv1.GapCause_GAP_CAUSE_NOT_REPLICATED
		}
		b.insertSegment(h, clipped, records)
	}
}

func copyBlockHeader(block *peerpb.GrantBlock) *peerpb.GrantBlock {
	return &peerpb.GrantBlock{After: block.After, Last: block.Last, StartedAtUs: block.StartedAtUs, EndedAtUs: block.EndedAtUs, GapCause: block.GapCause}
}

// insertSegment requires that h lacks the whole range of block.
func (b *segmentBuilder) insertSegment(h *history, block *peerpb.GrantBlock, records []grantlog.Record) {
	previous := h.findSegment(block.After)
	if previous != nil && previous.RawSize < grantlog.MinSegmentSize &&
		(block.EndedAtUs-previous.Block.StartedAtUs)/1000 < int64(h.Settings.RetentionMs/retentionDivisor) {
		records = h.mergeRecords(previous, records)
		h.deleteSegment(previous)
		block.After, block.StartedAtUs, block.GapCause = previous.Block.After, previous.Block.StartedAtUs, previous.Block.GapCause
	}
	segment := &peerpb.GrantSegment{Block: block, StoredSize: segmentOverhead, FirstEventUs: math.MaxInt64}
	var lateEnds []*grantlog.Record
	for i := range records {
		record := &records[i]
		if record.EndRevision != 0 {
			includeEventTime(segment, record.EndedAt)
		}
		if !record.HasStart {
			lateEnds = append(lateEnds, record)
			continue
		}
		includeEventTime(segment, record.GrantedAt)
		if segment.LastEndUs = max(segment.LastEndUs, record.EndedAt); record.EndRevision == 0 {
			segment.OpenCount++
		}
	}
	for span := range h.iterateSpans(block.After, block.Last) { // A later segment may have been stored first.
		if span.EndRevision > block.Last {
			countLateEnd(segment, span)
		}
	}
	b.putParts(h, segment, records)
	h.putSegment(segment)
	h.Size += segment.StoredSize
	h.insertLateEnds(lateEnds)
}

func includeEventTime(segment *peerpb.GrantSegment, time int64) {
	segment.FirstEventUs, segment.LastEventUs = min(segment.FirstEventUs, time), max(segment.LastEventUs, time)
}

func countLateEnd(segment *peerpb.GrantSegment, end *grantlog.Record) {
	segment.OpenCount, segment.LastEndUs = max(segment.OpenCount, 1)-1, max(segment.LastEndUs, end.EndedAt)
}

// mergeRecords returns the records of previous, followed by those of the next range.
func (h *history) mergeRecords(previous *peerpb.GrantSegment, records []grantlog.Record) []grantlog.Record {
	var earlier []grantlog.Record
	h.readSegment(previous, func(record *grantlog.Record) { earlier = append(earlier, *record) })
	slices.SortFunc(earlier, compareGrants)
	var merged segmentBuilder
	for i := range earlier {
		merged.addStart(&earlier[i])
	}
	for i := range records {
		if record := &records[i]; record.HasStart || record.Token <= previous.Block.After {
			merged.records = append(merged.records, *record)
		} else if started := merged.findStart(record); started != nil {
			started.SetEnd(record)
		}
	}
	return merged.records
}

func compareGrants(a, b grantlog.Record) int {
	return cmp.Or(cmp.Compare(a.Token, b.Token), bytes.Compare(a.Name, b.Name))
}

// insertLateEnds stores the spans of ends whose starts precede their segment.
func (h *history) insertLateEnds(ends []*grantlog.Record) {
	slices.SortFunc(ends, func(a, b *grantlog.Record) int { return compareGrants(*a, *b) })
	var started *peerpb.GrantSegment
	for _, end := range ends {
		span := h.findSpan(end)
		if span.EndRevision != 0 { // A merged segment has it again.
			continue
		}
		if span.Token == 0 {
			span = *end
		}
		span.SetEnd(end)
		h.putSpan(&span)
		if started != nil && end.Token > started.Block.Last {
			h.putSegment(started)
			started = nil
		}
		if started == nil {
			started = h.findSegment(end.Token)
		}
		if started != nil {
			countLateEnd(started, end)
		}
	}
	if started != nil {
		h.putSegment(started)
	}
}

// insertHeldRecords stores a span for each grant that h knows nothing of.
func (h *history) insertHeldRecords(data []byte) {
	var unknown []grantlog.Record
	var record grantlog.Record
	decoder := grantlog.Decoder{Data: data}
	for decoder.ReadRecord(&record) {
		if h.findSegment(record.Token) == nil && h.findSpan(&record).Token == 0 {
			unknown = append(unknown, record)
		}
	}
	h.recordError(decoder.Err)
	slices.SortFunc(unknown, compareGrants)
	for i := range unknown {
		h.putSpan(&unknown[i])
	}
}

// listMissing returns the ranges above after, up to last, that are neither stored nor trimmed.
func (h *history) listMissing(after, last int64) (missing []*peerpb.RevisionRange) {
	after = max(after, h.TrimmedRevision)
	for segment := range h.iterateSegments(after + 1) {
		if segment.Block.After >= last {
			break
		}
		if segment.Block.After > after {
			missing = append(missing, &peerpb.RevisionRange{After: after, Last: segment.Block.After})
		}
		after = segment.Block.Last
	}
	if after < last {
		missing = append(missing, &peerpb.RevisionRange{After: after, Last: last})
	}
	return missing
}
