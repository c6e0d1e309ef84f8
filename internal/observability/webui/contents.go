package webui

// The contents of one namespace: a page of a listing, or the ranking of its locks.

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxRowCount bounds every table and list of the page.
	maxRowCount = 100
	// maxSearchTime bounds the requests of one page. The owner has no index of names, and scans part of its table for each.
	maxSearchTime = time.Second
	// contentsTimeout leaves time to show the namespace's state if its owner does not answer.
	contentsTimeout = 4 * time.Second
	topInterval     = time.Second
)

var listKinds = map[string]meridianv1.ListKind{
	tabLocks: meridianv1.ListKind_LIST_KIND_LOCKS, tabLeaders: meridianv1.ListKind_LIST_KIND_LOCKS,
	tabHolders: meridianv1.ListKind_LIST_KIND_HOLDERS, tabWaiters: meridianv1.ListKind_LIST_KIND_WAITERS,
}

// contents has the field of the selected tab, or Err.
type contents struct {
	Locks   []clusterstatus.Lock
	Holders []clusterstatus.Holder
	Waiters []clusterstatus.Waiter
	Top     *clusterstatus.TopReport
	// nextPageToken is empty on the last page.
	nextPageToken string
	// HasRestarted is set if the query's page token had expired.
	HasRestarted bool
	Err          error
}

func (c *contents) countRows() int { return len(c.Locks) + len(c.Holders) + len(c.Waiters) }

func readContents(ctx context.Context, source Source, q query) *contents {
	ctx, cancel := context.WithTimeout(ctx, contentsTimeout)
	defer cancel()
	read := readListing
	if q.Tab == tabTop {
		read = readTop
	}
	result, err := read(ctx, source, q)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition { // The leader or the owner has changed.
		hadPageToken := q.PageToken != ""
		q.PageToken = ""
		result, err = read(ctx, source, q)
		result.HasRestarted = hadPageToken
	}
	if err != nil {
		return &contents{Err: removeErrorCode(err)}
	}
	return &result
}

func readTop(ctx context.Context, source Source, q query) (contents, error) {
	measured, err := protocol.MeasureContention(ctx, func(interval *meridianv1.ContentionQuery, pageToken string) (*meridianv1.ListPage, error) {
		return source.List(ctx, &meridianv1.ListRequest{Namespace: q.Namespace, Kind: meridianv1.ListKind_LIST_KIND_CONTENTION, Contention: interval, PageToken: pageToken})
	}, topInterval)
	if err != nil {
		return contents{}, err
	}
	return contents{Top: new(clusterstatus.BuildTopReport(q.Namespace, measured, clusterstatus.LockRankings[q.getRanking()]))}, nil
}

// readListing returns up to maxRowCount rows, sorted by name. They are fewer at the end of the table, or after maxSearchTime.
func readListing(ctx context.Context, source Source, q query) (contents, error) {
	prefix := cmp.Or(q.Name, q.Prefix)
	if q.Tab == tabLeaders {
		if q.Set == "" { // One request checks that the namespace exists, and may be read.
			_, err := source.List(ctx, &meridianv1.ListRequest{Namespace: q.Namespace, PageSize: 1})
			return contents{}, err
		}
		prefix = protocol.JoinElectionName(q.Set, strings.TrimPrefix(prefix, protocol.JoinElectionName(q.Set, ""))) // The rows show the set's name too.
	}
	result, startedAt := contents{nextPageToken: q.PageToken}, time.Now()
	var waiters []*meridianv1.WaiterState
	for {
		page, err := source.List(ctx, &meridianv1.ListRequest{
			Namespace: q.Namespace, Kind: listKinds[q.Tab], Prefix: prefix, PageToken: result.nextPageToken,
			PageSize: uint32(maxRowCount - result.countRows() - len(waiters)),
		})
		if err != nil {
			return contents{}, err
		}
		if q.Name != "" {
			page.Holders = slices.DeleteFunc(page.Holders, func(state *meridianv1.HolderState) bool { return state.Name != q.Name })
			page.Waiters = slices.DeleteFunc(page.Waiters, func(state *meridianv1.WaiterState) bool { return state.Name != q.Name })
		}
		for _, state := range page.Locks {
			result.Locks = append(result.Locks, clusterstatus.DescribeLock(q.Namespace, state))
		}
		for _, state := range page.Holders {
			result.Holders = append(result.Holders, clusterstatus.DescribeHolder(q.Namespace, state))
		}
		waiters, result.nextPageToken = append(waiters, page.Waiters...), page.NextPageToken
		if page.NextPageToken == "" || result.countRows()+len(waiters) >= maxRowCount || time.Since(startedAt) >= maxSearchTime {
			break
		}
	}
	slices.SortFunc(result.Locks, func(a, b clusterstatus.Lock) int { return strings.Compare(a.Path, b.Path) })
	slices.SortFunc(result.Holders, func(a, b clusterstatus.Holder) int {
		return cmp.Or(strings.Compare(a.Path, b.Path), cmp.Compare(a.Token, b.Token))
	})
	result.Waiters = clusterstatus.DescribeWaiters(q.Namespace, waiters)
	return result, nil
}
