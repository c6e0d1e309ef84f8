package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/floodtest"
)

const floodDuration = time.Second

// This test forbids elections. It is not parallel, because a leader that other clusters starve is replaced correctly.
func TestNoisyNeighbor(t *testing.T) {
	c := startReservedCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: func(cfg *config.Config) {
		cfg.Limits = []config.IdentityLimits{{Identity: "limited", MaxRequestsPerSecond: 100}}
		for _, identity := range []string{"flooder", "limited"} {
			cfg.Access = append(cfg.Access, config.AccessRule{Identity: identity, Namespaces: []string{usEast}, Rights: []string{"lock"}})
		}
	}})
	target := floodtest.Target{Config: c.getIdentityConfig("flooder"), Namespace: usEast, LockCount: 5000}
	target.Config.Endpoints = c.getSettings(usEast).Endpoints
	grants, err := target.HoldLocks(c.ctx, c.openSession(target.Config))
	require.NoError(t, err)

	term := c.getLeaderStatus().Consensus.Term
	for _, flood := range floodtest.ListFloods() {
		c.runStep(flood.Name, func(t *testing.T, c *testCluster) {
			session, reader := c.newSession(usEast), c.newClient(usEast)
			c.startFlood(flood, target)
			for start := time.Now(); time.Since(start) < floodDuration; {
				grant, err := session.TryAcquire(c.ctx, "us-east/neighbor")
				require.NoError(t, err)
				for state, err := range reader.Watch(c.ctx, "us-east/neighbor") {
					require.NoError(t, err)
					require.Equal(t, grant.Token(), state.Token)
					break
				}
				require.NoError(t, grant.Release(c.ctx))
			}
		})
		if flood.Name == "stale-releases" {
			c.runStep("rate limit", func(t *testing.T, c *testCluster) { testStaleReleasesAreRateLimited(t, c, flood) })
		}
	}
	c.runStep("exempt requests", testExemptFloodHarmsNoHolder)
	c.runStep("concurrent listings", testConcurrentListings)
	c.runStep("concurrent ResignTo", testConcurrentResignTo)
	require.True(t, grants[0].Valid(), "the flooding identity's other connection keeps its session")
	require.Equal(t, term, c.getLeaderStatus().Consensus.Term, "no flood causes an election")
	c.runStep("watches are not polled", func(t *testing.T, c *testCluster) { testIdleWatches(t, c, grants) })
}

func (c *testCluster) getIdentityConfig(identity string) client.Config {
	settings := c.issueIdentity(identity)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(c.t, err)
	return client.Config{Endpoints: settings.Endpoints, TLS: tlsConfig}
}

func (c *testCluster) openSession(clientConfig client.Config) *client.Session {
	connection, err := client.Connect(c.ctx, clientConfig)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	session, err := connection.NewSession()
	require.NoError(c.t, err)
	return session
}

func (c *testCluster) getLeaderStatus() *meridianv1.NodeStatus {
	status, err := c.GetNodeStatus(c.ctx, c.findLeader(usEast), meridianv1.Role_ROLE_REPLICA)
	require.NoError(c.t, err)
	return status
}

// startFlood runs flood until the test ends.
func (c *testCluster) startFlood(flood floodtest.Flood, target floodtest.Target) {
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(c.t, flood.Run(c.ctx, target)) })
	c.t.Cleanup(task.Wait)
}

// runConcurrently calls task for each index below count, all at once.
func runConcurrently(t *testing.T, count int, task func(index int) error) {
	t.Helper()
	var tasks errgroup.Group
	for index := range count {
		tasks.Go(func() error { return task(index) })
	}
	require.NoError(t, tasks.Wait())
}

func testStaleReleasesAreRateLimited(t *testing.T, c *testCluster, flood floodtest.Flood) {
	target := floodtest.Target{Config: c.getIdentityConfig("limited"), Namespace: usEast, LockCount: 50}
	session, grants := c.openSession(target.Config), make([]*client.Grant, target.LockCount)
	runConcurrently(t, len(grants), func(index int) (err error) {
		grants[index], err = session.TryAcquire(c.ctx, fmt.Sprint("us-east/limited/", index))
		return err
	})
	var writeCount uint64
	waitUntil(t, func(t *assert.CollectT) { // The previous flood's backlog drains first.
		previousCount := writeCount
		writeCount = c.getLeaderStatus().Counters["writes"]
		require.Equal(t, previousCount, writeCount)
	})

	start := time.Now()
	c.startFlood(flood, target)
	time.Sleep(floodDuration)
	for _, grant := range grants {
		require.NoError(t, grant.Release(c.ctx))
	}
	// Each release of the flood has an attach, so the limit applies after a burst of one second.
	require.Less(t, float64(c.getLeaderStatus().Counters["writes"]-writeCount), 500+200*time.Since(start).Seconds())
}

