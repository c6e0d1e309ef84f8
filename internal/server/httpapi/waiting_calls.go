package httpapi

// A gRPC library queues a call without an error while its connection has no free stream, so the renewals behind many watches
// and waiting acquisitions would time out. A connection that has too many of those therefore gets a GOAWAY, which net/http
// sends for a response with "Connection: close". Its calls continue, and the caller opens another connection for later ones.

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

func admitWatch(next http.Handler) http.Handler {
	return limitUnsentOutput(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if sender := getPeer(request); sender.waitingCalls.TryAcquire(1) {
			defer sender.waitingCalls.Release(1)
		} else {
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request)
	}))
}

type responseHeaderKey struct{}

// bindResponseHeader is for admitWaitingAcquisitions. Under gRPC, the metadata of an error would become trailers.
func bindResponseHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), responseHeaderKey{}, writer.Header())))
	})
}

// admitWaitingAcquisitions rejects one acquisition of a full connection, because one that waits sends no header.
func admitWaitingAcquisitions(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if call, _ := request.Any().(*meridianv1.AcquireRequest); call.GetWaitMs() > 0 {
			if sender := ctx.Value(peerKey{}).(*peer); sender.startWaitingCall(ctx) {
				defer sender.waitingCalls.Release(1)
			} else if !sender.hasRejectedWaitingCall.Swap(true) {
				ctx.Value(responseHeaderKey{}).(http.Header).Set("Connection", "close")
				return nil, newLimitError(fmt.Errorf("this connection has %d watches and waiting acquisitions, and takes no further call; repeat this one", maxWaitingCallCount))
			}
		}
		return next(ctx, request)
	}
}

// startWaitingCall must be followed by p.waitingCalls.Release(1) if it returns true.
func (p *peer) startWaitingCall(ctx context.Context) bool {
	if p.waitingCalls.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, waitingCallTimeout)
	defer cancel()
	return p.waitingCalls.Acquire(ctx, 1) == nil
}
