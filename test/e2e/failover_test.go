package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

// us-east is nearest to eu-central, but is last by name and has the most namespaces.
func TestFailoverGoesToTheNearestOrListedRegion(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "extra", "--region", usEast)
	cli.runCommand("namespace", "create", "listed", "--region", euCentral, "--failover", usEast)
	cli.runCommand("namespace", "create", "cleared", "--region", euCentral, "--failover", saEast)
	cli.runCommand("namespace", "set-failover", "listed", saEast+","+usEast)
	cli.runCommand("namespace", "set-failover", "cleared", "--nearest")
	cli.runFailingCommand(exitUsage, "namespace", "set-failover", "listed")
	require.Contains(t, cli.runFailingCommand(exitNotFound, "namespace", "set-failover", "listed", "unknown"), "unknown")

	require.NoError(t, c.Partition(euCentral))
	cli.waitForOwner(euCentral, usEast)
	cli.waitForOwner("cleared", usEast)
	cli.waitForOwner("listed", saEast)
}
