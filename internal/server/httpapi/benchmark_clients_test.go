package httpapi_test

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
)

// benchmarkClient is one protocol's way to perform the timed operations.
type benchmarkClient struct {
	acquireLock func(path string, value []byte, waits bool) (token int64, releaseLock func() error, err error)
	getLock     func(path string) (token int64, value []byte, err error)
}

func newNativeClient(c *cluster) benchmarkClient {
	ctx := c.t.Context()
	native, err := client.Connect(ctx, client.Config{Endpoints: []string{c.config.Nodes[0].ClientAddress}, TLS: c.loadCredentials("worker").DialConfig("")})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = native.Close() })
	session, err := native.NewSession(client.WithTTL(sessionTTLMs * time.Millisecond))
	require.NoError(c.t, err)
	return benchmarkClient{
		acquireLock: func(path string, value []byte, waits bool) (int64, func() error, error) {
			acquire := session.TryAcquire
			if waits {
				acquire = session.Acquire
			}
			grant, err := acquire(ctx, path, client.WithValue(value))
			if err != nil {
				return 0, nil, err
			}
			return grant.Token(), func() error { return grant.Release(ctx) }, nil
		},
		getLock: func(path string) (int64, []byte, error) {
			state, err := native.Get(ctx, path)
			return state.Token, state.Value, err
		},
	}
}

// lockAPI is the timed part of LockService.
type lockAPI interface {
	Acquire(ctx context.Context, request *meridianv1.AcquireRequest) (*meridianv1.AcquireResponse, error)
	Release(ctx context.Context, request *meridianv1.ReleaseRequest) (*meridianv1.ReleaseResponse, error)
	Get(ctx context.Context, request *meridianv1.GetRequest) (*meridianv1.LockState, error)
}

func newHTTPClient(c *cluster, api lockAPI) benchmarkClient {
	ctx, session := c.t.Context(), c.connect("worker", 0).openSession("")
	var lastAcquireID atomic.Uint64
	return benchmarkClient{
		acquireLock: func(path string, value []byte, waits bool) (int64, func() error, error) {
			request := &meridianv1.AcquireRequest{Session: session, Lock: path, Value: value, AcquireId: lastAcquireID.Add(1)}
			if waits {
				request.WaitMs = longWaitMs
			}
			grant, err := api.Acquire(ctx, request)
			return grant.GetToken(), func() error {
				_, err := api.Release(ctx, &meridianv1.ReleaseRequest{Session: session, Lock: path, Token: grant.Token})
				return err
			}, err
		},
		getLock: func(path string) (int64, []byte, error) {
			state, err := api.Get(ctx, &meridianv1.GetRequest{Lock: path})
			return state.GetToken(), state.GetValue(), err
		},
	}
}

// grpcCaller uses grpc-go, which has its own HTTP/2 transport.
type grpcCaller struct{ *grpc.ClientConn }

func (c *cluster) connectGRPC() grpcCaller {
	conn, err := grpc.NewClient("passthrough:///"+c.config.Nodes[0].HTTPAddress, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(c.loadCredentials("worker").DialConfig(""))))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	return grpcCaller{conn}
}

func invokeMethod[Response any](ctx context.Context, c grpcCaller, method string, request any) (*Response, error) {
	response := new(Response)
	return response, c.Invoke(ctx, servicePath+method, request, response)
}

func (c grpcCaller) Acquire(ctx context.Context, request *meridianv1.AcquireRequest) (*meridianv1.AcquireResponse, error) {
	return invokeMethod[meridianv1.AcquireResponse](ctx, c, "Acquire", request)
}

func (c grpcCaller) Release(ctx context.Context, request *meridianv1.ReleaseRequest) (*meridianv1.ReleaseResponse, error) {
	return invokeMethod[meridianv1.ReleaseResponse](ctx, c, "Release", request)
}

func (c grpcCaller) Get(ctx context.Context, request *meridianv1.GetRequest) (*meridianv1.LockState, error) {
	return invokeMethod[meridianv1.LockState](ctx, c, "Get", request)
}
