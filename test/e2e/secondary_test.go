package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// The TTL is the longest, so that a busy machine can delay the takeover by several seconds.
func TestRemoteHoldersAndWaitersOutlastTheLossOfAFastOwner(t *testing.T) {
	const namespace, ttl = "books", 20 * time.Second
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: config.Timing{DelegationDuration: 4 * time.Second}})
	remote := c.newCLI(saEast)
	remote.runCommand("namespace", "create", namespace, "--region", usEast, "--policy", "fast", "--max-ttl", ttl.String(), "--failover", euCentral+","+saEast)
	waitUntil(t, func(t *assert.CollectT) {
		require.Equal(t, euCentral, remote.getNamespace(namespace).DescribeSecondary())
	})
	require.Regexp(t, namespace+` +`+euCentral+` .*takeover after .*, with the remote holders`, remote.runCommand("status"))

	job := remote.startCommand("lock", "--ttl", ttl.String(), namespace+"/cli", "--", "sh", "-c", "echo $MERIDIAN_TOKEN; exec sleep 600")
	jobToken := job.waitForLine(`(\d+)`)[0]
	service := c.newHTTPService(saEast)
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: namespace, TtlMs: uint32(ttl.Milliseconds())})
	require.NoError(t, err)
	holders := map[string]*client.Grant{"remote": c.acquireLock(euCentral, namespace+"/remote", client.WithTTL(ttl)), "local": c.acquireLock(usEast, namespace+"/local")}
	waiters := map[string][]<-chan acquireResult{}
	for name := range holders {
		for index, region := range []string{saEast, euCentral, saEast} {
			waiters[name] = append(waiters[name], c.startAcquire(c.newSession(region, client.WithTTL(ttl)), namespace+"/"+name))
			c.waitForWaiterCount(namespace+"/"+name, index+1)
		}
	}

	require.NoError(t, c.Partition(usEast))
	remote.waitForOwner(namespace, euCentral)
	require.False(t, holders["local"].Valid())
	require.Equal(t, jobToken, strconv.FormatInt(remote.getLock(namespace+"/cli").Token, 10))
	require.Equal(t, holders["remote"].Token(), remote.getLock(namespace+"/remote").Token)
	renewed, err := service.RenewSessions(c.ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{opened.Session}})
	require.NoError(t, err)
	require.Positive(t, renewed.Renewals[0].ValidityMs)
	require.NoError(t, holders["remote"].Context().Err())
	require.NoError(t, holders["remote"].Release(c.ctx))
	for name, queue := range waiters {
		previousToken := holders[name].Token()
		for _, waiter := range queue {
			grant := receiveValue(t, waiter).requireGrant(t)
			require.Greater(t, grant.Token(), previousToken)
			previousToken = grant.Token()
			require.NoError(t, grant.Release(c.ctx))
		}
	}
}