func testConcurrentListings(t *testing.T, c *testCluster) {
	const listerCount, lockCount = 192, 2500
	session, connection := c.newSession(usEast), c.newClient(usEast)
	runConcurrently(t, lockCount, func(index int) error {
		_, err := session.TryAcquire(c.ctx, fmt.Sprint("us-east/listed/", index))
		return err
	})
	runConcurrently(t, listerCount, func(int) error {
		count := 0
		for _, err := range connection.ListLocks(c.ctx, usEast, "listed/") {
			if err != nil {
				return err
			}
			count++
		}
		assert.Equal(t, lockCount, count)
		return nil
	})
}

func testConcurrentResignTo(t *testing.T, c *testCluster) {
	const electionCount = 900
	leader, standby := c.newSession(usEast), c.newSession(usEast, client.WithLabel("standby"))
	leaderships, successors := make([]*client.Leadership, electionCount), make([]<-chan acquireResult, electionCount)
	runConcurrently(t, electionCount, func(index int) (err error) {
		path := fmt.Sprint("us-east/election/", index)
		leaderships[index], err = leader.Campaign(c.ctx, path, []byte("leader"))
		successors[index] = c.startAcquire(standby, path)
		return err
	})
	waitUntil(t, func(t *assert.CollectT) {
		require.EqualValues(t, electionCount, c.getLeaderStatus().Namespaces[0].WaiterCount)
	})
	runConcurrently(t, electionCount, func(index int) error { return leaderships[index].ResignTo(c.ctx, "standby") })
	for _, successor := range successors {
		receiveValue(t, successor).requireGrant(t)
	}
}

func testIdleWatches(t *testing.T, c *testCluster, grants []*client.Grant) {
	leader := c.findLeader(usEast)
	// A client that is redirected to another gateway reads each watched lock again.
	gateway := slices.DeleteFunc(c.Config().ListReplicas(usEast), func(node string) bool { return node == leader })[0]
	connection, states := c.newClient(gateway), make(chan *client.LockState, 2*len(grants))
	for index := range grants {
		go connection.Watch(c.ctx, fmt.Sprint("us-east/flood/", index))(func(state *client.LockState, err error) bool {
			states <- state
			return err == nil && state.Held
		})
	}
	for range grants {
		require.True(t, receiveValue(t, states).GetHeld())
	}
	readCount := c.getLeaderStatus().Counters["reads"]
	time.Sleep(3 * time.Second)
	require.Less(t, c.getLeaderStatus().Counters["reads"]-readCount, uint64(len(grants)/10))

	require.NoError(t, c.Terminate(leader))
	for _, grant := range grants {
		grant.ReleaseAsync(nil)
	}
	for range grants {
		state := receiveValue(t, states)
		require.True(t, state != nil && !state.Held, "expected a free lock from the next leader, got %v", state)
	}
}

func TestAbandonedAcquireHasNoEffectAfterAHeal(t *testing.T) {
	const path = "us-east/abandoned"
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	remoteGateway, reader := c.newClient("eu-central-1"), c.newClient("eu-central-1")
	session, err := remoteGateway.NewSession()
	require.NoError(t, err)
	_, err = reader.Get(c.ctx, path, client.WithWaitForAvailability())
	require.NoError(t, err)

	require.NoError(t, c.Partition(euCentral))
	_, err = session.TryAcquire(c.ctx, path)
	require.ErrorIs(t, err, client.ErrUnavailable)
	_ = remoteGateway.Close() // Neither its CANCEL nor its CLOSE_SESSION reaches the owner.
	c.Heal()

	// This acquire follows the abandoned one on the same connection between the regions.
	_, err = c.newSession("eu-central-1").TryAcquire(c.ctx, "us-east/later", client.WithWaitForAvailability())
	require.NoError(t, err)
	require.Never(t, func() bool {
		state, err := reader.Get(c.ctx, path, client.WithWaitForAvailability())
		return err != nil || state.Held
	}, 2*time.Second, pollInterval)
}
