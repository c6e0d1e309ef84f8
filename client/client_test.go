package client

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

func TestConnectReportsCauseForEachEndpoint(t *testing.T) {
	frozen := startMockGateway(t, nil)
	frozen.isFrozen.Store(true)
	full := startMockGateway(t, func(_ *meridianv1.Request, response *meridianv1.Response) {
		response.Status, response.Message = meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "too many connections"
	})
	_, err := Connect(t.Context(), Config{Endpoints: []string{frozen.getAddress(), full.getAddress()}, DialTimeout: 100 * time.Millisecond})
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorContains(t, err, frozen.getAddress())
	require.ErrorContains(t, err, full.getAddress())

	_, err = Connect(t.Context(), Config{Endpoints: []string{full.getAddress()}})
	require.ErrorContains(t, err, "too many connections")
	_, err = Connect(t.Context(), Config{})
	require.ErrorIs(t, err, ErrInvalidArgument)
}

func TestConfigFromEnvironment(t *testing.T) {
	for _, name := range []string{"MERIDIAN_ENDPOINTS", "MERIDIAN_CA_FILE", "MERIDIAN_CERT_FILE", "MERIDIAN_KEY_FILE"} {
		t.Setenv(name, "")
	}
	_, err := ConfigFromEnvironment()
	require.ErrorContains(t, err, "MERIDIAN_ENDPOINTS")

	t.Setenv("MERIDIAN_ENDPOINTS", "127.0.0.1:1, 127.0.0.1:2,")
	config, err := ConfigFromEnvironment()
	require.NoError(t, err)
	require.Equal(t, Config{Endpoints: []string{"127.0.0.1:1", "127.0.0.1:2"}}, config)

	t.Setenv("MERIDIAN_CA_FILE", "ca.crt")
	_, err = ConfigFromEnvironment()
	require.ErrorContains(t, err, "must be set together")
}

func TestFailoverKeepsGrant(t *testing.T) {
	for name, injectFault := range map[string]func(*mockGateway){
		"stopped": (*mockGateway).stop,
		"frozen":  func(gateway *mockGateway) { gateway.isFrozen.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			current, other := startMockGateway(t, nil), startMockGateway(t, nil)
			client := connectClient(t, current, other)
			grant, err := openSession(t, client, WithTTL(time.Minute)).Acquire(t.Context(), "orders/a")
			require.NoError(t, err)
			if client.Region() != current.getAddress() {
				current, other = other, current
			}

			injectFault(current)
			_, err = client.ValidateToken(t.Context(), "orders/a", grant.Token(), WithWaitForAvailability())
			require.NoError(t, err)
			require.Equal(t, other.getAddress(), client.Region())
			require.True(t, grant.Valid())
			require.NoError(t, grant.Release(t.Context()))
			require.ErrorIs(t, context.Cause(grant.Context()), ErrNotHeld)
		})
	}
}

func TestGrantIsRenewedUntilGatewayFreezes(t *testing.T) {
	t.Parallel()
	var renewalCount atomic.Int64
	gateway := startMockGateway(t, func(request *meridianv1.Request, _ *meridianv1.Response) {
		renewalCount.Add(int64(len(request.SessionIds)))
	})
	session := openSession(t, connectClient(t, gateway), WithTTL(3*time.Second))
	grant, err := session.Acquire(t.Context(), "orders/a")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return renewalCount.Load() >= 2 }, testTimeout, pollInterval)

	gateway.isFrozen.Store(true)
	<-grant.Context().Done()
	require.ErrorIs(t, context.Cause(grant.Context()), ErrLockLost)
	gateway.isFrozen.Store(false)
	_, err = session.Acquire(t.Context(), "orders/a")
	require.NoError(t, err)
	require.False(t, grant.Valid())
	require.ErrorIs(t, grant.Release(t.Context()), ErrLockLost)
}

func TestIdleClientSendsPing(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	connectClient(t, startMockGateway(t, func(*meridianv1.Request, *meridianv1.Response) { requestCount.Add(1) }))
	require.Eventually(t, func() bool { return requestCount.Load() >= 2 }, testTimeout, pollInterval)
}

func TestContextCancelsAcquisition(t *testing.T) {
	for name, acquireLock := range map[string]func(context.Context, *Session) error{
		"blocking": func(ctx context.Context, session *Session) error {
			_, err := session.Acquire(ctx, "orders/a")
			return err
		},
		"asynchronous": func(ctx context.Context, session *Session) error {
			result := make(chan error, 1)
			session.AcquireAsync(ctx, "orders/a", func(_ *Grant, err error) { result <- err })
			return <-result
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			var hasCancel atomic.Bool
			gateway := startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
				hasCancel.CompareAndSwap(false, request.Operation == meridianv1.Operation_OPERATION_CANCEL)
				if request.Wait {
					response.Status = meridianv1.Status_STATUS_QUEUED
					cancel()
				}
			})
			require.ErrorIs(t, acquireLock(ctx, openSession(t, connectClient(t, gateway))), context.Canceled)
			require.Eventually(t, hasCancel.Load, testTimeout, pollInterval)
		})
	}
}

