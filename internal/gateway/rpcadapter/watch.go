package rpcadapter

import (
	"bytes"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Watch implements LockService.
func (s *Service) Watch(ctx context.Context, call *meridianv1.WatchRequest, stream *connect.ServerStream[meridianv1.LockState]) error {
	return s.WatchLock(ctx, call, stream.Send)
}

// WatchLock calls sendState with the state of call.Lock, and again after
// each change of holder, value or staleness. It returns the error that ends the watch.
func (*Service) WatchLock(ctx context.Context, call *meridianv1.WatchRequest, sendState func(*meridianv1.LockState) error) error {
	request, err := buildLockQuery(meridianv1.Operation_OPERATION_WATCH, call.Lock)
	if err != nil {
		return err
	}
	w := watch{connection: getCaller(ctx).queries, sendState: sendState, hasHeartbeats: call.Heartbeats}
	for ; ; w.attemptIndex++ {
		rejection, err := w.followSubscription(ctx, request)
		if err != nil {
			return err
		}
		if err := waitForRetry(ctx, rejection, w.attemptIndex); err != nil {
			return err
		}
	}
}

type watch struct {
	connection    *connection
	sendState     func(*meridianv1.LockState) error
	hasHeartbeats bool
	// latest is the state with the highest revision so far, or nil.
	latest *meridianv1.LockState
	// attemptIndex counts the rejections since the last state.
	attemptIndex int
}

// followSubscription sends request once, and returns the response that ends it.
func (w *watch) followSubscription(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
	responses, err := w.connection.sendRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	defer w.endSubscription(context.WithoutCancel(ctx), request.Id)
	for {
		var heartbeat <-chan time.Time
		if w.hasHeartbeats && w.latest != nil {
			heartbeat = time.After(protocol.PrefixPollTimeout)
		}
		response, err := w.connection.awaitResponse(ctx, responses, heartbeat)
		switch {
		case errors.Is(err, errResponseTimeout):
			err = w.sendState(w.latest)
		case err == nil && response.Status == meridianv1.Status_STATUS_OK:
			w.attemptIndex, err = 0, w.acceptResponse(response)
		default:
			return response, err
		}
		if err != nil {
			return nil, err
		}
	}
}

func (w *watch) acceptResponse(response *meridianv1.Response) error {
	previous, state := w.latest, response.State
	if state == nil || state.Revision < previous.GetRevision() {
		state = previous.CloneVT()
	}
	if state == nil {
		return nil
	}
	w.latest, state.Stale = state, response.Stale
	if previous != nil && state.Token == previous.Token && bytes.Equal(state.Value, previous.Value) && state.Stale == previous.Stale {
		return nil
	}
	return w.sendState(state)
}

func (w *watch) endSubscription(ctx context.Context, watchID uint64) {
	w.connection.removeMailbox(watchID)
	// Send fails only on a closed connection, which has no watches.
	_ = w.connection.local.Send(ctx, &meridianv1.Request{Id: watchID, Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: watchID})
}
