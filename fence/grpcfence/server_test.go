package grpcfence_test

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/grpcfence"
	"github.com/cinderholt/meridian/fence/servicefence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

// startHealthServer returns a client of a fenced server that has accepted token 2.
func startHealthServer(t *testing.T, allowedStreams ...string) grpc_health_v1.HealthClient {
	getResource := func(context.Context, string, any) (fence.Resource, error) { return fence.Resource{Lock: lock}, nil }
	server := grpc.NewServer(grpcfence.ServerOptions(servicefence.NewGuardWithoutLockFile(fencetest.AcceptAll), getResource, allowedStreams...)...)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	listener := bufconn.Listen(1 << 16)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///server", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	service := grpc_health_v1.NewHealthClient(connection)
	_, err = service.Check(grpcfence.AddClaim(t.Context(), lock, fence.Claim{Token: 2}), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	return service
}

func TestOnlyListedStreamsRun(t *testing.T) {
	for allowedStream, expectedCode := range map[string]codes.Code{"/other": codes.Unimplemented, grpc_health_v1.Health_Watch_FullMethodName: codes.OK} {
		stream, err := startHealthServer(t, allowedStream).Watch(grpcfence.AddClaim(t.Context(), lock, fence.Claim{Token: 1}), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, expectedCode, status.Code(err), err)
	}
}

func TestHandlerErrorIsNoRejectionOfTheCaller(t *testing.T) {
	_, downstreamErr := startHealthServer(t).Check(grpcfence.AddClaim(t.Context(), lock, fence.Claim{Token: 1}), &grpc_health_v1.HealthCheckRequest{})
	require.ErrorIs(t, grpcfence.CheckError(downstreamErr), fence.ErrStaleToken)
	intercept := newInterceptor(fencetest.AcceptAll)
	for handlerErr, expectedCode := range map[error]codes.Code{
		fence.ErrStaleToken: codes.Unknown, fence.ErrInvalidArgument: codes.Unknown, servicefence.ErrNotValidated: codes.Unknown,
		downstreamErr: codes.Unknown, grpcfence.CheckError(downstreamErr): codes.Unknown,
		status.Error(codes.NotFound, ""):            codes.NotFound,
		grpcfence.ConvertError(fence.ErrStaleToken): codes.FailedPrecondition, // As from a nested Do for the caller's second lock.
	} {
		_, err := intercept(newIncomingContext(t.Context(), 1), nil, &grpc.UnaryServerInfo{}, func(context.Context, any) (any, error) {
			return nil, fmt.Errorf("record the trade: %w", handlerErr)
		})
		require.Equal(t, expectedCode, status.Code(err), handlerErr)
	}
}
