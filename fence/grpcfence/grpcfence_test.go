package grpcfence_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/grpcfence"
	"github.com/cinderholt/meridian/fence/servicefence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

const lock = "ns/ledger"

func newInterceptor(cluster fencetest.Cluster) grpc.UnaryServerInterceptor {
	return grpcfence.NewUnaryInterceptor(servicefence.NewGuardWithoutLockFile(cluster), func(_ context.Context, method string, _ any) (fence.Resource, error) {
		return fence.Resource{Lock: lock}, map[string]error{"health": grpcfence.ErrNotFenced, "unknown": status.Error(codes.NotFound, "")}[method]
	})
}

// newIncomingContext returns the server's context of a call with token, or without a claim if that is 0.
func newIncomingContext(ctx context.Context, token int64) context.Context {
	if token != 0 {
		ctx = grpcfence.AddClaim(ctx, lock, fence.Claim{Token: token})
	}
	sent, _ := metadata.FromOutgoingContext(ctx)
	return metadata.NewIncomingContext(ctx, sent)
}

func echoRequest(_ context.Context, request any) (any, error) { return request, nil }

func TestEachRejectionHasItsCode(t *testing.T) {
	clusterErrors := map[int64]error{3: client.ErrNotHeld, 4: client.ErrUnavailable}
	intercept := newInterceptor(func(token int64) (int, error) { return 0, clusterErrors[token] })
	for _, step := range []struct {
		method       string
		token        int64
		expectedCode codes.Code
	}{
		{"write", 2, codes.OK}, {"write", 1, codes.FailedPrecondition}, {"write", 3, codes.FailedPrecondition},
		{"write", 4, codes.Unavailable}, {"write", 0, codes.InvalidArgument}, {"health", 0, codes.OK}, {"unknown", 2, codes.NotFound},
	} {
		response, err := intercept(newIncomingContext(t.Context(), step.token), "request", &grpc.UnaryServerInfo{FullMethod: step.method}, echoRequest)
		require.Equal(t, step.expectedCode, status.Code(grpcfence.CheckError(err)), step)
		require.Equal(t, err == nil, response != nil, step)
		if step.expectedCode == codes.FailedPrecondition {
			require.ErrorIs(t, grpcfence.CheckError(err), fence.ErrStaleToken)
		}
	}
	require.NotErrorIs(t, grpcfence.CheckError(status.Error(codes.FailedPrecondition, "overdrawn")), fence.ErrStaleToken)
}

func TestHandlerThatASuccessorCancelsReportsAStaleToken(t *testing.T) {
	intercept, started, staleResult := newInterceptor(fencetest.AcceptAll), make(chan struct{}), make(chan error)
	go func() {
		_, err := intercept(newIncomingContext(t.Context(), 1), nil, &grpc.UnaryServerInfo{}, func(ctx context.Context, _ any) (any, error) {
			close(started)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		staleResult <- err
	}()
	<-started
	_, err := intercept(newIncomingContext(t.Context(), 2), nil, &grpc.UnaryServerInfo{}, echoRequest)
	require.NoError(t, err)
	require.ErrorIs(t, grpcfence.CheckError(<-staleResult), fence.ErrStaleToken)
}

// BenchmarkUnaryInterceptor times a call of a validated grant, without a network.
func BenchmarkUnaryInterceptor(b *testing.B) {
	intercept, ctx, info := newInterceptor(fencetest.AcceptAll), newIncomingContext(b.Context(), 1799544679595577842), &grpc.UnaryServerInfo{}
	for b.Loop() {
		if _, err := intercept(ctx, nil, info, echoRequest); err != nil {
			b.Fatal(err)
		}
	}
}
