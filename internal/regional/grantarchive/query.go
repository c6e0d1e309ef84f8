package grantarchive

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// maxPageCost bounds the work for one page to about 50 ms. The unit is the decoding of one record.
	maxPageCost = 1 << 20
	// keyCost is that of reading one key.
	keyCost = 8
)

// pageReader fills one page.
type pageReader struct {
	*history
	query *grantlog.Query
	page  *meridianv1.ListPage
	// cursor follows the last event that was listed or skipped.
	cursor         grantlog.Cursor
	name, prefix   []byte
	since, until   int64
	isFollowing    bool
	size, cost     int
	lastGap        *gap
	openStartTimes map[partID]map[grantID]int64
}

type partID struct {
	lastRevision int64
	number       uint32
}

type grantID struct {
	token int64
	name  string
}

// gap is a range of revisions without a segment.
type gap struct {
	after, last        int64
	startedAt, endedAt int64
	cause              meridianv1.GapCause
}

// limitEstimate takes a grant that started in g. Its estimate is late by any time for which the group had no leader,
// so a query for the time after g would list neither the grant nor g.
func (g *gap) limitEstimate(record *grantlog.Record) {
	if !record.HasStart {
		record.GrantedAt = min(max(record.GrantedAt, g.startedAt), g.endedAt)
	}
}

// event is a record at its position in a listing.
type event struct {
	revision int64
	record   grantlog.Record
}

// ReadPage implements grantlog.Archive.
func (a *Archive) ReadPage(query *grantlog.Query) (*meridianv1.ListPage, error) {
	selection := query.List.GetHistory()
	r := &pageReader{
		query: query, page: &meridianv1.ListPage{}, cursor: query.Cursor, name: []byte(selection.GetName()), prefix: []byte(query.List.GetPrefix()),
		since: selection.GetSinceUs(), until: cmp.Or(selection.GetUntilUs(), math.MaxInt64), isFollowing: selection.GetFollow(),
		openStartTimes: map[partID]map[grantID]int64{},
	}
	err := a.viewHistory(query.History, func(h *history) {
		r.history = h
		isComplete := r.listRanges()
		if r.page.IsCurrent = isComplete && r.isFollowing; r.page.IsCurrent {
			r.cursor.LastRevision = 0
		}
		if !isComplete || r.isFollowing {
			r.cursor.LogID = query.Cursor.LogID
			r.page.NextPageToken = r.cursor.Encode(query.History)
		}
	})
	return r.page, err
}

// getFirstRevision returns the lowest revision that may have an event after the cursor.
func (r *pageReader) getFirstRevision() int64 {
	if r.cursor.Name != "" {
		return r.cursor.Revision
	}
	return r.cursor.Revision + 1
}

// iterateRanges calls one of the two functions for each range from firstRevision on, until that returns false.
func (r *pageReader) iterateRanges(firstRevision int64, visitGap func(*gap) bool, visitSegment func(*peerpb.GrantSegment) bool) bool {
	next := gap{after: r.TrimmedRevision, startedAt: r.TrimmedAtUs}
	if firstRevision <= r.TrimmedRevision && !visitGap(&gap{last: r.TrimmedRevision, endedAt: r.TrimmedAtUs, cause: r.TrimCause}) {
		return false
	}
	if previous := r.findPreviousSegment(firstRevision); previous != nil {
		next = gap{after: previous.Block.Last, startedAt: getIdleEnd(previous.Block)}
	}
	visitGapUntil := func(last, endedAt int64, cause meridianv1.GapCause) bool {
		if next.after > 0 {
			cause = cmp.Or(cause, meridianv1.GapCause_GAP_CAUSE_NOT_REPLICATED)
		}
		// The clocks of two leaders may differ in either direction.
		return last <= next.after || last < firstRevision || cause == meridianv1.GapCause_GAP_CAUSE_UNSPECIFIED ||
			visitGap(&gap{next.after, last, min(next.startedAt, endedAt), max(next.startedAt, endedAt), cause})
	}
	for segment := range r.iterateSegments(firstRevision) {
		block := segment.Block
		if next.after >= r.cursor.LastRevision {
			return true
		}
		if r.cost += keyCost; !visitGapUntil(block.After, block.StartedAtUs, block.GapCause) || !visitSegment(segment) {
			return false
		}
		next = gap{after: block.Last, startedAt: getIdleEnd(block)}
	}
	return visitGapUntil(r.cursor.LastRevision, r.query.GapEndedAt, r.query.GapCause)
}

