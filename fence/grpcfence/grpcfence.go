// Package grpcfence fences gRPC calls. A holder sends its claim in the metadata key fence.HeaderName.
package grpcfence

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	if hasStaleTokenDetail(err) {
		return fmt.Errorf("%w: %w", fence.ErrStaleToken, err)
	}
	return err
}

func hasStaleTokenDetail(err error) bool {
	return slices.ContainsFunc(status.Convert(err).Details(), func(detail any) bool {
		info, ok := detail.(*errdetails.ErrorInfo)
		return ok && info.Domain == errorDomain && info.Reason == staleTokenReason
	})
}

// ServerOptions returns the options of grpc.NewServer that fence all of its methods.
//
// A unary handler runs only for a current claim of the resource that getResource returns, and never beside the
// handler of a conflicting claim. It must finish its writes before it returns. Its context ends if a successor arrives meanwhile.
//
// A stream fails with UNIMPLEMENTED unless allowedStreams has its full method name, such as "/grpc.health.v1.Health/Watch".
// List only the streams that need no lock, and those whose handlers call Do for each message.
func ServerOptions(guard *servicefence.Guard, getResource ResourceFunc, allowedStreams ...string) []grpc.ServerOption {
	rejectOtherStreams := func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if !slices.Contains(allowedStreams, info.FullMethod) {
			return status.Errorf(codes.Unimplemented, "stream %s is not fenced; the server must call grpcfence.Do "+
				"for each of its messages, and list it in allowedStreams of grpcfence.ServerOptions", info.FullMethod)
		}
		return handler(server, stream)
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(newUnaryInterceptor(guard, getResource)), grpc.ChainStreamInterceptor(rejectOtherStreams)}
}

func newUnaryInterceptor(guard *servicefence.Guard, getResource ResourceFunc) grpc.UnaryServerInterceptor {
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
// block its successor. An error of operation is never reported as a stale claim of the caller, unless it is from Do or ConvertError.
func Do(ctx context.Context, guard *servicefence.Guard, resource fence.Resource, operation func(context.Context) error) error {
	claim, err := ParseClaim(ctx, resource)
	if err != nil {
		return ConvertError(err)
	}
	var operationErr error
	if err := guard.Do(ctx, resource.Lock, claim, func(ctx context.Context) error {
		operationErr = operation(ctx)
		if cause := context.Cause(ctx); operationErr != nil && errors.Is(cause, fence.ErrStaleToken) {
			return cause
		}
		return nil
	}); err != nil {
		return ConvertError(err)
	}
	// Another server has rejected a token of this service, which says nothing about the caller's.
	if _, isLocal := errors.AsType[staleClaimError](operationErr); !isLocal && hasStaleTokenDetail(operationErr) {
		return status.Error(codes.Unknown, operationErr.Error())
	}
	return operationErr
}

// staleClaimError is this server's rejection of its caller's claim.
type staleClaimError struct{ status *status.Status }

func (e staleClaimError) Error() string { return e.status.String() }

func (e staleClaimError) GRPCStatus() *status.Status { return e.status }

// ParseClaim returns the claim of resource that the incoming call of ctx carries. A service with several
// instances uses it instead of ServerOptions, and passes the claim to the fence of its data store.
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
		return staleClaimError{detailed}
	case errors.Is(err, fence.ErrInvalidArgument):
		return status.Error(codes.InvalidArgument, err.Error())
	case errors.Is(err, servicefence.ErrNotValidated):
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}
