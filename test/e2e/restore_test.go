package e2e

// Each of these tests waits for protocol.MaxDelegationDuration, so they use the smallest clusters.

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// holderGateway stays down after a disaster, so that its clients learn nothing of it.
const holderGateway, otherGateway = "us-east-gateway-1", "us-east-gateway-2"

var (
	// lowDriftTiming shortens the wait of a new global log.
	lowDriftTiming = config.Timing{MaxClockDrift: 0.01}
	restartedNodes = []string{"us-east-1", "us-east-2", "us-east-3", "us-east-voter", otherGateway}
)

// startClusterFirst is startCluster ahead of all other tests, so that the waits of this
// file overlap, and none prolongs the end of a run. These clusters mostly wait, so each
// counts as one region.
func startClusterFirst(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	t.Parallel()
	acquireNodeCapacity(t, 1)
	return startReservedCluster(t, options)
}

// initializeAgain kills the nodes, empties their disks, runs init and starts them.
func (c *testCluster) initializeAgain(nodes []string, initFlags ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Kill(nodes...))
	require.NoError(c.t, c.WipeDisk(nodes...))
	for _, name := range nodes {
		c.newCLI(usEast).runCommand(append([]string{"init", "--config", c.getNode(name).ConfigPath, "--node", name}, initFlags...)...)
	}
	require.NoError(c.t, c.StartNodes(c.ctx, nodes...))
}

// requireSuccessor acquires the lock that previous had, and returns the new grant.
func (c *testCluster) requireSuccessor(target, path string, previous *client.Grant) *client.Grant {
	c.t.Helper()
	grant := c.acquireLock(target, path)
	require.False(c.t, previous.Valid(), "%s has two holders", path)
	require.Greater(c.t, grant.Token(), previous.Token())
	return grant
}

// waitForUnavailable waits until a read of path fails with a message that contains cause.
func (c *testCluster) waitForUnavailable(target, path, cause string) {
	c.t.Helper()
	connection := c.newClient(target)
	waitUntil(c.t, func(t *assert.CollectT) {
		_, err := connection.Get(c.ctx, path)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, cause)
	})
}

func TestRestoredClusterExceedsEveryIssuedToken(t *testing.T) {
	const path = "orders/lock"
	var generation uint32
	c := startClusterFirst(t, devcluster.Options{
		Regions: oneRegion, SeparateGateways: 2, Timing: lowDriftTiming, EditConfig: func(cfg *config.Config) { cfg.Generation = generation },
	})
	cli, backupPath := c.newCLI(otherGateway), filepath.Join(t.TempDir(), "backup")
	cli.runCommand("namespace", "create", "orders", "--policy", "pinned")
	cli.runCommand("backup", backupPath)

	// The backup has neither this duration nor the namespace "later".
	cli.runCommand("delegation", "set-duration", "1m")
	cli.runCommand("namespace", "create", "later")
	laterToken := cli.acquireAndRelease("later/lock")
	grant := c.acquireLock(holderGateway, path, client.WithTTL(time.Minute))
	require.NoError(t, c.Kill(usEast))
	generation++ // As earlier releases required, but only once for two restores.
	require.NoError(t, c.ReloadConfig(c.ctx))
	for range 2 {
		c.initializeAgain(restartedNodes, "--from-backup", backupPath)
		grant = c.requireSuccessor(otherGateway, path, grant)
		cli.runCommand("namespace", "create", "later")
		previousToken := laterToken
		laterToken = cli.acquireAndRelease("later/lock")
		require.Greater(t, laterToken, previousToken)
	}
	require.Contains(t, cli.runFailingCommand(exitUsage, "delegation", "set-duration", "2m"), "1m0s")
}