// getIdleEnd returns the time before which no event follows block.
func getIdleEnd(block *peerpb.GrantBlock) int64 { return max(block.EndedAtUs, block.IdleUntilUs) }

// listRanges reports whether it has reached the end of the listing.
func (r *pageReader) listRanges() bool {
	return r.getFirstRevision() > r.cursor.LastRevision || r.iterateRanges(r.getFirstRevision(), r.listGap, r.listSegment)
}

// advanceCursor follows a whole range, and reports whether the page may take another.
func (r *pageReader) advanceCursor(lastRevision int64) bool {
	r.cursor = grantlog.Cursor{Revision: min(lastRevision, r.cursor.LastRevision), LastRevision: r.cursor.LastRevision}
	return r.cost < maxPageCost
}

// addRecord returns false if the page is full.
func (r *pageReader) addRecord(record *meridianv1.HistoryRecord) bool {
	if len(r.page.History) >= int(cmp.Or(r.query.List.GetPageSize(), protocol.MaxPageSize)) || r.size > protocol.MaxPageBytes {
		return false
	}
	r.page.History, r.size = append(r.page.History, record), r.size+record.SizeVT()
	return true
}

// mayHideGrant reports whether a grant that started in missing may have lasted until the query's period, and have no record.
func (r *pageReader) mayHideGrant(missing *gap) bool {
	return missing.endedAt >= r.since ||
		r.HasLostSpans && !r.isFollowing && r.findLastGap(missing.after+1).endedAt >= r.since // Guard LOST_SPANS_REPORTED.
}

func (r *pageReader) listGap(missing *gap) bool {
	if !r.cursor.IsInGap && missing.startedAt <= r.until && r.mayHideGrant(missing) &&
		!r.addRecord(&meridianv1.HistoryRecord{GrantedAtUs: missing.startedAt, EndedAtUs: missing.endedAt, GapCause: missing.cause}) {
		return false
	}
	r.cursor.IsInGap = true
	if r.isFollowing {
		return r.advanceCursor(missing.last)
	}
	for span := range r.iterateSpans(max(missing.after, r.getFirstRevision()-1), min(missing.last, r.cursor.LastRevision)) {
		if !r.cursor.Precedes(span.Token, span.Name) {
			continue
		}
		if missing.limitEstimate(span); r.matchesName(span) && !r.listGrant(span) {
			return false
		}
		r.cursor.Revision, r.cursor.Name = span.Token, string(span.Name)
		if r.cost += keyCost; r.cost >= maxPageCost {
			return false
		}
	}
	return r.advanceCursor(missing.last)
}

func (r *pageReader) matchesName(record *grantlog.Record) bool {
	if len(r.name) > 0 {
		return bytes.Equal(record.Name, r.name)
	}
	return bytes.HasPrefix(record.Name, r.prefix)
}

func (r *pageReader) maySelect(segment *peerpb.GrantSegment) bool {
	if segment.PartCount == 0 || segment.FirstEventUs > r.until {
		return false
	}
	if r.isFollowing {
		return segment.LastEventUs >= r.since
	}
	return segment.OpenCount > 0 || segment.LastEndUs >= r.since
}

func (r *pageReader) listSegment(segment *peerpb.GrantSegment) bool {
	var events []event
	// A page takes few of a large segment's events, so only those up to lastRevision are kept.
	lastRevision := min(segment.Block.Last, r.cursor.LastRevision)
	collect := func(record *grantlog.Record) {
		if r.cost++; record.Token > lastRevision || !r.matchesName(record) {
			return
		}
		if events = r.appendEvents(events, record, lastRevision); len(events) >= 2*protocol.MaxPageSize {
			sortEvents(events)
			lastRevision = events[protocol.MaxPageSize].revision
			events = slices.DeleteFunc(events, func(kept event) bool { return kept.revision > lastRevision })
		}
	}
	switch {
	case !r.maySelect(segment):
	case len(r.name) > 0:
		r.readPart(segment, selectPart(segment, r.name), collect)
	default:
		r.readSegment(segment, collect)
	}
	sortEvents(events)
	for i := range events {
		if !r.listEvent(&events[i].record) {
			return false
		}
		r.cursor = grantlog.Cursor{Revision: events[i].revision, Name: string(events[i].record.Name), LastRevision: r.cursor.LastRevision}
	}
	return r.advanceCursor(lastRevision) && lastRevision == min(segment.Block.Last, r.cursor.LastRevision)
}

