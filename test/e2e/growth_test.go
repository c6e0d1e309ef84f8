package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestFirstRegionSurvivesTheLossOfEachAddedRegion(t *testing.T) {
	reserveNodes(t, len(threeRegions))
	c := startReservedCluster(t, devcluster.Options{Regions: oneRegion, Timing: shortTiming})
	cli, load := c.newCLI(usEast), c.startLoad(usEast, usEast)
	for _, added := range []struct{ region, expectedPolicy string }{{euCentral, "majority"}, {saEast, "any-peer"}} {
		c.changeTopology(func() error { return c.AddRegion(c.ctx, added.region) })
		cli.runCommand("member", "add", added.region+"-voter", "--global")
		cli.runCommand("group", "add", added.region, "--region", added.region)
		cli.runCommand("namespace", "create", added.region, "--region", added.region)
		waitUntil(t, func(t *assert.CollectT) { require.Equal(t, added.expectedPolicy, cli.getNamespace(usEast).Policy) })

		require.NoError(t, c.Pause(added.region))
		c.requireLeasesRenewed(load)
		require.NoError(t, c.Resume(added.region))
		require.NoError(t, c.WaitUntilReady(c.ctx))
	}
}
