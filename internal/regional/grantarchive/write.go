package grantarchive

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// No merged segment lasts longer than one part in retentionDivisor of the retention.
	retentionDivisor = 16
	// segmentOverhead is about the size of a GrantSegment on disk.
	segmentOverhead = 128
)

// Write implements grantlog.Archive.
func (a *Archive) Write(writes []grantlog.Write, now int64) error {
	if len(writes) == 0 {
		return nil
	}
	isDiskLow := a.isDiskLow(a.path) && !a.legacy.isInPlace && !a.legacy.isPausedWithSpace && !a.salvage.isInPlace
	insertWrites := func(s *store) {
		for i := range writes {
			write := &writes[i]
			h := createHistory(s, write.GetHistoryID(), write.Settings)
			previousSize := h.Size
			a.builder.insertWrite(h, write, now)
			if h.insertHeldRecords(write.HeldRecords); isDiskLow {
				// A deletion frees a whole segment, which later writes may fill. Guard LOW_DISK_KEEPS_SIZE.
				h.trimSegments(0, max(previousSize, h.TrimMaxSize, minGrownSize))
			}
			h.putHeader()
		}
	}
	err := a.runTransaction(insertWrites)
	if errors.Is(err, grantlog.ErrCorrupt) { // The new file takes them, because no other replica may have them. Guard WRITE_OUTLASTS_DAMAGE.
		err = errors.Join(err, a.runTransaction(insertWrites))
	}
	for i := range writes {
		if err == nil && writes[i].Spill != nil {
			a.spills.removeFile(writes[i].Spill)
		}
	}
	return err
}

func (b *segmentBuilder) insertWrite(h *history, write *grantlog.Write, now int64) {
	block := grantlog.CopyBlockHeader(write.Block)
	if write.IsFetched {
		var err error
		block.Records, err = s2.Decode(nil, write.Block.Records)
		h.recordError(err)
	} else {
		block.Records, block.RecordedAtUs = write.Block.Records, now
	}
	b.insertBlock(h, block)
}

// insertBlock stores the ranges of block that h lacks. A restarted replica derives some a second time.
func (b *segmentBuilder) insertBlock(h *history, block *peerpb.GrantBlock) {
	missing := h.listMissing(block.After, block.Last)
	if len(missing) == 0 {
		h.updateIdleTime(block)
		return
	}
	defer func() {
		clear(b.records)
		b.records, b.starts = b.records[:0], b.starts[:0]
	}()
	if h.recordError(b.joinRecords(block)); h.err != nil {
		return
	}
	for _, hole := range missing {
		clipped, records := grantlog.CopyBlockHeader(block), b.records
		if clipped.After, clipped.Last = hole.After, hole.Last; hole.After != block.After || hole.Last != block.Last {
			records = clipRecords(records, clipped)
		}
		if hole.After != block.After {
			clipped.GapCause = meridianv1.GapCause_GAP_CAUSE_NOT_REPLICATED
		}
		if hole.Last != block.Last {
			clipped.IdleUntilUs = 0
		}
		if hole.After < h.TrimmedRevision {
			h.shortenTrimmedRange(clipped)
		}
		b.insertSegment(h, clipped, records)
	}
}

// updateIdleTime notes that no event follows the last revision of block before its IdleUntilUs. That replaces a time from a clock that was ahead.
func (h *history) updateIdleTime(block *peerpb.GrantBlock) {
	if segment := h.findSegment(block.Last); segment != nil && segment.Block.Last == block.Last && block.IdleUntilUs != 0 {
		segment.Block.IdleUntilUs = block.IdleUntilUs
		h.putSegment(segment)
	}
}

// insertSegment requires that h lacks the whole range of block.
func (b *segmentBuilder) insertSegment(h *history, block *peerpb.GrantBlock, records []grantlog.Record) {
	previous := h.findSegment(block.After)
	if previous != nil && previous.RawSize < grantlog.MinSegmentSize &&
		(block.EndedAtUs-previous.Block.StartedAtUs)/1000 < int64(h.Settings.GetRetentionMs()/retentionDivisor) {
		records = h.mergeRecords(previous, records)
		h.deleteSegment(previous)
		block.After, block.StartedAtUs, block.GapCause = previous.Block.After, previous.Block.StartedAtUs, previous.Block.GapCause
		block.RecordedAtUs = max(block.RecordedAtUs, previous.Block.RecordedAtUs)
	}
	segment := &peerpb.GrantSegment{Block: block, StoredSize: 2 * segmentOverhead, FirstEventUs: math.MaxInt64}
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
	h.putSegmentCopy(segment)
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
	earlier := h.listRecords(previous)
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

// listMissing returns the ranges above after, up to last, that are neither stored nor beyond the limits.
func (h *history) listMissing(after, last int64) (missing []*peerpb.RevisionRange) {
	if !h.IsTrimmedRangeMissing { // Guard HISTORY_REFETCH.
		after = max(after, h.TrimmedRevision)
	}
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
