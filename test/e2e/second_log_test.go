package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// The simulator cannot run this trigger, because the mistaken init gives one index of the global group two states.
func TestRestartedGatewayDeniesNoNamespaceBesideAMisinitializedVoter(t *testing.T) {
	const voter, restartedGateway = "us-east-voter", "us-east-gateway-2"
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, euCentral}, SeparateGateways: 2})
	cli := c.newCLI(restartedGateway)
	cli.runCommand("namespace", "create", "vault", "--region", usEast, "--policy", "pinned")
	grant := c.acquireLock("us-east-gateway-1", "vault/key")

	voters := c.Config().ListVoters()
	require.NoError(t, c.Kill(append(voters, restartedGateway)...))
	require.NoError(t, c.WipeDisk(voter))
	configPath := c.getNode(voter).ConfigPath // The nodes of a region share this file.
	currentConfig, err := os.ReadFile(configPath)
	require.NoError(t, err)
	for _, other := range voters {
		if other != voter {
			c.deleteNodeTable(voter, other)
		}
	}
	cli.runCommand(c.listInitArguments(voter)...)
	require.NoError(t, c.StartNodes(c.ctx, voter))
	require.NoError(t, os.WriteFile(configPath, currentConfig, 0o600))
	require.NoError(t, c.StartNodes(c.ctx, restartedGateway))
	connection := c.newClient(restartedGateway)
	waitUntil(t, func(t *assert.CollectT) {
		response, err := connection.Admin(c.ctx, &meridianv1.AdminRequest{
			Node: voter, Action: &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}},
		})
		require.NoError(t, err)
		require.Equal(t, "leader", response.GetNodeStatus().GetConsensus().GetState())
	})

	for startedAt := time.Now(); time.Since(startedAt) < 4*time.Second; {
		cli.runFailingCommand(exitUnavailable, "get", "absent/key") // Only the true log could confirm that.
	}
	waitUntil(t, func(t *assert.CollectT) {
		_, err := connection.Get(c.ctx, "vault/key")
		require.NoError(t, err)
	})
	require.True(t, grant.Valid())
}
