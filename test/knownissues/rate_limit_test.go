package knownissues

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestRateLimitBoundsUnneededRenewalsOfManyHTTPSessions(t *testing.T) {
	t.Parallel()
	// maxRate is over the sum of the limit, one connection's reserve of eight, and one needed renewal per session.
	const rateLimit, maxRate, sessionCount = 10, 80, 30
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: func(cfg *config.Config) {
		cfg.Limits = []config.IdentityLimits{{Identity: devcluster.ClientIdentity, MaxRequestsPerSecond: rateLimit}}
	}})
	service := c.newHTTPServiceWithTransport(usEast, &http.Transport{ForceAttemptHTTP2: true, MaxConnsPerHost: 1})
	ctx, cancel := context.WithCancel(c.ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	var admittedCount, rejectedCount atomic.Int64
	for range sessionCount {
		callers.Go(func() {
			for session := ""; ctx.Err() == nil; {
				if session == "" {
					opened, _ := service.OpenSession(ctx, &meridianv1.OpenSessionRequest{Namespace: usEast})
					session = opened.GetSession()
					time.Sleep(100 * time.Millisecond)
					continue
				}
				switch _, err := service.RenewSessions(ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{session}}); {
				case err == nil:
					admittedCount.Add(1)
				case connect.CodeOf(err) == connect.CodeResourceExhausted:
					rejectedCount.Add(1)
					time.Sleep(100 * time.Millisecond)
				default:
					session = "" // It may have expired on a busy machine.
				}
			}
		})
	}
	require.True(t, isMetWithin(2*stepTimeout, func() bool { return rejectedCount.Load() > 0 }), "the identity's allowance was not used up")

	initialCount, startedAt := admittedCount.Load(), time.Now()
	isExceeded := isMetWithin(stepTimeout, func() bool {
		return float64(admittedCount.Load()-initialCount) > maxRate*(time.Since(startedAt).Seconds()+3)
	})
	expectFailure(t, !isExceeded, "at most %d renewals per second pass a limit of %d", maxRate, rateLimit)
}
