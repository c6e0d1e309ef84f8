package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestCutLinkIsRelayed(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	// Each load holds its lock from the far side of the link.
	loads := []*checkedLoad{c.startLoad(usEast, euCentral, usEast), c.startLoad(euCentral, usEast, euCentral)}
	for _, cutLink := range []func(from, to string) error{c.Cut, c.CutOneWay} {
		require.NoError(t, cutLink(usEast, euCentral))
		c.requireLeasesRenewed(loads...)
		c.newCLI(usEast).waitForWarning("link_relayed")
		c.Heal()
		for _, load := range loads {
			load.requireNoLockLost()
		}
	}
}

func TestRegionIsolatedInOneDirectionIsTakenOver(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	healthyLoad := c.startLoad(usEast, usEast, euCentral)
	for _, direction := range []string{"outgoing", "incoming"} {
		c.runStep(direction, func(t *testing.T, c *testCluster) {
			c.changeMember("transfer-leadership", c.getNode("sa-east-voter").NodeSpec)
			load := c.startLoad(saEast, saEast, usEast)
			for _, site := range []string{usEast, euCentral, devcluster.WitnessSite} {
				from, to := saEast, site
				if direction == "incoming" {
					from, to = to, from
				}
				require.NoError(t, c.CutOneWay(from, to))
			}
			grant := c.acquireLock(usEast, load.heldPath)
			require.False(t, load.heldGrant.Valid())
			require.Greater(t, grant.Token(), load.heldGrant.Token())

			c.Heal()
			c.newCLI(usEast).waitForOwner(saEast, saEast)
			load.waitForProgress()
			require.True(t, grant.Valid(), "failback must keep the holder")
		})
		healthyLoad.requireNoLockLost()
	}
}

func TestRegionsServeWithoutGlobalQuorum(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "orders", "--policy", "majority")
	majorityLoad := c.startLoad("orders", usEast)
	anyPeerLoads := []*checkedLoad{c.startLoad(usEast, usEast, saEast), c.startLoad(saEast, saEast)}

	voters := c.Config().ListVoters()
	require.NoError(t, c.Kill(voters...))
	for _, suffix := range []string{"-1", "-2", "-3"} {
		c.restartReplicas(usEast+suffix, euCentral+suffix, saEast+suffix)
	}
	majorityLoad.requireNoLockLost()
	require.NoError(t, c.Partition(euCentral))
	c.requireLeasesRenewed(anyPeerLoads...)
	require.False(t, majorityLoad.heldGrant.Valid())
	cli.waitForWarning("no_global_leader")
	cli.runFailingCommand(exitUnavailable, "get", majorityLoad.heldPath)
	cli.runFailingCommand(exitUnavailable, "namespace", "create", "rejected")

	c.Heal()
	c.recoverNodes(voters...)
	c.requireWritableTiers("accepted")
	majorityLoad.waitForProgress()
	c.requireLeasesRenewed(anyPeerLoads...)
}
