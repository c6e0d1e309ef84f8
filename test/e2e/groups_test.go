package e2e

import (
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func (c *testCluster) waitForDistinctLeaders(groups []string) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		leaders := map[string]bool{}
		for _, group := range groups {
			leaders[c.findLeader(group)] = true
		}
		require.Len(t, leaders, len(groups))
	})
}

func (c *testCluster) readEndpoint(t require.TestingT, node, path string) string {
	clientConfig, err := c.GetClientConfig(node)
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+c.getNode(node).HTTPAddress+path, nil)
	require.NoError(t, err)
	response, err := (&http.Transport{TLSClientConfig: clientConfig.TLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

func TestGroupsAreAddedToRunningServersAndShareTheLoad(t *testing.T) {
	groups, namespaces := []string{usEast, "second", "third"}, []string{usEast, "orders", "trades"}
	c := startCluster(t, devcluster.Options{
		Regions: oneRegion, VotersPerRegion: 3, Timing: config.Timing{FailbackHoldDown: shortTiming.FailbackHoldDown},
		EditConfig: func(cfg *config.Config) { cfg.RebalanceThreshold = 1 },
	})
	cli, servers := c.newCLI(usEast), c.Config().ListReplicas(usEast)
	var loads []*checkedLoad
	for _, namespace := range namespaces {
		if namespace != usEast {
			cli.runCommand("namespace", "create", namespace, "--region", usEast)
		}
		loads = append(loads, c.startLoad(namespace, usEast))
	}
	requireNoLockLost := func() {
		for _, load := range loads {
			load.requireNoLockLost()
		}
	}

	require.NoError(t, c.SetAdditionalGroups(c.ctx, usEast, "second", "third"))
	waitUntil(t, func(t *assert.CollectT) {
		for _, server := range servers {
			_, err := c.ListNodeStatuses(c.ctx, server, meridianv1.Role_ROLE_REPLICA)
			require.NoError(t, err)
			c.readEndpoint(t, server, "/readyz")
		}
	})
	for _, group := range groups[1:] {
		cli.runCommand("group", "add", group, "--region", usEast)
	}
	waitUntil(t, func(t *assert.CollectT) {
		owners := map[string]bool{}
		for _, namespace := range cli.getStatus().Namespaces {
			owners[namespace.Group] = true
			require.Positive(t, namespace.RequestsPerSecond)
			require.Equal(t, namespace.Group, namespace.HomeGroup)
		}
		require.ElementsMatch(t, groups, slices.Collect(maps.Keys(owners)))
	})
	c.waitForDistinctLeaders(groups)
	requireNoLockLost()

	// Each machine has a replica of every group, and leads one.
	require.NoError(t, c.Kill(servers[0]))
	requireNoLockLost()
	require.NoError(t, c.WipeDisk(servers[0]))
	c.recoverNodes(servers[0])
	c.waitForDistinctLeaders(groups)
	require.NoError(t, c.Kill(servers[1]))
	requireNoLockLost()
	c.recoverNodes(servers[1])
	cli.waitUntilHealthy()
}

func TestGroupIsRemovedFromRunningServers(t *testing.T) {
	const removed = usEast + "-b"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, GroupsPerNode: 2})
	cli, load := c.newCLI(usEast), c.startLoad(removed, usEast)
	waitUntil(t, func(t *assert.CollectT) {
		require.Regexp(t, `meridian_namespace_requests_per_second\{group="us-east-b",namespace="us-east-b"\} [1-9]`, c.readEndpoint(t, c.findLeader(removed), "/metrics"))
	})
	cli.runCommand("namespace", "move", removed, "--to-group", usEast)
	cli.runCommand("group", "remove", removed)
	require.NoError(t, c.SetAdditionalGroups(c.ctx, usEast))
	waitUntil(t, func(t *assert.CollectT) {
		for _, server := range c.Config().ListReplicas(usEast) {
			log, err := os.ReadFile(c.getNode(server).LogPath)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(log), "stopped the replica"))
		}
	})
	load.requireNoLockLost()
	cli.waitUntilHealthy()
}
