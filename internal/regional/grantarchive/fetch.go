package grantarchive

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// fullReplySize is the uncompressed size from which a reply takes no further segment.
const fullReplySize = 2 << 20

// ListMissing implements grantlog.Archive.
func (a *Archive) ListMissing(id grantlog.HistoryID, lastRevision int64) (missing []*peerpb.RevisionRange, err error) {
	err = a.viewHistory(id, func(h *history) {
		var firstRevision int64
		if first := h.findNextSegment(0); first != nil && startsHistory(first.Block) {
			firstRevision = first.Block.After
		}
		missing = h.listMissing(firstRevision, lastRevision)
	})
	return missing, err
}

// startsHistory reports whether no replica has recorded anything before block.
func startsHistory(block *peerpb.GrantBlock) bool {
	return block.GapCause == meridianv1.GapCause_GAP_CAUSE_UNSPECIFIED || block.GapCause == meridianv1.GapCause_GAP_CAUSE_NOT_ENABLED
}

// ListStored implements grantlog.Archive.
func (a *Archive) ListStored(isSelected func(grantlog.HistoryID) bool) (stored []grantlog.StoredRanges, err error) {
	switch {
	case !a.legacy.isFinished:
		return nil, errors.New("the file of format 1 is not converted yet")
	case a.countDamagedFiles() > 0:
		return nil, errors.New("the records of a damaged file are not copied yet")
	case !a.hasFile():
		return nil, nil
	}
	err = a.runTransaction(func(s *store) {
		for _, found := range s.listHistories() {
			if id := decodeHistoryID(found.key); isSelected(id) {
				stored = append(stored, grantlog.StoredRanges{History: id, Ranges: loadHistory(s, id, found.number).listStored()})
			}
		}
	})
	return stored, err
}

func (h *history) listStored() (ranges []*peerpb.RevisionRange) {
	for segment := range h.iterateSegments(0) {
		if count := len(ranges); count > 0 && ranges[count-1].Last == segment.Block.After {
			ranges[count-1].Last = segment.Block.Last
		} else {
			ranges = append(ranges, &peerpb.RevisionRange{After: segment.Block.After, Last: segment.Block.Last})
		}
	}
	return ranges
}

// AnswerFetch implements grantlog.Archive. It sends whole segments, which the recipient clips.
func (a *Archive) AnswerFetch(fetch *peerpb.GrantFetch) (*peerpb.GrantFetchReply, error) {
	reply := &peerpb.GrantFetchReply{Namespace: fetch.Namespace, StartIndex: fetch.StartIndex, HistoryId: fetch.HistoryId, IsProbe: fetch.IsProbe}
	var segments []*peerpb.GrantSegment
	err := a.viewHistory(grantlog.GetMessageHistoryID(fetch), func(h *history) {
		if segments = h.selectSegments(fetch.Ranges); fetch.IsProbe {
			return
		}
		if last := h.findLastBeforeGap(segments, fetch.Ranges); fetch.FirstOpenToken > 0 && fetch.FirstOpenToken <= last { // Guard FETCH_OPEN_GRANTS.
			if reply.OpenRecords, reply.NextOpenToken = h.encodeOpenGrants(fetch.FirstOpenToken, last); reply.NextOpenToken <= last || len(reply.OpenRecords) >= fullReplySize {
				return
			}
		}
		for _, segment := range slices.Backward(segments) {
			block := encodeBlock(segment, h.listRecords(segment))
			if block.Records = s2.Encode(nil, block.Records); h.TrimmedRevision > 0 && block.After == h.TrimmedRevision {
				block.GapCause = h.TrimCause // The recipient would otherwise report the deleted records as not replicated.
			}
			reply.Blocks = append(reply.Blocks, block)
		}
	})
	if err != nil || fetch.IsProbe && len(segments) == 0 {
		return nil, err
	}
	return reply, nil
}

// selectSegments returns the latest segments that overlap ranges, latest first.
func (h *history) selectSegments(ranges []*peerpb.RevisionRange) (segments []*peerpb.GrantSegment) {
	var size uint64
	for _, missing := range slices.Backward(ranges) {
		segment := h.findSegment(missing.Last)
		if segment == nil {
			segment = h.findPreviousSegment(missing.Last)
		}
		for ; segment != nil && segment.Block.Last > missing.After && h.err == nil; segment = h.findPreviousSegment(segment.Block.Last) {
			if segments, size = append(segments, segment), size+segment.RawSize+segmentOverhead; size >= fullReplySize {
				return segments
			}
		}
	}
	return segments
}

// encodeBlock puts the starts in the order of their tokens, as in a replica's own block.
func encodeBlock(segment *peerpb.GrantSegment, records []grantlog.Record) *peerpb.GrantBlock {
	slices.SortFunc(records, compareGrants)
	block := grantlog.CopyBlockHeader(segment.Block)
	data := make([]byte, 0, segment.RawSize)
	for i := range records {
		data = grantlog.AppendRecord(data, grantlog.GetBase(block), &records[i])
	}
	block.Records = data
	return block
}
