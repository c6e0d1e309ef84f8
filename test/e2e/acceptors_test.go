package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
)

// restartReplicas waits until each node has a leader and a directory again, which
// needs no voter.
func (c *testCluster) restartReplicas(nodes ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Restart(c.ctx, nodes...))
	for _, node := range nodes {
		waitUntil(c.t, func(t *assert.CollectT) {
			replica, err := c.GetNodeStatus(c.ctx, node, meridianv1.Role_ROLE_REPLICA)
			require.NoError(t, err)
			require.Contains(t, []string{"follower", "leader"}, replica.Consensus.State)
			require.NotEmpty(t, replica.Consensus.Leader)
			gateway, err := c.GetNodeStatus(c.ctx, node, meridianv1.Role_ROLE_GATEWAY)
			require.NoError(t, err)
			require.NotZero(t, gateway.DirectoryIndex)
		})
	}
}

// waitForDirectory waits until the global leader's directory passes check.
func (c *testCluster) waitForDirectory(check func(*assert.CollectT, *meridianv1.Directory)) {
	c.t.Helper()
	connection := c.newClient(usEast)
	waitUntil(c.t, func(t *assert.CollectT) {
		response, err := connection.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		require.NoError(t, err)
		check(t, response.Directory)
	})
}

func TestOneMachineDownInEveryRegion(t *testing.T) {
	c := startCluster(t, devcluster.Options{VotersPerRegion: 3, Timing: shortTiming})
	var loads []*checkedLoad
	for _, region := range c.ListRegions() {
		loads = append(loads, c.startLoad(region, region))
	}
	require.NoError(t, c.Partition(apSoutheast, saEast))
	require.NoError(t, c.Kill("us-east-1", "eu-central-2", "ap-northeast-3", "ap-southeast-1", "witness-1"))
	c.restartReplicas("sa-east-1")
	require.NoError(t, c.Kill("sa-east-2"))
	c.requireLeasesRenewed(loads...)

	c.Heal()
	c.newCLI(usEast).acquireAndRelease("ap-southeast/healed")
	start := time.Now()
	c.requireTakeover(euCentral, euCentral)
	t.Log("takeover after", time.Since(start))
	loads[0].requireNoLockLost()
}

func TestAttestationAndLongerDurationLeaveNoLastingEffect(t *testing.T) {
	const rebuiltWitness = "witness-1"
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "orders", "--policy", "majority")
	majorityLoad := c.startLoad("orders", usEast)
	require.NoError(t, c.Kill(rebuiltWitness))
	cli.runCommand("attest", "destroyed", "--voter", rebuiltWitness, "--confirm", rebuiltWitness)
	cli.runCommand("delegation", "set-duration", (2 * shortTTL).String())
	cli.runCommand("delegation", "set-duration", shortTTL.String())
	require.NoError(t, c.WipeDisk(rebuiltWitness))
	c.recoverNodes(rebuiltWitness)
	c.waitForDirectory(func(t *assert.CollectT, current *meridianv1.Directory) {
		assert.EqualValues(t, shortTTL.Milliseconds(), current.LongestDurationMs)
		assert.Contains(t, directory.FindLease(directory.FindGroup(current, usEast), meridianv1.Policy_POLICY_MAJORITY).Terms.Voters, rebuiltWitness)
	})

	c.runStep("a dead voter blocks no takeover", func(t *testing.T, c *testCluster) {
		require.NoError(t, c.Kill("eu-central-voter"))
		c.requireTakeover(saEast, saEast)
	})
	c.runStep("the rebuilt witness completes a majority", func(t *testing.T, c *testCluster) {
		require.NoError(t, c.Kill("witness-2"))
		c.requireLeasesRenewed(majorityLoad)
	})
}
