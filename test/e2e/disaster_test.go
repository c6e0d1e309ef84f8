package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestRegionAttestationCompletesTakeover(t *testing.T) {
	const path = "sa-east/attested"
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, euCentral, saEast, apNortheast}, Timing: shortTiming})
	cli := c.newCLI(usEast)
	load := c.startLoad(usEast, usEast)
	token := cli.acquireAndRelease(path)
	require.NoError(t, c.Kill(saEast, apNortheast))

	// Under any-peer, the two silent regions could still be renewing sa-east's lease.
	waiter := c.startAcquire(c.newSession(usEast), path)
	c.requireLeasesRenewed(load)
	c.requireLeasesRenewed(load)
	require.Empty(t, waiter, "the takeover has no proof of expiry")

	cli.runFailingCommand(exitUsage, "attest", "destroyed", "--region", apNortheast)
	cli.runCommand("attest", "destroyed", "--region", apNortheast, "--confirm", apNortheast)
	require.Greater(t, receiveValue(t, waiter).requireGrant(t).Token(), token)
	load.requireNoLockLost()
}

func TestPinnedNamespaceMovesOnlyAfterRegionAttestation(t *testing.T) {
	const path = "vault/key"
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "vault", "--region", saEast, "--policy", "pinned")
	pinnedLoad := c.startLoad("vault", saEast)
	oldGrant := c.acquireLock(saEast, path)

	c.requireTakeover(saEast, saEast)
	pinnedLoad.requireNoLockLost()
	cli.runFailingCommand(exitUnavailable, "get", path)

	require.NoError(t, c.Kill(saEast))
	waiter := c.startAcquire(c.newSession(usEast), path)
	cli.runCommand("attest", "destroyed", "--region", saEast, "--confirm", saEast)
	require.Greater(t, receiveValue(t, waiter).requireGrant(t).Token(), oldGrant.Token())
	require.False(t, oldGrant.Valid())

	c.removeMember("sa-east-voter")
	cli.runCommand("group", "remove", saEast)
	require.NoError(t, c.RemoveNodes(c.ctx, saEast))
	cli.waitUntilHealthy()
}

func TestRestoredClusterExceedsEveryIssuedToken(t *testing.T) {
	var generation uint32
	c := startCluster(t, devcluster.Options{
		Regions: threeRegions, Timing: shortTiming, EditConfig: func(cfg *config.Config) { cfg.Generation = generation },
	})
	cli, backupPath := c.newCLI(usEast), filepath.Join(t.TempDir(), "backup")
	cli.runCommand("namespace", "create", "orders", "--region", euCentral, "--policy", "pinned")
	cli.runCommand("backup", backupPath)

	// The backup has neither these epochs nor the namespace "later".
	cli.runCommand("namespace", "move", "orders", "--to", saEast)
	cli.runCommand("namespace", "move", "orders", "--to", usEast)
	cli.runCommand("namespace", "create", "later")
	laterToken := cli.acquireAndRelease("later/lock")
	load := c.startLoad("orders", usEast, euCentral)

	require.NoError(t, c.Kill(c.ListSites()...))
	require.NoError(t, c.WipeDisk(c.ListSites()...))
	formatInitArguments := func(node devcluster.NodeInfo) []string {
		return []string{"init", "--config", node.ConfigPath, "--node", node.Name, "--from-backup", backupPath}
	}
	require.Contains(t, cli.runFailingCommand(1, formatInitArguments(c.getNode("us-east-voter"))...), "generation")
	generation++
	require.NoError(t, c.ReloadConfig(c.ctx))
	for _, node := range c.ListNodes() {
		cli.runCommand(formatInitArguments(node)...)
	}
	require.NoError(t, c.StartNodes(c.ctx, c.ListSites()...))

	grant := c.acquireLock(euCentral, load.heldPath)
	require.False(t, load.heldGrant.Valid(), "a grant of the old cluster is still valid")
	require.Greater(t, grant.Token(), load.heldGrant.Token())
	load.waitForProgress()
	require.Equal(t, euCentral, cli.getLock(load.heldPath).Region)
	cli.runCommand("namespace", "create", "later")
	require.Greater(t, cli.acquireAndRelease("later/lock"), laterToken)
}
