package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

func TestNamespaceOperationsUnderLoad(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	c.runStep("move", testMoveKeepsHoldersAndQueueOrder)
	c.runStep("move with killed leaders", testMoveSurvivesKilledLeaders)
	c.runStep("drain", testDrainAndUndrain)
	c.runStep("set policy and duration", testSetPolicyAndDuration)
	c.runStep("delete and create", testDeleteAndCreate)
}

func testMoveKeepsHoldersAndQueueOrder(t *testing.T, c *testCluster) {
	const path = "orders/queue"
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "orders")
	load := c.startLoad("orders", threeRegions...)
	grant := c.acquireLock(usEast, path)
	var waiters []<-chan acquireResult
	for _, region := range []string{saEast, usEast, euCentral, saEast, euCentral} {
		waiters = append(waiters, c.startAcquire(c.newSession(region), path))
		c.waitForWaiterCount(path, len(waiters))
	}
	for _, destination := range []string{euCentral, usEast, saEast} {
		cli.runCommand("namespace", "move", "orders", "--to", destination)
		require.Equal(t, lockReport{Held: true, Token: grant.Token(), Region: destination}, cli.getLock(path))
		load.requireNoLockLost()
	}
	for _, waiter := range waiters {
		require.Empty(t, waiter)
		require.NoError(t, grant.Release(c.ctx))
		previousToken := grant.Token()
		grant = receiveValue(t, waiter).requireGrant(t)
		require.Greater(t, grant.Token(), previousToken)
	}
}

func testMoveSurvivesKilledLeaders(t *testing.T, c *testCluster) {
	load := c.startLoad(euCentral, usEast, euCentral)
	leaders := []string{c.findLeader(euCentral), c.findLeader(saEast)}
	// Unlike the CLI, Admin returns when the move has only started.
	move := &meridianv1.MoveNamespace{Name: euCentral, Region: saEast}
	_, err := c.newClient(usEast).Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: move}})
	require.NoError(t, err)
	require.NoError(t, c.Kill(leaders...))
	c.newCLI(usEast).waitForOwner(euCentral, saEast)
	c.recoverNodes(leaders...)
	load.requireNoLockLost()
}

func testDrainAndUndrain(t *testing.T, c *testCluster) {
	cli := c.newCLI(usEast)
	load := c.startLoad(saEast, saEast, usEast)
	cli.runCommand("region", "drain", saEast)
	for _, namespace := range cli.getStatus().Namespaces {
		require.NotEqual(t, saEast, cli.getLock(namespace.Name+"/probe").Region)
	}
	load.requireNoLockLost()
	cli.runCommand("region", "undrain", saEast)
	cli.waitForOwner(saEast, saEast)
	load.requireNoLockLost()
}

func testSetPolicyAndDuration(t *testing.T, c *testCluster) {
	cli := c.newCLI(usEast)
	load := c.startLoad(usEast, usEast, euCentral)
	for _, policy := range []string{"majority", "pinned", "any-peer"} {
		cli.runCommand("namespace", "set-policy", usEast, policy)
		load.requireNoLockLost()
		require.Equal(t, policy, cli.getNamespace(usEast).Policy)
	}
	cli.runCommand("delegation", "set-duration", "7s")
	c.requireLeasesRenewed(load)
	cli.runCommand("lock", "--ttl", "7s", "us-east/long-ttl", "--", "true")
}

func testDeleteAndCreate(t *testing.T, c *testCluster) {
	const path = "temporary/lock"
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "temporary")
	oldGrant := c.acquireLock(usEast, path)
	require.Contains(t, cli.runFailingCommand(exitConflict, "namespace", "delete", "temporary"), "has 1 held locks")
	require.True(t, cli.getLock(path).Held)
	cli.runCommand("namespace", "delete", "temporary", "--confirm", "temporary")
	require.False(t, oldGrant.Valid())
	cli.runFailingCommand(exitNotFound, "get", path)
	cli.runCommand("namespace", "create", "temporary", "--region", euCentral)
	require.Greater(t, cli.acquireAndRelease(path), oldGrant.Token())
	cli.runCommand("namespace", "delete", "temporary")
	cli.runFailingCommand(exitNotFound, "namespace", "delete", "temporary")
}

// Each round acquires a lock later in a deletion, until one is too late to abort it.
func TestPreviousCommandLineReportsAnAbortedDeletion(t *testing.T) {
	const linkDelay = 300 * time.Millisecond
	binary := clustertest.BuildRelease(t, clustertest.ObsoleteRelease) // Before t.Parallel, so that the build starves no cluster.
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, euCentral}})
	session := c.newSession(euCentral)
	require.NoError(t, c.Slow(euCentral, "", wanproxy.Conditions{Delay: linkDelay}))
	for delay := linkDelay; ; delay += linkDelay {
		deletion := c.newCLI(usEast).startBinary(binary, "namespace", "delete", euCentral)
		time.Sleep(delay)
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		grant, err := session.Acquire(ctx, "eu-central/book")
		cancel()
		if <-deletion.exited; deletion.command.ProcessState.ExitCode() != exitConflict {
			deletion.requireExit(0)
			require.True(t, err != nil || !grant.Valid(), "a deleted namespace has no valid grant")
			c.Heal() // A gateway confirms an absence with a global majority, for which it waits only 2 s.
			c.newCLI(usEast).runFailingCommand(exitNotFound, "get", "eu-central/book")
			return
		}
		if err == nil {
			require.NoError(t, grant.Release(c.ctx))
		}
	}
}
