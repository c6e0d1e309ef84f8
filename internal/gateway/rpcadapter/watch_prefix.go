package rpcadapter

import (
	"context"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// WatchPrefix implements LockService.
func (s *Service) WatchPrefix(ctx context.Context, call *meridianv1.WatchPrefixRequest, stream *connect.ServerStream[meridianv1.PrefixUpdate]) error {
	return s.FollowPrefix(ctx, call, stream.Send)
}

// FollowPrefix calls sendUpdate with each update after call.Cursor. It returns the error that ends the watch.
func (*Service) FollowPrefix(ctx context.Context, call *meridianv1.WatchPrefixRequest, sendUpdate func(*meridianv1.PrefixUpdate) error) error {
	namespace, prefix, err := protocol.SplitPrefixPath(call.Prefix)
	if err != nil {
		return newArgumentError("%v", err)
	}
	receivedAt := clock.Now()
	return runWatch(ctx, &prefixView{namespace: namespace, prefix: prefix, cursor: call.Cursor, sendUpdate: func(update *meridianv1.PrefixUpdate) error {
		update.SentAfterMs = countMillisecondsSince(receivedAt)
		return sendUpdate(update)
	}}, call.Heartbeats)
}

// prefixView implements watchView.
type prefixView struct {
	namespace, prefix string
	sendUpdate        func(*meridianv1.PrefixUpdate) error
	// The fields of the last update. Before the first, cursor is the caller's.
	cursor              string
	revision            int64
	isComplete, isStale bool
}

func (v *prefixView) buildRequest() *meridianv1.Request {
	return protocol.NewPrefixPoll(v.namespace, v.prefix, v.cursor)
}

func (v *prefixView) acceptResponse(response *meridianv1.Response) (hasSent bool, err error) {
	if update := response.PrefixUpdate; update != nil {
		update.Stale = response.Stale
		v.cursor, v.revision, v.isComplete, v.isStale = update.Cursor, update.Revision, update.Complete, update.Stale
		return true, v.sendUpdate(update)
	}
	// A poll that ends without an update, and is not stale, shows that the cursor is the latest.
	isComplete := v.isComplete || !response.Stale
	if v.cursor == "" || isComplete == v.isComplete && response.Stale == v.isStale {
		return false, nil
	}
	v.revision, v.isComplete, v.isStale = max(v.revision, response.Token), isComplete, response.Stale
	return true, v.sendHeartbeat()
}

func (v *prefixView) sendHeartbeat() error {
	return v.sendUpdate(&meridianv1.PrefixUpdate{Cursor: v.cursor, Revision: v.revision, Complete: v.isComplete, Stale: v.isStale})
}
