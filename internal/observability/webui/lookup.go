package webui

import (
	"context"
	"errors"
	"iter"
	"strings"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// lockSource adapts a Source to clusterstatus.LockSource.
type lockSource struct{ Source }

func (s lockSource) GetLock(ctx context.Context, path string) (*meridianv1.LockState, error) {
	state, err := s.Get(ctx, &meridianv1.GetRequest{Lock: path})
	return state, removeErrorCode(err)
}

// resolvePath drops the white space that pasting adds to path, unless a lock of exactly that name is in use.
func (s lockSource) resolvePath(ctx context.Context, path string) string {
	trimmed := strings.TrimSpace(path)
	if trimmed != path {
		if state, _ := s.GetLock(ctx, path); state.GetHeld() || state.GetWaiterCount() > 0 {
			return path
		}
	}
	return trimmed
}

// removeErrorCode removes the prefix, such as "not_found: ", that only an API client needs.
func removeErrorCode(err error) error {
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		return errors.New(coded.Message())
	}
	return err
}

func (s lockSource) ListLocks(ctx context.Context, namespace, prefix string) iter.Seq2[*meridianv1.LockState, error] {
	reader := s.newPageReader(ctx, meridianv1.ListKind_LIST_KIND_LOCKS, namespace, prefix)
	return protocol.FlattenPages(reader, (*meridianv1.ListPage).GetLocks)
}

func (s lockSource) ListWaiters(ctx context.Context, namespace, prefix string) iter.Seq2[*meridianv1.WaiterState, error] {
	return protocol.FlattenPages(s.newPageReader(ctx, meridianv1.ListKind_LIST_KIND_WAITERS, namespace, prefix), (*meridianv1.ListPage).GetWaiters)
}

func (s lockSource) ListSessions(ctx context.Context, namespace, prefix string) iter.Seq2[*meridianv1.SessionState, error] {
	return protocol.FlattenPages(s.newPageReader(ctx, meridianv1.ListKind_LIST_KIND_SESSIONS, namespace, prefix), (*meridianv1.ListPage).GetSessions)
}

func (s lockSource) newPageReader(ctx context.Context, kind meridianv1.ListKind, namespace, prefix string) protocol.PageReader {
	return func(pageToken string) (*meridianv1.ListPage, error) {
		page, err := s.List(ctx, &meridianv1.ListRequest{Namespace: namespace, Kind: kind, Prefix: prefix, PageSize: protocol.MaxPageSize, PageToken: pageToken})
		return page, removeErrorCode(err)
	}
}
