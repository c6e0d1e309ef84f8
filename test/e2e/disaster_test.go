package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestRegionAttestationCompletesTakeover(t *testing.T) {
	const path, voter = "sa-east/attested", "ap-northeast-voter"
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, euCentral, saEast, apNortheast}, Timing: shortTiming})
	cli := c.newCLI(usEast)
	load := c.startLoad(usEast, usEast)
	token := cli.acquireAndRelease(path)
	require.NoError(t, c.Kill(saEast, apNortheast))

	// Under any-peer, the two unresponsive regions could still be renewing sa-east's lease.
	waiter := c.startAcquire(c.newSession(usEast), path)
	c.requireLeasesRenewed(load)
	c.requireLeasesRenewed(load)
	require.Empty(t, waiter, "the takeover has no proof of expiry")

	cli.runFailingCommand(exitUsage, "attest", "destroyed", "--region", apNortheast)
	cli.runCommand("attest", "destroyed", "--region", apNortheast, "--confirm", apNortheast)
	require.Greater(t, receiveValue(t, waiter).requireGrant(t).Token(), token)
	c.removeMember(voter)
	c.addMember(devcluster.NodeSpec{Name: voter + "-2", Region: apNortheast, Voter: true})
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
