package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// changeMember runs `meridian member VERB` for the group of node.
func (c *testCluster) changeMember(verb string, node devcluster.NodeSpec) {
	c.t.Helper()
	groupFlag := "--group=" + node.Group
	if node.Voter {
		groupFlag = "--global"
	}
	c.newCLI(usEast).runCommand("member", verb, node.Name, groupFlag)
}

// changeTopology calls change, and waits until the nodes that were running have reloaded their configuration.
// A leader rejects a member or a group that its configuration does not have yet.
func (c *testCluster) changeTopology(change func() error) {
	c.t.Helper()
	runningNodes := slices.DeleteFunc(c.ListNodes(), func(node devcluster.NodeInfo) bool { return node.State != devcluster.StateRunning })
	require.NoError(c.t, change())
	for _, node := range runningNodes {
		role := meridianv1.Role_ROLE_REPLICA
		if node.Gateway {
			role = meridianv1.Role_ROLE_GATEWAY
		} else if node.Voter {
			role = meridianv1.Role_ROLE_VOTER
		}
		waitUntil(c.t, func(t *assert.CollectT) {
			status, err := c.GetNodeStatus(c.ctx, node.Name, role)
			require.NoError(t, err)
			require.Equal(t, c.Config().HashTopology(), status.TopologyHash, node.Name)
		})
	}
}

func (c *testCluster) addMember(node devcluster.NodeSpec) {
	c.t.Helper()
	c.changeTopology(func() error { return c.AddNodes(c.ctx, node) })
	c.changeMember("add", node)
}

func (c *testCluster) removeMember(name string) {
	c.t.Helper()
	c.changeMember("remove", c.getNode(name).NodeSpec)
	require.NoError(c.t, c.RemoveNodes(c.ctx, name))
}

func TestEveryReplicaIsReplacedUnderLoad(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 2})
	load := c.startLoad(usEast, usEast)
	oldNodes, newNodes := c.Config().ListReplicas(usEast), []string{"us-east-4", "us-east-5", "us-east-6"}
	for index, name := range newNodes {
		c.addMember(devcluster.NodeSpec{Name: name, Region: usEast, Group: usEast})
		c.changeMember("transfer-leadership", c.getNode(oldNodes[index]).NodeSpec)
		c.removeMember(oldNodes[index])
		load.requireNoLockLost()
	}
	c.newCLI(usEast).waitForMembers(usEast, newNodes...)
	c.newCLI(usEast).waitUntilHealthy()
	require.NoError(t, c.Kill(c.findLeader(usEast)))
	load.requireNoLockLost()
}

func TestVoterAndWitnessAreReplacedUnderLoad(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "orders", "--policy", "majority")
	loads := []*checkedLoad{c.startLoad(usEast, usEast, euCentral), c.startLoad("orders", usEast)}

	c.addMember(devcluster.NodeSpec{Name: "us-east-voter-2", Region: usEast, Voter: true})
	c.changeMember("transfer-leadership", c.getNode("us-east-voter").NodeSpec)
	c.removeMember("us-east-voter")
	c.removeMember("witness-1")
	c.addMember(devcluster.NodeSpec{Name: "witness-3", Region: devcluster.WitnessSite, Voter: true, Witness: true})
	cli.waitForMembers(config.GlobalGroup, "us-east-voter-2", "eu-central-voter", "sa-east-voter", "witness-2", "witness-3")
	cli.waitUntilHealthy()
	c.requireLeasesRenewed(loads...)
	c.requireTakeover(saEast, saEast)
}

// requireTakeover isolates region, and requires that another serves namespace
// with higher tokens.
func (c *testCluster) requireTakeover(namespace, region string) {
	c.t.Helper()
	oldGrant := c.acquireLock(region, namespace+"/takeover")
	require.NoError(c.t, c.Partition(region))
	newGrant := c.acquireLock(usEast, namespace+"/takeover")
	require.False(c.t, oldGrant.Valid())
	require.Greater(c.t, newGrant.Token(), oldGrant.Token())
}

func TestRegionAndGroupAreAddedUnderLoad(t *testing.T) {
	const newGroup = "us-east-g2"
	c := startCluster(t, devcluster.Options{Regions: threeRegions, VotersPerRegion: 3, Timing: shortTiming})
	cli := c.newCLI(usEast)
	load := c.startLoad(usEast, usEast, euCentral)

	var replicas []devcluster.NodeSpec
	for _, suffix := range []string{"-1", "-2", "-3"} {
		replicas = append(replicas, devcluster.NodeSpec{Name: newGroup + suffix, Region: usEast, Group: newGroup})
	}
	c.changeTopology(func() error { return c.AddNodes(c.ctx, replicas...) })
	cli.runCommand("group", "add", newGroup, "--region", usEast)
	cli.runCommand("namespace", "move", usEast, "--to-group", newGroup)
	load.requireNoLockLost()

	c.changeTopology(func() error { return c.AddRegion(c.ctx, apNortheast) })
	c.changeMember("add", c.getNode("ap-northeast-1").NodeSpec)
	cli.runCommand("group", "add", apNortheast, "--region", apNortheast)
	cli.runCommand("namespace", "move", usEast, "--to", apNortheast)
	require.Equal(t, apNortheast, c.newCLI(apNortheast).getLock(load.heldPath).Region)

	cli.runCommand("group", "remove", newGroup)
	require.NoError(t, c.RemoveNodes(c.ctx, c.Config().ListReplicas(newGroup)...))
	cli.waitUntilHealthy()
	c.requireLeasesRenewed(load)
	c.requireTakeover(usEast, apNortheast)
}

func TestRollingRestartLosesNoLock(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	loads := []*checkedLoad{c.startLoad(usEast, usEast, euCentral), c.startLoad(euCentral, euCentral), c.startLoad(saEast, saEast)}
	for _, node := range c.ListNodes() {
		require.NoError(t, c.Terminate(node.Name))
		c.recoverNodes(node.Name)
	}
	c.requireLeasesRenewed(loads...)
}
