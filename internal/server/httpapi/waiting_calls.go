package httpapi

// A gRPC library queues a call without an error while its connection has no free stream. So watches and
// waiting acquisitions may not take all of them, or the renewals behind those would time out.

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	maxWaitingCallCount     = 1024
	maxStreamsPerConnection = maxWaitingCallCount + 256
	// waitingCallTimeout lets a burst of acquisitions pass that are granted at once.
	waitingCallTimeout = 250 * time.Millisecond
)

// startWaitingCall must be followed by p.waitingCalls.Release(1) if it succeeds.
func (p *peer) startWaitingCall(ctx context.Context) error {
	if p.waitingCalls.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, waitingCallTimeout)
	defer cancel()
	if p.waitingCalls.Acquire(ctx, 1) != nil {
		return newLimitError(fmt.Errorf("this connection has %d watches and waiting acquisitions; use WatchPrefix or another connection", maxWaitingCallCount))
	}
	return nil
}

func (s *Server) admitWatch(next http.Handler) http.Handler {
	return limitUnsentOutput(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sender := getPeer(request)
		if err := sender.startWaitingCall(request.Context()); err != nil {
			s.writeError(writer, request, err)
			return
		}
		defer sender.waitingCalls.Release(1)
		next.ServeHTTP(writer, request)
	}))
}

func admitWaitingAcquisitions(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if call, _ := request.Any().(*meridianv1.AcquireRequest); call.GetWaitMs() > 0 {
			sender := ctx.Value(peerKey{}).(*peer)
			if err := sender.startWaitingCall(ctx); err != nil {
				return nil, err
			}
			defer sender.waitingCalls.Release(1)
		}
		return next(ctx, request)
	}
}
