package lockstate

// A read of a history waits until the events before it are final, and the replica then answers it from the archive.

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// maxHistoryReadCount bounds the unanswered reads of one history by one identity.
	maxHistoryReadCount = 256
	// namedCursorVersion is the first format version at which no replica issues a cursor without its cluster.
	namedCursorVersion = 7
	// unnamedLogID stands in a cursor for a global log without an ID.
	unnamedLogID = 1
)

// HistoryRead is a request that awaits Answer or Reject.
type HistoryRead struct {
	Query     grantlog.Query
	ArrivedAt clock.Instant
	Identity  protocol.IdentityID

	recorder *grantRecorder
	// The read waits for the block with revision.
	revision        int64
	requestID, term uint64
	route           Route
	batch           *delayedBatch
	// unheldGrants is nil until a first page has had grants that are not held, but have no end.
	unheldGrants map[grantKey]bool
}

type grantKey struct {
	name  string
	token int64
}

// HasHistoryReads is false while no read waits for a block.
func (s *State) HasHistoryReads() bool { return s.grants.hasReads }

func (t *Table) listHistory(c *call) {
	r := t.recorder
	if r == nil {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"namespace %s has no history; enable it with: meridian namespace set-history %[1]s RETENTION", t.Namespace.Name)
		return
	}
	history := grantlog.NewHistoryID(t.Namespace.Name, r.settings)
	cursor, err := grantlog.DecodeCursor(c.request.List.PageToken, history)
	logID := cmp.Or(c.view.LogId, unnamedLogID)
	isUnnamed := c.request.List.PageToken != "" && history.RandomID == 0 && cursor.LogID == 0
	switch {
	case err != nil:
		c.reject(meridianv1.Status_STATUS_INVALID_ARGUMENT, "%v", err)
	case c.leaseMilliseconds > 0 && cursor.LogID != 0 && cursor.LogID != logID: // Guard CURSOR_NAMES_LOG.
		c.reject(meridianv1.Status_STATUS_INVALID_ARGUMENT, "page_token is from another cluster, or from before a restore of this one; start without a cursor")
	case c.leaseMilliseconds > 0 && cursor.Revision > int64(t.Revision):
		c.reject(meridianv1.Status_STATUS_INVALID_ARGUMENT,
			"page_token is from another cluster: its revision (%d) exceeds that of namespace %s (%d)", cursor.Revision, t.Namespace.Name, t.Revision)
	case c.leaseMilliseconds > 0 && isUnnamed && !t.acceptsUnnamedCursor(cursor.Revision) && t.Version() >= namedCursorVersion: // Guard CURSOR_NEEDS_CLUSTER.
		cursor.LogID = logID
		c.reject(meridianv1.Status_STATUS_INVALID_ARGUMENT,
			"page_token is from release 0.7.0, and names no cluster; if this cluster has issued it, continue with the cursor %s", cursor.Encode(history))
	case r.readCounts[c.identity] >= maxHistoryReadCount:
		c.reject(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "this identity has %d reads of the history of namespace %s in progress", maxHistoryReadCount, t.Namespace.Name)
	case c.leaseMilliseconds > 0 && c.Output != nil:
		t.shared.grants.leasedIndexes[t.Namespace.Policy] = t.shared.grants.lastIndex
		cursor.LastRevision = min(cmp.Or(cursor.LastRevision, int64(t.Revision)), int64(t.Revision))
		if history.RandomID == 0 {
			cursor.LogID = logID
		}
		list := c.request.List.CloneVT()
		if list.Prefix, list.PageToken = strings.Clone(list.Prefix), ""; list.History != nil {
			list.History.Name = strings.Clone(list.History.Name)
		}
		c.delayedBatch, c.isDeferred = cmp.Or(c.delayedBatch, &delayedBatch{}), true
		c.delayedBatch.responseCount++
		r.readCounts[c.identity]++
		r.queueRead(&HistoryRead{
			Query:     grantlog.Query{History: history, List: list, Cursor: cursor},
			ArrivedAt: c.Now, Identity: c.identity, recorder: r, requestID: c.request.Id, term: c.Term, route: c.route, batch: c.delayedBatch,
		}, cursor.LastRevision)
	}
}

