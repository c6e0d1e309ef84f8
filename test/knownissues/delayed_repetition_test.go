package knownissues

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestHTTPCallerKeepsItsTurnWhileItsRepetitionIsDelayed(t *testing.T) {
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool { return isDelayedRepetitionGranted(t) }), "a call that is repeated at once gets its locks")
}

// isDelayedRepetitionGranted repeats a multi-lock Acquire at a gateway that is paused until after its turn.
func isDelayedRepetitionGranted(t *testing.T) bool {
	const pausedGateway, otherPath, reportTimeout = "us-east-gateway-2", "us-east/other", 5 * time.Second
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 2})
	holder, err := c.newClientOf("us-east-gateway-1").NewSession(client.WithTTL(c.Config().Timing.DelegationDuration))
	require.NoError(t, err)
	grant, err := holder.Acquire(c.ctx, heldPath, client.WithWaitForAvailability())
	require.NoError(t, err)
	c.acquireLock(otherPath)
	_, session := c.openHTTPSession()
	service, pausedService := c.newHTTPService("us-east-gateway-1"), c.newHTTPService(pausedGateway)
	go func() { // This call renews the session, and answers its probes.
		_, _ = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: otherPath, AcquireId: 1, WaitMs: uint32(testTimeout.Milliseconds())})
	}()
	c.waitForWaiterCount(otherPath, 1)
	acquireLocks := func(service meridianv1connect.LockServiceClient, waitMs uint32) (err error) {
		isMetWithin(stepTimeout, func() bool {
			_, err = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: heldPath, AdditionalLocks: []string{freePath}, AcquireId: 2, WaitMs: waitMs})
			return connect.CodeOf(err) != connect.CodeUnavailable
		})
		return err
	}

	require.NoError(t, c.Pause(pausedGateway))
	require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(acquireLocks(service, 1)))
	result := make(chan error, 1)
	go func() { result <- acquireLocks(pausedService, uint32(stepTimeout.Milliseconds())) }()
	time.Sleep(reportTimeout) // The reports have no visible effect before the turn.
	require.NoError(t, grant.Release(c.ctx))
	require.NoError(t, c.Resume(pausedGateway))
	if err = <-result; err != nil {
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err), err)
	}
	return err == nil
}
