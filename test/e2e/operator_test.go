package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestStaleDirectoriesAndFalseAttestations(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	c.runStep("RunningNodesCannotBeAttested", testRunningNodesCannotBeAttested)
	c.runStep("RebootOfEveryVoterLosesNoLock", testRebootOfEveryVoterLosesNoLock)
	c.runStep("WatchSurvivesRegionRestart", testWatchSurvivesRegionRestart)
	c.runStep("IsolatedRegionReportsNoAbsence", testIsolatedRegionReportsNoAbsence)
	c.runStep("AttestedRegionThatReturnsIsReported", testAttestedRegionThatReturnsIsReported)
}

func testRunningNodesCannotBeAttested(t *testing.T, c *testCluster) {
	cli := c.newCLI(usEast)
	for flag, subject := range map[string]string{"--region": saEast, "--group": saEast, "--voter": "sa-east-voter"} {
		require.Contains(t, cli.runFailingCommand(exitConflict, "attest", "destroyed", flag, subject, "--confirm", subject), "is running")
	}
}

func testRebootOfEveryVoterLosesNoLock(t *testing.T, c *testCluster) {
	load, voters := c.startLoad(usEast, usEast), c.Config().ListVoters()
	require.NoError(t, c.Kill(voters...))
	require.NoError(t, c.EmulateReboot(voters...))
	for _, voter := range voters {
		require.NoError(t, os.Truncate(c.getNode(voter).LogPath, 0)) // The bootstrap has logged a recovery too.
	}
	c.recoverNodes(voters...)
	c.newCLI(usEast).waitUntilHealthy()
	load.requireNoLockLost()
	var logs []byte
	for _, voter := range voters {
		logs = append(logs, readFile(t, c.getNode(voter).LogPath)...)
	}
	require.Contains(t, string(logs), "the global log has recovered")
	require.NotContains(t, string(logs), "for earlier grants to expire")
}

func testWatchSurvivesRegionRestart(t *testing.T, c *testCluster) {
	const path = "watched/lock"
	require.NoError(t, c.Kill("sa-east-voter")) // It restarts with a directory that lacks the namespace.
	c.newCLI(usEast).runCommand("namespace", "create", "watched")
	watch := c.newCLI(saEast).startCommand("watch", path, "--json")
	watch.waitForLine(".*held.*")
	require.NoError(t, c.Kill(saEast))
	require.NoError(t, c.Partition(saEast))
	require.NoError(t, c.StartNodes(c.ctx, saEast))
	c.waitForUnavailable(saEast, path, "confirm its absence")
	c.Heal()
	c.recoverNodes()
	watch.waitForToken(c.acquireLock(usEast, path).Token())
}

func testIsolatedRegionReportsNoAbsence(t *testing.T, c *testCluster) {
	cli, isolated := c.newCLI(usEast), c.newCLI(saEast)
	require.NoError(t, c.Kill("sa-east-voter")) // Only the replicas' disks will have the namespace.
	cli.runCommand("namespace", "create", "vault", "--region", saEast, "--policy", "pinned")
	token := isolated.acquireAndRelease("vault/key")
	require.NoError(t, c.Partition(saEast))
	cli.runCommand("namespace", "create", "elsewhere")
	isolated.runFailingCommand(exitUnavailable, "get", "elsewhere/lock")
	cli.runFailingCommand(exitNotFound, "get", "absent/lock")

	require.NoError(t, c.Kill(saEast))
	require.NoError(t, c.StartNodes(c.ctx, saEast))
	require.Greater(t, isolated.acquireAndRelease("vault/key"), token)
}

func testAttestedRegionThatReturnsIsReported(t *testing.T, c *testCluster) {
	cli := c.newCLI(usEast)
	require.NoError(t, c.Kill(saEast))
	cli.runCommand("attest", "destroyed", "--region", saEast, "--confirm", saEast)
	require.Contains(t, cli.runFailingCommand(exitConflict, "region", "undrain", saEast), "attested as destroyed")
	c.Heal()
	require.NoError(t, c.StartNodes(c.ctx, saEast))
	cli.waitForWarning("attested_node_running")
}
