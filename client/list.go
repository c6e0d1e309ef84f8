package client

import (
	"context"
	"iter"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// WaiterState describes a queued acquisition.
type WaiterState = meridianv1.WaiterState

// HolderState describes one grant of one lock.
type HolderState = meridianv1.HolderState

// SessionState describes a namespace session.
type SessionState = meridianv1.SessionState

// ListLocks yields the held locks of namespace whose names start with prefix, in
// no order. A lock that is held throughout appears exactly once; one that is
// granted or released meanwhile may be omitted or repeated. An error ends
// the sequence; ErrFailedPrecondition means that the leader or owner changed.
func (c *Client) ListLocks(ctx context.Context, namespace, prefix string, options ...CallOption) iter.Seq2[*LockState, error] {
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS, Prefix: prefix}
	return protocol.FlattenPages(c.newPageReader(ctx, namespace, query, options), (*meridianv1.ListPage).GetLocks)
}

// ListHolders is like ListLocks, with one item for each holder of those locks.
func (c *Client) ListHolders(ctx context.Context, namespace, prefix string, options ...CallOption) iter.Seq2[*HolderState, error] {
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_HOLDERS, Prefix: prefix}
	return protocol.FlattenPages(c.newPageReader(ctx, namespace, query, options), (*meridianv1.ListPage).GetHolders)
}

// ListWaiters is like ListLocks, for the waiters of those locks.
func (c *Client) ListWaiters(ctx context.Context, namespace, prefix string, options ...CallOption) iter.Seq2[*WaiterState, error] {
	return c.listWaiters(ctx, namespace, prefix, "", options)
}

func (c *Client) listWaiters(ctx context.Context, namespace, prefix, candidateLabel string, options []CallOption) iter.Seq2[*WaiterState, error] {
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS, Prefix: prefix, CandidateLabel: candidateLabel}
	return protocol.FlattenPages(c.newPageReader(ctx, namespace, query, options), (*meridianv1.ListPage).GetWaiters)
}

// ListSessions is like ListLocks, for the sessions whose labels start with prefix.
func (c *Client) ListSessions(ctx context.Context, namespace, prefix string, options ...CallOption) iter.Seq2[*SessionState, error] {
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_SESSIONS, Prefix: prefix}
	return protocol.FlattenPages(c.newPageReader(ctx, namespace, query, options), (*meridianv1.ListPage).GetSessions)
}

func (c *Client) newPageReader(ctx context.Context, namespace string, selection *meridianv1.ListQuery, options []CallOption) protocol.PageReader {
	return func(pageToken string) (*meridianv1.ListPage, error) {
		list := selection.CloneVT()
		list.PageSize, list.PageToken = protocol.MaxPageSize, pageToken
		query, err := c.runQuery(ctx, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, Namespace: namespace, List: list}, options)
		return query.Page, err
	}
}
