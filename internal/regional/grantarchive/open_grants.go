package grantarchive

// A grant that starts in one gap and ends in another is in no segment between them, so a fetch sends it separately.

import (
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// findLastBeforeGap returns the last revision of the latest of segments whose next revision is in ranges and not stored, or 0.
func (h *history) findLastBeforeGap(segments []*peerpb.GrantSegment, ranges []*peerpb.RevisionRange) int64 {
	for _, segment := range segments {
		last := segment.Block.Last
		for _, missing := range ranges {
			if missing.After < last && last < missing.Last && h.findSegment(last+1) == nil {
				return last
			}
		}
	}
	return 0
}

// encodeOpenGrants returns the grants without a stored end whose tokens are at least firstToken, and below nextToken.
// nextToken is at most lastToken only if the records have reached fullReplySize. A segment must end at lastToken.
func (h *history) encodeOpenGrants(firstToken, lastToken int64) (records []byte, nextToken int64) {
	nextToken = firstToken
	var cost int
	addRecord := func(record *grantlog.Record) { records = grantlog.AppendRecord(records, grantlog.Base{}, record) }
	for segment := range h.iterateSegments(firstToken) {
		for span := range h.iterateSpans(nextToken-1, segment.Block.After) {
			if span.Token >= nextToken && len(records)+cost >= fullReplySize { // The grants of one token are not divided.
				return records, nextToken
			}
			if nextToken, cost = span.Token+1, cost+keyCost; span.EndRevision == 0 {
				addRecord(span)
			}
		}
		if cost += keyCost; segment.OpenCount > 0 {
			h.readSegment(segment, func(record *grantlog.Record) {
				if cost++; record.HasStart && record.Token >= firstToken && record.EndRevision == 0 && h.findSpan(record).EndRevision == 0 {
					addRecord(record)
				}
			})
		}
		if nextToken = segment.Block.Last + 1; nextToken > lastToken || len(records)+cost >= fullReplySize {
			break
		}
	}
	return records, nextToken
}