func sortEvents(events []event) {
	slices.SortFunc(events, func(a, b event) int {
		if a.revision != b.revision {
			return cmp.Compare(a.revision, b.revision)
		}
		return bytes.Compare(a.record.Name, b.record.Name)
	})
}

func (r *pageReader) appendEvents(events []event, record *grantlog.Record, lastRevision int64) []event {
	isSelected := func(revision, startedAt, endedAt int64) bool {
		return revision <= lastRevision && r.cursor.Precedes(revision, record.Name) && startedAt <= r.until && endedAt >= r.since
	}
	if !r.isFollowing {
		if record.HasStart && isSelected(record.Token, record.GrantedAt, cmp.Or(record.EndedAt, math.MaxInt64)) {
			events = append(events, event{record.Token, *record})
		}
		return events
	}
	if record.HasStart && isSelected(record.Token, record.GrantedAt, record.GrantedAt) {
		events = append(events, event{record.Token, *record})
		events[len(events)-1].record.SetEnd(&grantlog.Record{})
	}
	if record.EndRevision != 0 && isSelected(record.EndRevision, record.EndedAt, record.EndedAt) {
		events = append(events, event{record.EndRevision, *record})
	}
	return events
}

// listEvent completes a record from the other segment that has its grant. It returns false if the page is full.
func (r *pageReader) listEvent(record *grantlog.Record) bool {
	if r.isFollowing {
		if !record.HasStart {
			r.restoreStart(record)
		}
		return r.addRecord(record.Describe())
	}
	if record.EndRevision == 0 {
		span := r.findSpan(record)
		record.SetEnd(&span)
		r.cost += keyCost
	}
	return r.listGrant(record)
}

// restoreStart replaces the estimated start of an end with the recorded one, if there is one.
func (r *pageReader) restoreStart(end *grantlog.Record) {
	segment := r.findSegment(end.Token)
	if segment == nil || segment.PartCount == 0 {
		if span := r.findSpan(end); span.Token != 0 {
			end.GrantedAt, end.HasStart = span.GrantedAt, span.HasStart
		}
		r.iterateRanges(end.Token, func(missing *gap) bool {
			missing.limitEstimate(end)
			return false
		}, func(*peerpb.GrantSegment) bool { return false })
		return
	}
	id := partID{segment.Block.Last, selectPart(segment, end.Name)}
	if r.openStartTimes[id] == nil {
		r.openStartTimes[id] = map[grantID]int64{}
		r.readPart(segment, id.number, func(record *grantlog.Record) {
			if r.cost++; record.EndRevision == 0 {
				r.openStartTimes[id][grantID{record.Token, string(record.Name)}] = record.GrantedAt
			}
		})
	}
	if grantedAt, exists := r.openStartTimes[id][grantID{end.Token, string(end.Name)}]; exists {
		end.GrantedAt, end.HasStart = grantedAt, true
	}
}

// listGrant skips a grant outside the times of the query. It returns false if the page is full.
func (r *pageReader) listGrant(record *grantlog.Record) bool {
	if record.GrantedAt > r.until || record.EndRevision != 0 && record.EndedAt < r.since {
		return true
	}
	described := record.Describe()
	if record.EndRevision == 0 {
		if missing := r.findLastGap(record.Token); missing.last >= record.Token {
			described.EndCause, described.EndedAtUs = meridianv1.EndCause_END_CAUSE_UNKNOWN, missing.endedAt
		}
	}
	return r.addRecord(described)
}

// findLastGap returns the zero value if no gap has firstRevision or a later one. firstRevision never falls during a page.
func (r *pageReader) findLastGap(firstRevision int64) *gap {
	if r.lastGap == nil {
		r.lastGap = &gap{}
		r.iterateRanges(firstRevision, func(missing *gap) bool {
			r.lastGap = missing
			return true
		}, func(*peerpb.GrantSegment) bool { return true })
	}
	return r.lastGap
}
