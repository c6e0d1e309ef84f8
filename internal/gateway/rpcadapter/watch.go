package rpcadapter

import (
	"bytes"
	"context"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Watch implements LockService.
func (s *Service) Watch(ctx context.Context, call *meridianv1.WatchRequest, stream *connect.ServerStream[meridianv1.LockState]) error {
	return s.WatchLock(ctx, call.Lock, stream.Send)
}

// WatchLock calls sendState with the state of the lock at path, and again after
// each change of holder or value. It returns the error that ends the watch.
func (*Service) WatchLock(ctx context.Context, path string, sendState func(*meridianv1.LockState) error) error {
	request, err := buildLockQuery(meridianv1.Operation_OPERATION_WATCH, path)
	if err != nil {
		return err
	}
	w := watch{connection: getCaller(ctx).queries, sendState: sendState}
	for ; ; w.attemptIndex++ {
		refusal, err := w.followSubscription(ctx, request)
		if err != nil {
			return err
		}
		if err := waitForRetry(ctx, refusal, w.attemptIndex); err != nil {
			return err
		}
	}
}

type watch struct {
	connection *connection
	sendState  func(*meridianv1.LockState) error
	// latest is the state with the highest revision so far, or nil.
	latest *meridianv1.LockState
	// attemptIndex counts the refusals since the last state.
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
		response, err := w.connection.awaitResponse(ctx, responses, nil)
		if err != nil || response.Status != meridianv1.Status_STATUS_OK {
			return response, err
		}
		if err := w.acceptState(response.State); err != nil {
			return nil, err
		}
	}
}

func (w *watch) acceptState(state *meridianv1.LockState) error {
	previous := w.latest
	if state.GetRevision() < previous.GetRevision() {
		return nil
	}
	w.latest, w.attemptIndex = state, 0
	if previous != nil && state.GetToken() == previous.Token && bytes.Equal(state.GetValue(), previous.Value) {
		return nil
	}
	return w.sendState(state)
}

func (w *watch) endSubscription(ctx context.Context, watchID uint64) {
	w.connection.removeMailbox(watchID)
	// Send fails only on a closed connection, which has no watches.
	_ = w.connection.local.Send(ctx, &meridianv1.Request{Id: watchID, Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: watchID})
}
