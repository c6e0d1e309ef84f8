package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestLockFeatures(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	c.runParallelTest("named election handoff", testNamedElectionHandoff)
	c.runParallelTest("clean close", testCleanClose)
	c.runParallelTest("killed holder and waiter", testKilledHolderAndWaiter)
	c.runParallelTest("multiple locks", testMultipleLocks)
	c.runParallelTest("listing", testListing)
	c.runParallelTest("forced release", testForcedRelease)
	c.runParallelTest("status", testStatus)
}

func testNamedElectionHandoff(t *testing.T, c *testCluster) {
	const path = "us-east/matcher"
	observer := c.newCLI(saEast).startCommand("watch", path, "--json")
	observer.waitForLine(`.*"held":false.*`)
	leader := c.newCLI(usEast).startCommand("elect", "--label", "blue", "--successor", "green", path, "blue:9000")
	observer.waitForLine(`.*"blue:9000".*`)
	firstWaiter := c.startAcquire(c.newSession(usEast), path)
	c.waitForWaiterCount(path, 1)
	successor := c.newCLI(euCentral).startCommand("elect", "--label", "green", path, "green:9000")
	c.waitForWaiterCount(path, 2)

	leader.sendSignal(syscall.SIGTERM)
	leader.requireExit(0)
	observer.waitForLine(`.*"green:9000".*`)
	require.Empty(t, firstWaiter)

	successor.sendSignal(syscall.SIGINT)
	successor.requireExit(0)
	leadership := client.Leadership{Grant: receiveValue(t, firstWaiter).requireGrant(t)}
	require.ErrorIs(t, leadership.ResignTo(c.ctx, "green"), client.ErrFailedPrecondition)
	require.NoError(t, leadership.Proclaim(c.ctx, []byte("red:9000")))
	observer.waitForLine(`.*"red:9000".*`)
	require.NoError(t, leadership.Resign(c.ctx))
	observer.waitForLine(`.*"red:9000".*\n.*"held":false.*`)
}

func testCleanClose(t *testing.T, c *testCluster) {
	const queuedPath = "us-east/close/queued"
	heldPaths := []string{"us-east/close/a", "us-east/close/b", "sa-east/close/a"}
	connection := c.newClient(usEast)
	session, err := connection.NewSession()
	require.NoError(t, err)
	for _, path := range heldPaths {
		_, err := session.Acquire(c.ctx, path)
		require.NoError(t, err)
	}
	c.acquireLock(usEast, queuedPath)
	waiter := c.startAcquire(session, queuedPath)
	c.waitForWaiterCount(queuedPath, 1)

	require.NoError(t, connection.Close())
	require.ErrorIs(t, receiveValue(t, waiter).err, client.ErrClosed)
	cli := c.newCLI(usEast)
	require.Empty(t, cli.runCommand("list", "waiters", queuedPath, "--json"))
	for _, path := range heldPaths {
		require.False(t, cli.getLock(path).Held, path)
	}
}

func testKilledHolderAndWaiter(t *testing.T, c *testCluster) {
	const path = "eu-central/killed"
	cli := c.newCLI(usEast)
	holder := cli.startCommand("lock", "--ttl", shortTTL.String(), path, "--", "sh", "-c", "echo $MERIDIAN_TOKEN; exec sleep 600")
	token := parseInteger(t, holder.waitForLine(`(\d+)`)[0])
	killedWaiter := cli.startCommand("lock", path, "--", "true")
	c.waitForWaiterCount(path, 1)
	liveWaiter := c.startAcquire(c.newSession(saEast), path)
	c.waitForWaiterCount(path, 2)
	killedWaiter.sendSignal(syscall.SIGKILL)
	holder.sendSignal(syscall.SIGKILL)
	require.Greater(t, receiveValue(t, liveWaiter).requireGrant(t).Token(), token)
}

