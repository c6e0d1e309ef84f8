package rpcadapter

import (
	"context"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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
	last, hasStarted := &meridianv1.PrefixUpdate{Cursor: call.Cursor}, call.Cursor != ""
	for {
		response, err := getCaller(ctx).queries.execute(ctx, protocol.NewPrefixPoll(namespace, prefix, last.Cursor))
		if err != nil {
			return err
		}
		switch {
		case response.PrefixUpdate != nil:
			last, hasStarted = response.PrefixUpdate, true
		case call.Heartbeats || hasStarted && response.Stale != last.Stale:
			last = &meridianv1.PrefixUpdate{Complete: last.Complete, Revision: last.Revision, Cursor: last.Cursor}
		default:
			continue
		}
		last.Stale = response.Stale
		if err := sendUpdate(last); err != nil {
			return err
		}
	}
}
