package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestLongHoldersKeepTheirLocksThroughTheTakeoverOfTheirRegion(t *testing.T) {
	const namespace = "long.settlement"
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	local, remote := c.newCLI(usEast), c.newCLI(euCentral)
	require.Contains(t, local.runFailingCommand(exitUsage, "namespace", "create", "settlement", "--max-ttl", "2m"), `starts with "long."`)
	require.Contains(t, local.runCommand("namespace", "create", namespace, "--max-ttl", "1m"), "maximum TTL 1m0s")
	require.Contains(t, local.runFailingCommand(exitUsage, "lock", "--ttl", "5m", namespace+"/cli", "--", "true"), "exceeds the maximum TTL (1m0s)")
	require.Contains(t, local.runCommand("namespace", "set-max-ttl", namespace, "5m"), "maximum TTL 5m0s")

	job := local.startCommand("lock", "--ttl", "5m", namespace+"/cli", "--", "sh", "-c", "echo $MERIDIAN_TOKEN; exec sleep 600")
	token := job.waitForLine(`(\d+)`)[0]
	grant := c.acquireLock(usEast, namespace+"/library", client.WithTTL(5*time.Minute))
	service := c.newHTTPService(usEast)
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: namespace, TtlMs: 300_000})
	require.NoError(t, err)
	require.Greater(t, opened.ValidityMs, uint32(240_000))

	require.NoError(t, c.Partition(usEast))
	remote.waitForWarning("residual_validity")
	require.NotContains(t, []string{"", usEast}, remote.getNamespace(usEast).Group, "the ordinary namespace is taken over")
	require.Equal(t, usEast, remote.getNamespace(namespace).ResidualValidity.SuspendedGroup)
	require.Contains(t, remote.runFailingCommand(exitUnavailable, "get", namespace+"/cli"), "serves again in about")

	c.Heal()
	remote.waitForOwner(namespace, usEast)
	require.Equal(t, token, strconv.FormatInt(remote.getLock(namespace+"/cli").Token, 10))
	require.Equal(t, grant.Token(), remote.getLock(namespace+"/library").Token)
	require.NoError(t, grant.Context().Err())
	waitUntil(t, func(t *assert.CollectT) {
		renewed, err := service.RenewSessions(c.ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{opened.Session}})
		require.NoError(t, err)
		require.Greater(t, renewed.Renewals[0].ValidityMs, uint32(240_000))
	})
}
