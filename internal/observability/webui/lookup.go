package webui

import (
	"context"
	"iter"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// lockSource adapts a Source to clusterstatus.LockSource.
type lockSource struct{ Source }

func (s lockSource) GetLock(ctx context.Context, path string) (*meridianv1.LockState, error) {
	return s.Get(ctx, &meridianv1.GetRequest{Lock: path})
}

func (s lockSource) ListWaiters(ctx context.Context, namespace, prefix string) iter.Seq2[*meridianv1.WaiterState, error] {
	return protocol.FlattenPages(s.newPageReader(ctx, meridianv1.ListKind_LIST_KIND_WAITERS, namespace, prefix), (*meridianv1.ListPage).GetWaiters)
}

func (s lockSource) ListSessions(ctx context.Context, namespace, prefix string) iter.Seq2[*meridianv1.SessionState, error] {
	return protocol.FlattenPages(s.newPageReader(ctx, meridianv1.ListKind_LIST_KIND_SESSIONS, namespace, prefix), (*meridianv1.ListPage).GetSessions)
}

func (s lockSource) newPageReader(ctx context.Context, kind meridianv1.ListKind, namespace, prefix string) protocol.PageReader {
	return func(pageToken string) (*meridianv1.ListPage, error) {
		return s.List(ctx, &meridianv1.ListRequest{Namespace: namespace, Kind: kind, Prefix: prefix, PageSize: protocol.MaxPageSize, PageToken: pageToken})
	}
}
