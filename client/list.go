package client

import (
	"context"
	"iter"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// WaiterState describes a queued acquisition.
type WaiterState = meridianv1.WaiterState

// SessionState describes a session's attachment to a namespace.
type SessionState = meridianv1.SessionState

// ListLocks yields the held locks of namespace whose names start with prefix, in
// no order. A lock that is held throughout appears exactly once. An error ends
// the sequence; ErrFailedPrecondition means that the leader or owner changed.
func (c *Client) ListLocks(ctx context.Context, namespace, prefix string, options ...CallOption) iter.Seq2[*LockState, error] {
	return flattenPages(c.listPages(ctx, meridianv1.ListKind_LIST_KIND_LOCKS, namespace, prefix, options), (*meridianv1.ListPage).GetLocks)
}

// ListWaiters is like ListLocks, for the waiters of those locks.
func (c *Client) ListWaiters(ctx context.Context, namespace, prefix string, options ...CallOption) iter.Seq2[*WaiterState, error] {
	return flattenPages(c.listPages(ctx, meridianv1.ListKind_LIST_KIND_WAITERS, namespace, prefix, options), (*meridianv1.ListPage).GetWaiters)
}

// ListSessions is like ListLocks, for the sessions whose labels start with prefix.
func (c *Client) ListSessions(ctx context.Context, namespace, prefix string, options ...CallOption) iter.Seq2[*SessionState, error] {
	return flattenPages(c.listPages(ctx, meridianv1.ListKind_LIST_KIND_SESSIONS, namespace, prefix, options), (*meridianv1.ListPage).GetSessions)
}

func (c *Client) listPages(ctx context.Context, kind meridianv1.ListKind, namespace, prefix string, options []CallOption) iter.Seq2[*meridianv1.ListPage, error] {
	return func(yield func(*meridianv1.ListPage, error) bool) {
		list := &meridianv1.ListQuery{Kind: kind, Prefix: prefix, PageSize: protocol.MaxPageSize}
		request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, Namespace: namespace, List: list}
		for {
			query, err := c.runQuery(ctx, request, options)
			list.PageToken = query.Page.GetNextPageToken()
			if !yield(query.Page, err) || list.PageToken == "" {
				return
			}
		}
	}
}

func flattenPages[Item any](pages iter.Seq2[*meridianv1.ListPage, error], getItems func(*meridianv1.ListPage) []*Item) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		for page, err := range pages {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range getItems(page) {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