func testMultipleLocks(t *testing.T, c *testCluster) {
	paths := []string{"us-east/account/1", "us-east/account/2", "us-east/account/3"}
	cli := c.newCLI(usEast)
	holder := c.acquireLock(usEast, paths[1])
	cli.runFailingCommand(exitLocked, "lock", "--try", paths[0], paths[1], "--", "true")
	require.False(t, cli.getLock(paths[0]).Held)
	require.NoError(t, holder.Release(c.ctx))

	// These pairs form a cycle, which deadlocks if locks are taken one at a time.
	checkers := make([]grantChecker, len(paths))
	var workers errgroup.Group
	for index, region := range slices.Repeat(threeRegions, 8) {
		session, first, second := c.newSession(region), index%len(paths), (index+1)%len(paths)
		workers.Go(func() error {
			grant, err := session.AcquireAll(c.ctx, []string{paths[first], paths[second]})
			if err != nil {
				return err
			}
			checkers[first].recordGrant(t, grant)
			checkers[second].recordGrant(t, grant)
			time.Sleep(holdDuration)
			return grant.Release(c.ctx)
		})
	}
	require.NoError(t, workers.Wait())
}

func testListing(t *testing.T, c *testCluster) {
	session := c.newSession(saEast, client.WithLabel("listed-holder"))
	expectedPaths := make([]string, 2*protocol.MaxPageSize+1)
	for index := range expectedPaths {
		expectedPaths[index] = fmt.Sprintf("sa-east/listed/%04d", index)
	}
	for paths := range slices.Chunk(expectedPaths, protocol.MaxLocksPerAcquire) {
		receiveValue(t, c.startAcquire(session, paths...)).requireGrant(t)
	}
	c.acquireLock(saEast, "sa-east/other-prefix")
	c.startAcquire(c.newSession(usEast, client.WithLabel("listed-waiter")), expectedPaths[7])
	c.waitForWaiterCount(expectedPaths[7], 1)

	listField := func(kind, prefix, field string) (values []string) {
		for line := range strings.Lines(c.newCLI(usEast).runCommand("list", kind, prefix, "--json")) {
			var item map[string]any
			require.NoError(t, json.Unmarshal([]byte(line), &item))
			values = append(values, fmt.Sprint(item[field]))
		}
		return values
	}
	require.Equal(t, expectedPaths, listField("locks", "sa-east/listed/", "lock"))
	require.Equal(t, []string{"listed-waiter"}, listField("waiters", "sa-east/listed/", "label"))
	require.ElementsMatch(t, []string{"listed-holder", "listed-waiter"}, listField("sessions", "sa-east/listed-", "label"))
}

func testForcedRelease(t *testing.T, c *testCluster) {
	const path = "us-east/forced"
	cli := c.newCLI(euCentral)
	oldGrant := c.acquireLock(saEast, path, client.WithTTL(shortTTL))
	oldToken := strconv.FormatInt(oldGrant.Token(), 10)
	waiter := c.startAcquire(c.newSession(usEast), path)
	cli.runFailingCommand(exitNotHeld, "force-release", path, "--token", "1")
	cli.runCommand("validate", path, oldToken)

	forcedRelease := cli.startCommand("force-release", path, "--token", oldToken)
	require.Greater(t, receiveValue(t, waiter).requireGrant(t).Token(), oldGrant.Token())
	require.ErrorIs(t, context.Cause(oldGrant.Context()), client.ErrLockLost)
	forcedRelease.requireExit(0)
	cli.runFailingCommand(exitNotHeld, "validate", path, oldToken)
}

func testStatus(t *testing.T, c *testCluster) {
	const path = "eu-central/diagnosed"
	cli := c.newCLI(usEast)
	cli.waitUntilHealthy()
	for _, region := range threeRegions {
		cli.waitForOwner(region, region)
		cli.waitForMembers(region, c.Config().ListReplicas(region)...)
	}
	c.acquireLock(saEast, path, client.WithLabel("slow-holder"))
	c.startAcquire(c.newSession(usEast, client.WithLabel("blocked-waiter")), path)
	c.waitForWaiterCount(path, 1)
	var report struct{ Lock struct{ Code string } }
	cli.runJSONCommand(&report, "status", path)
	require.Equal(t, "holder_renewing", report.Lock.Code)
	require.Regexp(t, `(?s)slow-holder.*blocked-waiter`, cli.runCommand("status", path))
}
