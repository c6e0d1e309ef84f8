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

	states, err := holder.Watch(t.Context(), &meridianv1.WatchRequest{Lock: lockPath})
	require.NoError(t, err)
	require.False(t, states.Receive())
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(states.Err()), states.Err())
	_, err = holder.Acquire(t.Context(), &meridianv1.AcquireRequest{Session: session, Lock: lockPath + "-other", AcquireId: 2, WaitMs: 1000})
	require.ErrorContains(t, err, "1024 watches and waiting acquisitions")
}
