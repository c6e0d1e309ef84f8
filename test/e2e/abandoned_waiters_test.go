package e2e

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestAbandonedHTTPWaiterIsSkipped(t *testing.T) {
	// handoverTimeout is ten times the promised delay for skipping a waiter, and a third of the session's TTL.
	const handoverTimeout = 5 * time.Second
	const timedOutPath, canceledPath, repeatedPath = "us-east/timed-out", "us-east/canceled", "us-east/repeated"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	timedOutGrant, canceledGrant, repeatedGrant := c.acquireLock(usEast, timedOutPath), c.acquireLock(usEast, canceledPath), c.acquireLock(usEast, repeatedPath)
	newService := func(node string) meridianv1connect.LockServiceClient {
		return meridianv1connect.NewLockServiceClient(c.newAPIClient(node), c.getSettings(node).HTTPURL, connect.WithProtoJSON())
	}
	first, second := newService("us-east-1"), newService("us-east-2")
	opened, err := first.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(c.Config().Timing.DelegationDuration.Milliseconds())})
	require.NoError(t, err)
	startCall := func(ctx context.Context, service meridianv1connect.LockServiceClient, path string, acquireID uint64, waitMs uint32) <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := service.Acquire(ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: path, AcquireId: acquireID, WaitMs: waitMs})
			result <- err
		}()
		return result
	}

	require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(<-startCall(c.ctx, first, timedOutPath, 1, 100)))
	callContext, cancelCall := context.WithCancel(c.ctx)
	startCall(callContext, first, canceledPath, 2, 30000)
	c.waitForWaiterCount(canceledPath, 1)
	cancelCall()
	require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(<-startCall(c.ctx, first, repeatedPath, 3, 100)))
	repeatedCall := startCall(c.ctx, second, repeatedPath, 3, 60000)
	liveWaiter := c.startAcquire(c.newSession(usEast), timedOutPath, canceledPath)
	c.waitForWaiterCount(timedOutPath, 2)

	require.NoError(t, timedOutGrant.Release(c.ctx))
	require.NoError(t, canceledGrant.Release(c.ctx))
	releasedAt := time.Now()
	receiveValue(t, liveWaiter).requireGrant(t)
	require.Less(t, time.Since(releasedAt), handoverTimeout)
	require.NoError(t, repeatedGrant.Release(c.ctx))
	require.NoError(t, receiveValue(t, repeatedCall), "a call that was repeated at another gateway keeps its position")
}

func TestAbandonedMultiLockHTTPWaiterIsSkipped(t *testing.T) {
	const heldPath, freePath, otherPath = "us-east/held", "us-east/free", "us-east/other"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	grant, service := c.acquireLock(usEast, heldPath), c.newHTTPService(usEast)
	c.acquireLock(usEast, otherPath)
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(c.Config().Timing.DelegationDuration.Milliseconds())})
	require.NoError(t, err)
	go func() { // This call renews the session.
		_, _ = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: otherPath, AcquireId: 1, WaitMs: uint32(testTimeout.Milliseconds())})
	}()
	c.waitForWaiterCount(otherPath, 1)
	_, err = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: heldPath, AdditionalLocks: []string{freePath}, AcquireId: 2, WaitMs: 1})
	require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(err))

	require.NoError(t, grant.Release(c.ctx))
	receiveValue(t, c.startAcquire(c.newSession(usEast), heldPath, freePath)).requireGrant(t)
}

func TestCancelWithOneNameLeavesNoLockOfItsGrant(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	c.acquireLock(usEast, "us-east/ready")
	service := meridianv1connect.NewLockServiceClient(c.newAPIClient("us-east-1"), c.getSettings("us-east-1").HTTPURL, connect.WithProtoJSON())
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(c.Config().Timing.DelegationDuration.Milliseconds())})
	require.NoError(t, err)
	_, err = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: "us-east/a", AdditionalLocks: []string{"us-east/b"}, AcquireId: 1})
	require.NoError(t, err)
	_, err = service.Cancel(c.ctx, &meridianv1.CancelRequest{Session: opened.Session, Lock: "us-east/a", AcquireId: 1})
	require.NoError(t, err)
	state, err := service.Get(c.ctx, &meridianv1.GetRequest{Lock: "us-east/b"})
	require.NoError(t, err)
	require.False(t, state.Held)
}
