package webui

import (
	"context"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clusterstatus"
	"github.com/cinderholt/meridian/internal/protocol"
)

func lookUpLock(ctx context.Context, source Source, path string) clusterstatus.LockObservation {
	namespace, name, _ := strings.Cut(path, "/")
	observed := clusterstatus.LockObservation{Namespace: namespace}
	observed.State, observed.Err = source.Get(ctx, &meridianv1.GetRequest{Lock: path})

	visitPages := func(kind meridianv1.ListKind, prefix string, visit func(*meridianv1.ListPage) (needsMore bool)) {
		request := &meridianv1.ListRequest{Namespace: namespace, Kind: kind, Prefix: prefix, PageSize: protocol.MaxPageSize}
		for needsMore := true; needsMore && observed.Err == nil; {
			var page *meridianv1.ListPage
			page, observed.Err = source.List(ctx, request)
			request.PageToken = page.GetNextPageToken()
			needsMore = visit(page) && request.PageToken != ""
		}
	}
	if observed.State.GetWaiterCount() > 0 {
		visitPages(meridianv1.ListKind_LIST_KIND_WAITERS, name, func(page *meridianv1.ListPage) bool {
			waiters := slices.DeleteFunc(page.GetWaiters(), func(waiter *meridianv1.WaiterState) bool { return waiter.Name != name })
			observed.Waiters = append(observed.Waiters, waiters...)
			return true
		})
	}
	if observed.State.GetHeld() {
		visitPages(meridianv1.ListKind_LIST_KIND_SESSIONS, observed.State.Label, func(page *meridianv1.ListPage) bool {
			for _, session := range page.GetSessions() {
				if session.SessionId == observed.State.SessionId {
					observed.Holder = session
				}
			}
			return observed.Holder == nil
		})
	}
	return observed
}
