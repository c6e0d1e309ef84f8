// Package httpfence fences HTTP requests. A holder sends its claim in the header fence.HeaderName.
package httpfence

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/servicefence"
)

// This response header tells a stale token from the application's own status 412.
const errorHeaderName, staleTokenValue = "Meridian-Fence-Error", "stale-token"

var expiredDeadline = time.Unix(1, 0)

// AddClaim adds a claim of lock to the header of a request. Call it for each lock that the request needs.
func AddClaim(header http.Header, lock string, claim fence.Claim) {
	header.Add(fence.HeaderName, fence.FormatHeader(lock, claim))
}

// CheckResponse returns fence.ErrStaleToken if a fence has rejected the request's token, and otherwise nil.
func CheckResponse(response *http.Response) error {
	if response.Header.Get(errorHeaderName) == staleTokenValue {
		return fmt.Errorf("%w: the server responded with %s", fence.ErrStaleToken, response.Status)
	}
	return nil
}

// Middleware runs a handler only for a current claim of the resource that getResource derives from the request,
// and never beside the handler of a conflicting claim. The handler must finish its writes before it returns.
//
// If a successor arrives meanwhile, the request's context ends, reads of the body and writes of the response
// fail, and the response is aborted. So a holder that pauses in the middle of a request does not block its
// successor.
func Middleware(guard *servicefence.Guard, getResource func(*http.Request) fence.Resource) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			resource := getResource(request)
			claim, err := ParseClaim(request, resource)
			if err == nil {
				err = serveClaim(guard, resource.Lock, claim, next, writer, request)
			}
			if err != nil {
				WriteError(writer, err)
			}
		})
	}
}

// serveClaim returns an error only if handler has not run.
func serveClaim(guard *servicefence.Guard, lock string, claim fence.Claim, handler http.Handler, writer http.ResponseWriter, request *http.Request) error {
	// The request's context ends only the wait. A handler can stay blocked after that, and its successor must still interrupt it.
	waitCtx, cancelWait := context.WithCancel(context.WithoutCancel(request.Context()))
	defer cancelWait()
	detachRequest := context.AfterFunc(request.Context(), cancelWait)
	defer detachRequest()

	interruptible := &interruptibleWriter{ResponseWriter: writer}
	defer interruptible.runningCalls.Wait() // writer must not be used after the middleware has returned or panicked.
	body, isAborted := newInterruptibleBody(request.Body), false
	defer func() {
		if isAborted {
			body.waitForCalls() // After a panic, net/http reuses the connection's buffer without waiting for a read.
		}
	}()
	return guard.Do(waitCtx, lock, claim, func(claimCtx context.Context) error {
		if !detachRequest() {
			return request.Context().Err()
		}
		interruptible.claimCtx, body.claimCtx = claimCtx, claimCtx
		defer func() { isAborted = claimCtx.Err() != nil }()
		serveUntilStale(handler, interruptible, body, request)
		return nil
	})
}

func serveUntilStale(handler http.Handler, writer *interruptibleWriter, body *interruptibleBody, request *http.Request) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = body
	}
	interrupted := make(chan struct{})
	stop := context.AfterFunc(writer.claimCtx, func() {
		defer close(interrupted)
		cancel(context.Cause(writer.claimCtx))
		// These fail only if writer does not support deadlines, or its connection is closed.
		controller := http.NewResponseController(writer)
		_ = controller.SetReadDeadline(expiredDeadline)
		_ = controller.SetWriteDeadline(expiredDeadline)
	})
	func() {
		defer func() {
			if !stop() {
				<-interrupted
			}
		}()
		handler.ServeHTTP(writer, request)
	}()
	if writer.claimCtx.Err() != nil {
		panic(http.ErrAbortHandler) // The response may be incomplete, and a connection whose deadline has expired cannot be reused.
	}
}

// ParseClaim returns the request's claim of resource. A service with several instances uses it instead of
// Middleware, and passes the claim to the fence of its data store.
func ParseClaim(request *http.Request, resource fence.Resource) (fence.Claim, error) {
	return resource.ParseHeader(request.Header.Values(fence.HeaderName)...)
}

// WriteError responds with the text of a fence's error. The status is 412 for a stale token, 400 for an
// invalid claim, and 503 for any other error.
func WriteError(writer http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	switch {
	case errors.Is(err, fence.ErrStaleToken):
		status = http.StatusPreconditionFailed
		writer.Header().Set(errorHeaderName, staleTokenValue)
	case errors.Is(err, fence.ErrInvalidArgument):
		status = http.StatusBadRequest
	}
	http.Error(writer, err.Error(), status)
}
