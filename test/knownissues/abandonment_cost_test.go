package knownissues

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// countWrites returns the number of commands that the foremost replica of usEast has applied.
func (c *testCluster) countWrites() (writeCount uint64) {
	for _, replica := range c.Config().ListReplicas(usEast) {
		require.True(c.t, isMetWithin(stepTimeout, func() bool {
			status, err := c.GetNodeStatus(c.ctx, replica, meridianv1.Role_ROLE_REPLICA)
			writeCount = max(writeCount, status.GetCounters()["writes"])
			return err == nil
		}))
	}
	return writeCount
}

func TestAbandonedCallCostsNoWritesAtOtherGateways(t *testing.T) {
	t.Parallel()
	const path, callCount = "us-east/book", 50
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 2})
	c.acquireLock(path)
	_, session := c.openHTTPSession()
	service := c.newHTTPService("us-east-gateway-1")
	for index := range uint64(callCount) {
		go func() {
			_, _ = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: path, AcquireId: index + 1, WaitMs: uint32(testTimeout.Milliseconds())})
		}()
	}
	c.waitForWaiterCount(path, callCount)
	initialCount := c.countWrites()

	_, err := c.newHTTPService("us-east-gateway-2").Acquire(c.ctx, &meridianv1.AcquireRequest{Session: session, Lock: path, AcquireId: callCount + 1, WaitMs: 1})
	require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(err), err)
	isMultiplied := isMetWithin(recoveryTimeout, func() bool { return c.countWrites()-initialCount >= callCount })
	expectFailure(t, !isMultiplied, "one abandoned call causes fewer writes than its session has open calls (%d)", callCount)
}
