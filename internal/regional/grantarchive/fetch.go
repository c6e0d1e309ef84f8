package grantarchive

import (
	"slices"

	"github.com/klauspost/compress/s2"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	maxFetchedRangeCount = 256
	// fullReplySize is the uncompressed size from which a reply takes no further segment.
	fullReplySize = 2 << 20
)

// ListMissing implements grantlog.Archive.
func (a *Archive) ListMissing(id grantlog.HistoryID, lastRevision int64) (missing []*peerpb.RevisionRange, err error) {
	err = a.viewHistory(id, func(h *history) error {
		var firstRevision int64
		if first := h.findNextSegment(0); first != nil &&
			(first.Block.GapCause == meridianv1.GapCause_GAP_CAUSE_UNSPECIFIED || first.Block.GapCause == meridianv1.GapCause_GAP_CAUSE_NOT_ENABLED) {
			firstRevision = first.Block.After
		}
		missing = h.listMissing(firstRevision, lastRevision)
		return h.err
	})
	return missing[max(len(missing)-maxFetchedRangeCount, 0):], err
}

// AnswerFetch implements grantlog.Archive. It sends whole segments, which the recipient clips.
func (a *Archive) AnswerFetch(fetch *peerpb.GrantFetch) (*peerpb.GrantFetchReply, error) {
	reply := &peerpb.GrantFetchReply{Namespace: fetch.Namespace, StartIndex: fetch.StartIndex, IsProbe: fetch.IsProbe}
	var segments []*peerpb.GrantSegment
	err := a.viewHistory(grantlog.HistoryID{Namespace: fetch.Namespace, StartIndex: fetch.StartIndex}, func(h *history) error {
		if segments = h.selectSegments(fetch.Ranges); !fetch.IsProbe {
			for _, segment := range slices.Backward(segments) {
				reply.Blocks = append(reply.Blocks, h.encodeBlock(segment))
			}
		}
		return h.err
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
func (h *history) encodeBlock(segment *peerpb.GrantSegment) *peerpb.GrantBlock {
	var records []grantlog.Record
	h.readSegment(segment, func(record *grantlog.Record) { records = append(records, *record) })
	slices.SortFunc(records, compareGrants)
	block := copyBlockHeader(segment.Block)
	data := make([]byte, 0, segment.RawSize)
	for i := range records {
		data = grantlog.AppendRecord(data, grantlog.GetBase(block), &records[i])
	}
	block.Records = s2.Encode(nil, data)
	return block
}
