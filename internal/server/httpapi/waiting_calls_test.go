package httpapi_test

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestOpenCallsBlockNoRenewal(t *testing.T) {
	const maxCallCount, renewalTimeout = 1024, 2 * time.Second
	t.Parallel()
	holder := startCluster(t).connect("operator", 0)
	holder.transport.HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true} // gRPC libraries open no second connection.
	holder.transport.MaxConnsPerHost = 1
	session := holder.holdLock().Session
	for range maxCallCount {
		states, err := holder.Watch(t.Context(), &meridianv1.WatchRequest{Lock: lockPath})
		require.NoError(t, err)
		if !states.Receive() {
			require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(states.Err()), states.Err())
		}
	}
	var isSent atomic.Bool
	ctx, cancel := context.WithTimeout(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{WroteHeaders: func() { isSent.Store(true) }}), renewalTimeout)
	defer cancel()
	_, err := holder.RenewSessions(ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{session}})
	require.NoError(t, err, "the renewal was sent: %t", isSent.Load())
}

// openCallCount exceeds the streams of one connection.
const openCallCount = 1500

func TestConnectionPoolOpensMoreWatchesThanOneConnectionHas(t *testing.T) {
	t.Parallel()
	watcher := startCluster(t).connect("operator", 0)
	watcher.holdLock()
	for range openCallCount {
		states, err := watcher.Watch(t.Context(), &meridianv1.WatchRequest{Lock: lockPath})
		require.NoError(t, err)
		require.True(t, states.Receive(), states.Err())
	}
}

// A gRPC library opens a further connection only after a GOAWAY.
func TestAcquisitionsBeyondTheStreamsOfAConnectionAreQueued(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	holder, waiter := cluster.connect("worker", 0), cluster.connectGRPC()
	session := holder.holdLock().Session
	var failureCount atomic.Int64
	for index := range uint64(openCallCount) {
		go func() {
			request := &meridianv1.AcquireRequest{Session: session, Lock: lockPath, AcquireId: index + 2, WaitMs: 60_000}
			if _, err := waiter.Acquire(t.Context(), request); err != nil {
				failureCount.Add(1)
				_, _ = waiter.Acquire(t.Context(), request) // The state shows its result.
			}
		}()
	}
	polltest.WaitUntil(t, time.Minute, func() bool {
		_, err := invokeMethod[meridianv1.RenewSessionsResponse](t.Context(), waiter, "RenewSessions", &meridianv1.RenewSessionsRequest{Sessions: []string{session}})
		require.NoError(t, err)
		state, err := waiter.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		require.NoError(t, err)
		require.LessOrEqual(t, failureCount.Load(), int64(1))
		return state.WaiterCount == openCallCount
	})
}
