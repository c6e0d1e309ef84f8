package httpapi_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// All callers of the limited identity share one HTTP/2 connection, as they do behind a proxy.
func TestFloodOfExemptCallsRejectsNoNeededCall(t *testing.T) {
	t.Parallel()
	// minFloodSize is far above what the rate limit admits within testTimeout.
	const rateLimit, flooderCount, minFloodSize = 10, 64, 10_000
	c := startCluster(t, func(c *config.Config) { c.Limits[0].MaxRequestsPerSecond = rateLimit })
	proxy, neighbor := c.connect("worker", 0), c.connect("operator", 0)
	release := c.connect("worker", 1).holdLock() // The proxy's connection has never carried this session.
	live, ended := proxy.openSession("live"), proxy.openSession("ended")
	proxy.closeSession(ended)

	var (
		flood                     sync.WaitGroup
		callCount, rejectionCount atomic.Int64
	)
	t.Cleanup(flood.Wait)
	for index := range flooderCount {
		session := []string{live, ended}[index%2]
		flood.Go(func() {
			for t.Context().Err() == nil {
				_, renewalErr := proxy.RenewSessions(t.Context(), &meridianv1.RenewSessionsRequest{Sessions: []string{session}})
				_, releaseErr := proxy.Release(t.Context(), &meridianv1.ReleaseRequest{Session: session, Lock: lockPath, Token: 5})
				for _, err := range []error{renewalErr, releaseErr} {
					if callCount.Add(1); connect.CodeOf(err) == connect.CodeResourceExhausted {
						rejectionCount.Add(1)
					}
				}
			}
		})
	}
	polltest.WaitUntil(t, testTimeout, func() bool { return callCount.Load() >= minFloodSize })

	for range 20 {
		renewed, err := proxy.RenewSessions(t.Context(), &meridianv1.RenewSessionsRequest{Sessions: []string{release.Session}})
		require.NoError(t, err)
		require.Positive(t, renewed.Renewals[0].ValidityMs)
		proxy.releaseLock(&meridianv1.ReleaseRequest{Session: release.Session, Lock: "orders/free", Token: release.Token})
	}
	proxy.releaseLock(release)
	for start := time.Now(); time.Since(start) < time.Second; {
		neighbor.releaseLock(neighbor.holdLock())
	}
	require.Zero(t, rejectionCount.Load())

	polltest.WaitUntil(t, testTimeout, func() bool { // The limit still applies to other calls.
		_, err := proxy.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		return connect.CodeOf(err) == connect.CodeResourceExhausted
	})
}
