package knownissues

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// Both callers use one HTTP/2 connection, as they do behind a proxy.
func TestHTTPHolderSurvivesAFloodOnASharedConnection(t *testing.T) {
	const path, ttl, floodCallCount = "us-east/book", 4 * time.Second, 50
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: func(cfg *config.Config) {
		cfg.Limits = []config.IdentityLimits{{Identity: devcluster.ClientIdentity, MaxRequestsPerSecond: 50}}
	}})
	service := c.newHTTPServiceWithTransport(usEast, &http.Transport{ForceAttemptHTTP2: true})
	openSession := func() string {
		opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(ttl.Milliseconds())})
		require.NoError(t, err)
		return opened.Session
	}
	live, ended := openSession(), openSession()
	_, err := service.CloseSession(c.ctx, &meridianv1.CloseSessionRequest{Session: ended})
	require.NoError(t, err)
	_, err = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: live, Lock: path, AcquireId: 1})
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(c.ctx)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	for range floodCallCount {
		flood.Go(func() {
			for ctx.Err() == nil {
				_, err := service.RenewSessions(ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{ended}})
				if connect.CodeOf(err) == connect.CodeResourceExhausted {
					time.Sleep(rand.N(200 * time.Millisecond))
				}
			}
		})
	}
	renewedAt := time.Now()
	for endsAt := renewedAt.Add(stepTimeout); time.Now().Before(endsAt) && (err == nil || time.Since(renewedAt) < ttl); {
		time.Sleep(ttl / 5)
		if _, err = service.RenewSessions(c.ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{live}}); err == nil {
			renewedAt = time.Now()
		} else {
			require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), err)
		}
	}
	expectFailure(t, time.Since(renewedAt) < ttl, "a renewal succeeds within each TTL; the last returned: %v", err)
}
