package client

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// HistoryRecord is one grant of one lock or, if Token is 0, a gap: a period from which grants
// may be missing. Its times are for time.UnixMicro.
type HistoryRecord = meridianv1.HistoryRecord

// HistoryQuery selects records from the history of a namespace.
type HistoryQuery struct {
	// Path is NAMESPACE/NAME. With IsPrefix, it is NAMESPACE/PREFIX, where PREFIX may be empty.
	Path     string
	IsPrefix bool
	// A grant is selected if it was held at some time from Since to Until. The zero value is no bound.
	Since, Until time.Time
}

// HistoryUpdate is one step of FollowHistory.
type HistoryUpdate struct {
	// Records has each grant without an end at its start, and complete at its end.
	Records []*HistoryRecord
	// Cursor continues after Records, at any gateway, and after moves and takeovers.
	Cursor string
	// IsCurrent is set if Records ends with the latest event.
	IsCurrent bool
}

// ListHistory yields the selected grants and gaps, oldest first. Each grant that a client had before the call is
// listed, or started in a gap. An error ends the sequence; ErrFailedPrecondition means that the namespace has no history.
func (c *Client) ListHistory(ctx context.Context, query HistoryQuery, options ...CallOption) iter.Seq2[*HistoryRecord, error] {
	return protocol.FlattenPages(c.newHistoryReader(ctx, query, false, options), (*meridianv1.ListPage).GetHistory)
}

// FollowHistory yields the starts and ends of grants after cursor in their order, and then waits for later ones.
// An empty cursor is the start of the history. Since and Until select events by their own times. After an error,
// a call with the last Cursor misses no event and repeats none.
func (c *Client) FollowHistory(ctx context.Context, query HistoryQuery, cursor string, options ...CallOption) iter.Seq2[HistoryUpdate, error] {
	readPage := c.newHistoryReader(ctx, query, true, appendOption(options, WithWaitForAvailability()))
	return func(yield func(HistoryUpdate, error) bool) {
		for cursor, wasCurrent := cursor, false; ; {
			page, err := readPage(cursor)
			if err != nil {
				yield(HistoryUpdate{}, err)
				return
			}
			cursor = page.GetNextPageToken()
			if (len(page.GetHistory()) > 0 || page.GetIsCurrent() && !wasCurrent) && !yield(HistoryUpdate{page.GetHistory(), cursor, page.GetIsCurrent()}, nil) {
				return
			}
			if wasCurrent = page.GetIsCurrent(); wasCurrent {
				select {
				case <-time.After(protocol.HistoryPollInterval):
				case <-ctx.Done():
				}
			}
		}
	}
}

func (c *Client) newHistoryReader(ctx context.Context, query HistoryQuery, follows bool, options []CallOption) protocol.PageReader {
	list := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_HISTORY, History: &meridianv1.HistoryQuery{Follow: follows}}
	var namespace string
	var err error
	if query.IsPrefix {
		namespace, list.Prefix, _ = strings.Cut(query.Path, "/")
	} else {
		namespace, list.History.Name, err = splitPath(query.Path)
	}
	if !query.Since.IsZero() {
		list.History.SinceUs = max(query.Since.UnixMicro(), 0)
	}
	if !query.Until.IsZero() {
		list.History.UntilUs = max(query.Until.UnixMicro(), 1)
	}
	if err == nil && !query.Until.IsZero() && query.Until.Before(query.Since) {
		err = fmt.Errorf("%w: until (%s) must not precede since (%s)", ErrInvalidArgument, query.Until.Format(time.RFC3339Nano), query.Since.Format(time.RFC3339Nano))
	}
	if err != nil {
		return func(string) (*meridianv1.ListPage, error) { return nil, err }
	}
	return c.newPageReader(ctx, namespace, list, options)
}
