package rpcadapter

import (
	"context"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Watch implements LockService.
func (s *Service) Watch(ctx context.Context, call *meridianv1.WatchRequest, stream *connect.ServerStream[meridianv1.LockState]) error {
	return s.WatchLock(ctx, call, stream.Send)
}

// WatchLock calls sendState with the state of call.Lock, and again after
// each change of holders, value or staleness. It returns the error that ends the watch.
func (*Service) WatchLock(ctx context.Context, call *meridianv1.WatchRequest, sendState func(*meridianv1.LockState) error) error {
	request, err := buildLockQuery(meridianv1.Operation_OPERATION_WATCH, call.Lock)
	if err != nil {
		return err
	}
	receivedAt := clock.Now()
	return runWatch(ctx, &lockView{request: request, sendState: func(state *meridianv1.LockState) error {
		state.SentAfterMs = countMillisecondsSince(receivedAt)
		return sendState(state)
	}}, call.Heartbeats)
}

// lockView implements watchView.
type lockView struct {
	request   *meridianv1.Request
	sendState func(*meridianv1.LockState) error
	// latest is the state with the highest revision so far, or nil.
	latest *meridianv1.LockState
}

func (v *lockView) buildRequest() *meridianv1.Request { return v.request }

func (v *lockView) acceptResponse(response *meridianv1.Response) (hasSent bool, err error) {
	previous, state := v.latest, response.State
	if state == nil || state.Revision < previous.GetRevision() {
		state = previous.CloneVT()
	}
	if state == nil {
		return false, nil
	}
	v.latest, state.Stale = state, response.Stale
	if previous != nil && protocol.HaveSameHolders(previous, state) && state.Stale == previous.Stale {
		return false, nil
	}
	return true, v.sendState(state)
}

func (v *lockView) sendHeartbeat() error { return v.sendState(v.latest) }
