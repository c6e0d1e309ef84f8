package e2e

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestUnresponsiveClientsBlockNoLock(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	c.runStep("frozen and dead candidates are skipped", testUnresponsiveCandidates)
	c.runStep("a grant that crosses its cancellation keeps its turn", testMissedTurn)
	c.runStep("leader changes do not prolong a frozen holder", testFrozenHolderUnderLeaderChanges)
	c.runStep("frozen candidates are skipped after a move", testFrozenCandidatesAfterMove)
}

func testFrozenCandidatesAfterMove(t *testing.T, c *testCluster) {
	const path, frozenCount = "us-east/moved-candidates", 30
	cli, leader := c.newCLI(usEast), c.acquireLock(euCentral, path)
	var candidates []*process
	for range frozenCount {
		candidates = append(candidates, cli.startCommand("elect", path, "frozen"))
	}
	c.waitForWaiterCount(path, frozenCount)
	successor := c.startAcquire(c.newSession(euCentral), path)
	c.waitForWaiterCount(path, frozenCount+1)
	for _, candidate := range candidates {
		candidate.sendSignal(syscall.SIGSTOP)
	}
	cli.runCommand("namespace", "move", usEast, "--to", euCentral)
	time.Sleep(time.Second)

	releasedAt := time.Now()
	require.NoError(t, leader.Release(c.ctx))
	receiveValue(t, successor).requireGrant(t)
	t.Logf("the handover took %s", time.Since(releasedAt))
	require.Less(t, time.Since(releasedAt), client.DefaultTTL/5)
}

func testFrozenHolderUnderLeaderChanges(t *testing.T, c *testCluster) {
	const path, maxRegrantDelay = "us-east/frozen-holder", 3 * time.Second
	liveGrant := c.acquireLock(euCentral, "us-east/live-holder")
	holder := c.newCLI(euCentral).startCommand("elect", path, "frozen")
	c.newCLI(euCentral).startCommand("watch", path, "--json").waitForLine(`.*"frozen".*`)
	waiter := c.startAcquire(c.newSession(euCentral), path)
	holder.sendSignal(syscall.SIGSTOP)
	frozenAt := time.Now()

	for _, killOffset := range []time.Duration{client.DefaultTTL * 4 / 10, client.DefaultTTL * 9 / 10} {
		time.Sleep(time.Until(frozenAt.Add(killOffset)))
		leader := c.findLeader(usEast)
		require.NoError(t, c.Kill(leader))
		c.recoverNodes(leader)
	}
	result := receiveValue(t, waiter) // The grant can precede the end of recoverNodes.
	result.requireGrant(t)
	regrantDelay := result.returnedAt.Sub(frozenAt) - c.Config().Timing.MaxClockDrift.AddMargin(client.DefaultTTL)
	t.Logf("the lock was regranted %s after TTL + drift", regrantDelay)
	require.Less(t, regrantDelay, maxRegrantDelay)
	require.NoError(t, liveGrant.Context().Err())
}

func testUnresponsiveCandidates(t *testing.T, c *testCluster) {
	const path = "us-east/candidates"
	leader := c.acquireLock(usEast, path)
	frozen := c.newCLI(usEast).startCommand("lock", path, "--", "true")
	c.waitForWaiterCount(path, 1)
	c.abandonHTTPAcquisition(path)
	successor := c.startAcquire(c.newSession(usEast), path)
	c.waitForWaiterCount(path, 3)
	frozen.sendSignal(syscall.SIGSTOP)
	time.Sleep(time.Second)

	releasedAt := time.Now()
	require.NoError(t, leader.Release(c.ctx))
	grant := receiveValue(t, successor).requireGrant(t)
	t.Logf("the handover took %s", time.Since(releasedAt))
	// The simulator checks the exact bound. Without probes, the handover takes more than a TTL.
	require.Less(t, time.Since(releasedAt), client.DefaultTTL/5)

	frozen.sendSignal(syscall.SIGCONT)
	c.waitForWaiterCount(path, 1)
	require.NoError(t, grant.Release(c.ctx))
	frozen.requireExit(0)
}

// abandonHTTPAcquisition leaves a waiter for path, in us-east, whose caller makes no further call.
func (c *testCluster) abandonHTTPAcquisition(path string) {
	settings := c.getSettings(usEast)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(c.t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	defer httpClient.CloseIdleConnections()
	service := meridianv1connect.NewLockServiceClient(httpClient, settings.HTTPURL)
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast})
	require.NoError(c.t, err)
	_, err = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: path, AcquireId: 1, WaitMs: 1})
	require.Equal(c.t, connect.CodeDeadlineExceeded, connect.CodeOf(err))
}

func testMissedTurn(t *testing.T, c *testCluster) {
	const name, path = "missed-turn", "us-east/missed-turn"
	connection, lastRequestID := dialGateway(t, c.getSettings(usEast)), uint64(0)
	sendCommand := func(operation meridianv1.Operation, acquireID uint64) meridianv1.Status {
		lastRequestID++
		return connection.sendRequest(&meridianv1.Request{
			Id: lastRequestID, Operation: operation, Namespace: usEast, Name: name, AcquireId: acquireID, Wait: true,
			SessionId: 1, Attach: &meridianv1.Attach{Nonce: 1, TtlMs: uint32(client.DefaultTTL.Milliseconds())},
		}).Status
	}
	require.Equal(t, meridianv1.Status_STATUS_OK, sendCommand(meridianv1.Operation_OPERATION_ACQUIRE, 1))
	firstWaiter := c.startAcquire(c.newSession(usEast), path)
	c.waitForWaiterCount(path, 1)
	c.startAcquire(c.newSession(usEast), path)
	c.waitForWaiterCount(path, 2)

	require.Equal(t, meridianv1.Status_STATUS_OK, sendCommand(meridianv1.Operation_OPERATION_CANCEL, 1))
	require.Equal(t, meridianv1.Status_STATUS_QUEUED, sendCommand(meridianv1.Operation_OPERATION_ACQUIRE, 2))
	connection = dialGateway(t, c.getSettings(usEast)) // The event goes to the first connection.
	require.NoError(t, receiveValue(t, firstWaiter).requireGrant(t).Release(c.ctx))
	require.Equal(t, meridianv1.Status_STATUS_OK, sendCommand(meridianv1.Operation_OPERATION_ACQUIRE, 2))
}
