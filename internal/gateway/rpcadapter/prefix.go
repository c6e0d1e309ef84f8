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
	for cursor := call.Cursor; ; {
		response, err := getCaller(ctx).queries.execute(ctx, protocol.NewPrefixPoll(namespace, prefix, cursor))
		if update := response.GetPrefixUpdate(); update != nil {
			cursor, err = update.Cursor, sendUpdate(update)
		}
		if err != nil {
			return err
		}
	}
}