func TestInitWithoutBackupOutlastsTheOldCluster(t *testing.T) {
	const path = "us-east/lock"
	c := startClusterFirst(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 2, Timing: lowDriftTiming})
	cli := c.newCLI(otherGateway)
	oldGrant := c.acquireLock(holderGateway, path)
	watch := cli.startCommand("watch", path, "--json")
	watch.waitForToken(oldGrant.Token())
	waiter := c.startAcquire(c.newSession(otherGateway), path)
	queuedCommand := cli.startCommand("lock", path, "--", "true")
	c.waitForWaiterCount(path, 2)

	require.NoError(t, c.Kill(holderGateway))
	c.initializeAgain(restartedNodes)
	c.waitForUnavailable(otherGateway, path, "has lost its sessions")
	queuedCommand.requireExit(exitUnavailable)
	require.Contains(t, queuedCommand.stderr.String(), "has lost its sessions")
	watch.waitForLine(`.*"stale":true.*`)
	grant := receiveValue(t, waiter).requireGrant(t)
	require.False(t, oldGrant.Valid(), "%s has two holders", path)
	require.Greater(t, grant.Token(), oldGrant.Token())
	watch.waitForToken(grant.Token())
}

func TestVotersAreInitializedAgainWhileReplicasRun(t *testing.T) {
	const path, secondGroup = "us-east/lock", "us-east-g2"
	c := startClusterFirst(t, devcluster.Options{Regions: oneRegion, GroupsPerRegion: 3, SeparateGateways: 1, Timing: lowDriftTiming})
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "move", usEast, "--to-group", secondGroup)
	cli.runCommand("namespace", "set-policy", usEast, "pinned")
	oldGrant := c.acquireLock(usEast, path, client.WithTTL(15*time.Second))
	watches := c.startWatches("us-east-gateway-1", path)
	watches.waitForToken(oldGrant.Token())
	service := meridianv1connect.NewLockServiceClient(c.newAPIClient("us-east-gateway-1"), c.getSettings("us-east-gateway-1").HTTPURL)
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast})
	require.NoError(t, err)
	queuedCall := make(chan error, 1)
	go func() {
		_, err := service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: path, AcquireId: 1, WaitMs: 600_000})
		queuedCall <- err
	}()
	c.waitForWaiterCount(path, 1)

	require.NoError(t, c.Kill(c.Config().ListReplicas("us-east-g3")...))
	c.initializeAgain([]string{"us-east-voter"})
	c.waitForUnavailable(usEast, path, "a report from these groups: us-east-g3")
	receiveValue(t, oldGrant.Context().Done())
	require.ErrorContains(t, context.Cause(oldGrant.Context()), "has lost its sessions")
	require.ErrorContains(t, receiveValue(t, queuedCall), "has lost its sessions")
	renewed, err := service.RenewSessions(c.ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{opened.Session}})
	require.NoError(t, err)
	require.True(t, renewed.Renewals[0].Expired)
	cli.waitForWarning("global_recovery")
	cli.runFailingCommand(exitUnavailable, "namespace", "create", "early")
	cli.runFailingCommand(exitUnavailable, "group", "remove", "us-east-g3")
	watches.waitUntilStale()
	cli.runCommand("attest", "destroyed", "--group", "us-east-g3", "--confirm", "us-east-g3")
	watches.waitForToken(c.requireSuccessor(usEast, path, oldGrant).Token())
}

func TestVotersAreRestoredFromDiskImages(t *testing.T) {
	const path = "us-east/lock"
	c := startClusterFirst(t, devcluster.Options{Regions: []string{usEast, euCentral}, Timing: lowDriftTiming})
	cli, voters, imageDirectory := c.newCLI(usEast), c.Config().ListVoters(), t.TempDir()
	restartVoters := func(updateDisk func(target, backupDirectory string) error) {
		require.NoError(t, c.Kill(voters...))
		for _, voter := range voters {
			require.NoError(t, updateDisk(voter, imageDirectory))
		}
		require.NoError(t, c.StartNodes(c.ctx, voters...))
	}
	restartVoters(c.SaveDisk)
	c.recoverNodes()
	cli.runCommand("namespace", "move", usEast, "--to", euCentral)
	cli.runCommand("namespace", "create", "later")
	oldGrant, laterToken := c.acquireLock(euCentral, path), cli.acquireAndRelease("later/lock")

	restartVoters(c.RestoreDisk)
	c.waitForUnavailable(usEast, path, "for earlier grants to expire")
	c.requireSuccessor(usEast, path, oldGrant)
	cli.runCommand("namespace", "create", "later")
	require.Greater(t, cli.acquireAndRelease("later/lock"), laterToken)
	cli.waitUntilHealthy()
}

func (p *process) waitForToken(token int64) {
	p.t.Helper()
	p.waitForLine(fmt.Sprintf(`.*"%d".*`, token))
}