func (r *grantRecorder) queueRead(read *HistoryRead, revision int64) {
	read.revision = revision
	r.reads, r.table.shared.grants.hasReads = append(r.reads, read), true
	r.markBusy()
}

// takeReadyReads appends the reads whose blocks are final to ready.
func (r *grantRecorder) takeReadyReads(context *Context, ready []*HistoryRead) []*HistoryRead {
	r.reads = slices.DeleteFunc(r.reads, func(read *HistoryRead) bool {
		switch {
		case read.revision <= r.finalRevision && !r.isScanning && !slices.ContainsFunc(r.closed, hasHeldRecords):
			read.Query.GapCause, read.Query.GapEndedAt = r.open.block.GapCause, r.open.block.StartedAtUs
			ready = append(ready, read)
		case read.IsOverdue(context.Now):
			read.Reject(context, meridianv1.Status_STATUS_UNAVAILABLE, "the latest grants have not become final within "+maxDelay.String())
		default:
			return false
		}
		return true
	})
	return ready
}

func hasHeldRecords(pending pendingBlock) bool {
	return len(pending.heldRecords) > 0 || pending.spill != nil && pending.spill.HasHeldRecords() // Guard READS_AWAIT_SPILLED_SCAN.
}

// IsOverdue reports whether the gateway will soon give the request up.
func (read *HistoryRead) IsOverdue(now clock.Instant) bool { return now.Sub(read.ArrivedAt) > maxDelay }

// Answer sends the archive's page, once the table has shown which of its grants without an end are held. If one is not, it
// may have ended since the read's block, so the read is repeated once.
func (read *HistoryRead) Answer(context *Context, page *meridianv1.ListPage) {
	t, unheldGrants := read.recorder.table, map[grantKey]bool{}
	if t.recorder != read.recorder {
		read.Reject(context, meridianv1.Status_STATUS_RETRY, "the namespace has changed its owner or its history")
		return
	}
	page.History = slices.DeleteFunc(page.History, func(record *meridianv1.HistoryRecord) bool {
		isOpen := record.Token != 0 && record.EndCause == meridianv1.EndCause_END_CAUSE_UNSPECIFIED && !read.Query.List.History.GetFollow()
		if !isOpen && record.EndCause != meridianv1.EndCause_END_CAUSE_UNKNOWN {
			return false
		}
		key, index := grantKey{record.Name, record.Token}, t.FindGrantByToken(record.Name, protocol.Token(record.Token))
		unheld, wasChecked := read.unheldGrants[key]
		if !wasChecked {
			unheld = index == 0 || t.Locks.Get(index).Holder == 0
		}
		if unheldGrants[key] = unheld; !unheld {
			record.EndCause, record.EndedAtUs = meridianv1.EndCause_END_CAUSE_UNSPECIFIED, 0
		} else if isOpen { // The archive has lost its end, or that is in a gap after the listing. Guard HELD_NEEDS_TABLE.
			record.EndCause, record.EndedAtUs = meridianv1.EndCause_END_CAUSE_UNKNOWN, t.shared.grants.wallTime
		}
		return unheld && record.EndedAtUs < read.Query.List.History.GetSinceUs()
	})
	if read.unheldGrants == nil && int64(t.Revision) > read.revision && slices.Contains(slices.Collect(maps.Values(unheldGrants)), true) {
		read.unheldGrants = unheldGrants
		read.recorder.queueRead(read, int64(t.Revision))
		return
	}
	read.sendResponse(context, &meridianv1.Response{Page: page})
}

// Reject sends an error.
func (read *HistoryRead) Reject(context *Context, status meridianv1.Status, message string) {
	read.sendResponse(context, &meridianv1.Response{Status: status, Message: message})
}

// sendResponse sends nothing after the read's term, because the gateway repeats the request at the next leader.
func (read *HistoryRead) sendResponse(context *Context, response *meridianv1.Response) {
	counts := read.recorder.readCounts
	if counts[read.Identity]--; counts[read.Identity] == 0 {
		delete(counts, read.Identity)
	}
	if context.Output != nil && context.Term == read.term {
		response.Id = read.requestID
		context.Output.SendResponse(read.route, response)
		read.batch.finishResponse(context.Output, read.route.Gateway)
	}
}