func TestCloseEndsGrantsAndRejectsCalls(t *testing.T) {
	t.Parallel()
	for _, isFrozen := range []bool{false, true} {
		gateway := startMockGateway(t, nil)
		client := connectClient(t, gateway)
		session := openSession(t, client)
		grant, err := session.AcquireAll(t.Context(), []string{"orders/a", "orders/b"})
		require.NoError(t, err)

		gateway.isFrozen.Store(isFrozen)
		require.Equal(t, isFrozen, client.Close() != nil)
		require.ErrorIs(t, context.Cause(grant.Context()), ErrClosed)
		_, err = session.TryAcquire(t.Context(), "orders/a")
		require.ErrorIs(t, err, ErrClosed)
		_, err = client.Get(t.Context(), "orders/a")
		require.ErrorIs(t, err, ErrClosed)
		require.NoError(t, session.Close(t.Context()))
	}
}

func TestInvalidPathsAreRejected(t *testing.T) {
	session := openSession(t, connectClient(t, startMockGateway(t, nil)))
	for _, paths := range [][]string{nil, {"orders"}, {"orders/a", "billing/b"}, {"orders/a", "orders/a"}} {
		_, err := session.TryAcquireAll(t.Context(), paths)
		require.ErrorIs(t, err, ErrInvalidArgument, "paths %q", paths)
	}
}

func TestBatchFromCallbackIsSplitIntoFrames(t *testing.T) {
	session := openSession(t, connectClient(t, startMockGateway(t, nil)))
	results := make(chan error, 3*protocol.MaxFrameSize/protocol.MaxValueSize)
	value := WithValue(make([]byte, protocol.MaxValueSize))
	session.AcquireAsync(t.Context(), "orders/first", func(*Grant, error) {
		for i := range cap(results) {
			session.TryAcquireAsync(t.Context(), "orders/"+strconv.Itoa(i), func(_ *Grant, err error) { results <- err }, value)
		}
	})
	for range cap(results) {
		require.NoError(t, <-results)
	}
}

func TestResignToKeepsLeadershipWithoutCandidate(t *testing.T) {
	pages := map[string]*meridianv1.ListPage{
		"":      {Waiters: []*WaiterState{{Name: "leader-2", Label: "other"}}, NextPageToken: "empty"},
		"empty": {NextPageToken: "last"},
		"last":  {Waiters: []*WaiterState{{Name: "leader", Label: "standby"}}},
	}
	gateway := startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		response.Page = pages[request.List.GetPageToken()]
	})
	leadership, err := openSession(t, connectClient(t, gateway)).Campaign(t.Context(), "orders/leader", []byte("a"))
	require.NoError(t, err)
	require.ErrorIs(t, leadership.ResignTo(t.Context(), "other"), ErrFailedPrecondition)
	require.NoError(t, leadership.Proclaim(t.Context(), []byte("b")))
	require.NoError(t, leadership.ResignTo(t.Context(), "standby"))
	require.False(t, leadership.Valid())
}

func TestForceReleaseNamesCurrentHolder(t *testing.T) {
	var revokedToken atomic.Int64
	client := connectClient(t, startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		revokedToken.CompareAndSwap(0, request.Token)
		response.State = &LockState{Held: true, Token: 42}
	}))
	_, err := client.ForceRelease(t.Context(), "orders/a", 0)
	require.NoError(t, err)
	require.EqualValues(t, 42, revokedToken.Load())
}

func TestWatchEndsWithContextError(t *testing.T) {
	var unwatchedID atomic.Uint64
	client := connectClient(t, startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		unwatchedID.CompareAndSwap(0, request.WatchId)
		response.State = &LockState{Held: true, Token: 42}
	}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var errs []error
	for _, err := range client.Observe(ctx, "orders/a") {
		errs = append(errs, err)
		cancel()
	}
	require.Equal(t, []error{nil, context.Canceled}, errs)
	require.Eventually(t, func() bool { return unwatchedID.Load() != 0 }, testTimeout, pollInterval)
}

// BenchmarkPipelinedAcquireRelease measures one acquire and one release on one
// connection. The allocations include the mock gateway's four.
func BenchmarkPipelinedAcquireRelease(b *testing.B) {
	const pipelineDepth = 1024
	session := openSession(b, connectClient(b, startMockGateway(b, nil)))
	ctx := context.WithoutCancel(b.Context())
	var startedCount atomic.Int64
	var pipelines sync.WaitGroup
	pipelines.Add(pipelineDepth)
	b.ReportAllocs()
	b.ResetTimer()
	var startNext func(error)
	releaseGrant := func(grant *Grant, _ error) { grant.ReleaseAsync(startNext) }
	startNext = func(error) {
		if startedCount.Add(1) > int64(b.N) {
			pipelines.Done()
			return
		}
		session.TryAcquireAsync(ctx, "orders/account-123456", releaseGrant)
	}
	for range pipelineDepth {
		startNext(nil)
	}
	pipelines.Wait()
}
