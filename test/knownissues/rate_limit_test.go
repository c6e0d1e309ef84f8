package knownissues

import (
	"context"
	"fmt"
	"net/http"
	"slices"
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

func TestRateLimitDelaysNoNeededReleaseAfterUnneededOnes(t *testing.T) {
	t.Parallel()
	const releaseTimeout = 2 * time.Second
	// The releases can all arrive between a refill of the shared reserve and the flood's next requests.
	isAdmitted := passesEveryAttempt(func() bool { return isEveryNeededReleaseAdmitted(t, releaseTimeout) })
	expectFailure(t, isAdmitted, "each holder can free its lock within %s", releaseTimeout)
}

func isEveryNeededReleaseAdmitted(t *testing.T, releaseTimeout time.Duration) bool {
	const holderCount, unneededCount, flooderCount = 16, 9, 16
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: func(cfg *config.Config) {
		cfg.Limits = []config.IdentityLimits{{Identity: devcluster.ClientIdentity, MaxRequestsPerSecond: 10}}
	}})
	service := c.newHTTPServiceWithTransport(usEast, &http.Transport{ForceAttemptHTTP2: true, MaxConnsPerHost: 1})
	ctx, cancel := context.WithCancel(c.ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	// The first session floods, and the others hold a lock each.
	releases := make([]*meridianv1.ReleaseRequest, 1+holderCount)
	sendUnneededRelease := func(index int) error {
		_, err := service.Release(ctx, &meridianv1.ReleaseRequest{Session: releases[index].Session, Lock: usEast + "/free", Token: releases[index].Token})
		return err
	}
	for index := range releases {
		require.True(t, isMetWithin(stepTimeout, func() bool {
			opened, _ := service.OpenSession(ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(c.Config().Timing.DelegationDuration.Milliseconds())})
			releases[index] = &meridianv1.ReleaseRequest{Session: opened.GetSession(), Lock: fmt.Sprintf("%s/lock-%d", usEast, index)}
			return opened != nil
		}))
		require.True(t, isMetWithin(stepTimeout, func() bool {
			acquired, _ := service.Acquire(ctx, &meridianv1.AcquireRequest{Session: releases[index].Session, Lock: releases[index].Lock, AcquireId: 1})
			releases[index].Token = acquired.GetToken()
			return releases[index].Token != 0
		}))
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				_, _ = service.RenewSessions(ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{releases[index].Session}})
			}
		})
	}
	for index := range releases {
		for range unneededCount {
			_ = sendUnneededRelease(index)
		}
	}
	var isLimited atomic.Bool
	for range flooderCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				if connect.CodeOf(sendUnneededRelease(0)) == connect.CodeResourceExhausted {
					isLimited.Store(true)
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	require.True(t, isMetWithin(2*stepTimeout, isLimited.Load), "the identity's allowance was not used up")

	return !slices.ContainsFunc(releases[1:], func(release *meridianv1.ReleaseRequest) bool {
		return !isMetWithin(releaseTimeout, func() bool {
			_, err := service.Release(ctx, release)
			return connect.CodeOf(err) != connect.CodeResourceExhausted
		})
	})
}
