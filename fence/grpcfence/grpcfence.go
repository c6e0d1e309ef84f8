// Package grpcfence fences gRPC calls. A holder sends its claim in the metadata key fence.HeaderName.
package grpcfence

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/servicefence"
)

// This google.rpc.ErrorInfo tells a stale token from the application's own FAILED_PRECONDITION.
const errorDomain, staleTokenReason = "meridian", "STALE_TOKEN"

// ErrNotFenced is the result of a ResourceFunc for a call that needs no lock, such as a health check.
var ErrNotFenced = errors.New("the method is not fenced")

// ResourceFunc derives the resource from a call. An error other than ErrNotFenced fails the call.
type ResourceFunc func(ctx context.Context, fullMethod string, request any) (fence.Resource, error)

// AddClaim returns a context whose outgoing calls carry a claim of lock. Call it for each lock that they need.
func AddClaim(ctx context.Context, lock string, claim fence.Claim) context.Context {
	return metadata.AppendToOutgoingContext(ctx, fence.HeaderName, fence.FormatHeader(lock, claim))
}

// CheckError returns the error of a call, which also wraps fence.ErrStaleToken if a fence has rejected its token.
func CheckError(err error) error {
	for _, detail := range status.Convert(err).Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok && info.Domain == errorDomain && info.Reason == staleTokenReason {
			return fmt.Errorf("%w: %w", fence.ErrStaleToken, err)
		}
	}
	return err
}

// UnaryInterceptor runs a handler only for a current claim of the resource that getResource returns, and never
// beside the handler of a conflicting claim. The handler must finish its writes before it returns. Its context
// ends if a successor arrives meanwhile.
//
// It does not see streams. A stream's handler calls Do for each message.
func UnaryInterceptor(guard *servicefence.Guard, getResource ResourceFunc) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
		resource, err := getResource(ctx, info.FullMethod, request)
		if errors.Is(err, ErrNotFenced) {
			return handler(ctx, request)
		} else if err != nil {
			return nil, err
		}
		err = Do(ctx, guard, resource, func(ctx context.Context) (err error) {
			response, err = handler(ctx, request)
			return err
		})
		return response, err
	}
}

// Do runs operation under guard with the claim of resource that the incoming call of ctx carries, and returns
// an error for the caller. operation must not receive from or send to a stream, on which a paused holder would
// block its successor.
func Do(ctx context.Context, guard *servicefence.Guard, resource fence.Resource, operation func(context.Context) error) error {
	claim, err := ParseClaim(ctx, resource)
	if err != nil {
		return ConvertError(err)
	}
	return ConvertError(guard.Do(ctx, resource.Lock, claim, func(ctx context.Context) error {
		err := operation(ctx)
		if cause := context.Cause(ctx); err != nil && errors.Is(cause, fence.ErrStaleToken) {
			return cause
		}
		return err
	}))
}

// ParseClaim returns the claim of resource that the incoming call of ctx carries. A service with several
// instances uses it instead of UnaryInterceptor, and passes the claim to the fence of its data store.
func ParseClaim(ctx context.Context, resource fence.Resource) (fence.Claim, error) {
	return resource.ParseHeader(metadata.ValueFromIncomingContext(ctx, fence.HeaderName)...)
}

// ConvertError gives a fence's error its status: FAILED_PRECONDITION for a stale token, INVALID_ARGUMENT for an
// invalid claim, and UNAVAILABLE if the cluster gave no answer. It returns any other error unchanged.
func ConvertError(err error) error {
	switch {
	case errors.Is(err, fence.ErrStaleToken):
		detailed, detailErr := status.New(codes.FailedPrecondition, err.Error()).
			WithDetails(&errdetails.ErrorInfo{Domain: errorDomain, Reason: staleTokenReason})
		if detailErr != nil {
			return errors.Join(err, detailErr)
		}
		return detailed.Err()
	case errors.Is(err, fence.ErrInvalidArgument):
		return status.Error(codes.InvalidArgument, err.Error())
	case errors.Is(err, servicefence.ErrNotValidated):
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}
