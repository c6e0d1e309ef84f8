package e2e

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	usEast      = "us-east"
	euCentral   = "eu-central"
	saEast      = "sa-east"
	apNortheast = "ap-northeast"
	apSoutheast = "ap-southeast"

	// shortTTL is the longest session TTL under shortTiming.
	shortTTL = 6 * time.Second
)

var (
	oneRegion    = []string{usEast}
	threeRegions = []string{usEast, euCentral, saEast}
	// shortTiming is for tests that wait for a delegation to expire.
	shortTiming = config.Timing{DelegationDuration: shortTTL, FailbackHoldDown: 2 * time.Second}
)

// testCluster binds a cluster to the test that its methods fail.
type testCluster struct {
	*devcluster.Cluster
	t   *testing.T
	ctx context.Context
}

// startCluster makes t parallel and runs a cluster until t ends. A node that
// has exited by itself fails the test.
func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	reserveNodes(t, cmp.Or(len(options.Regions), len(devcluster.ListDefaultRegions())))
	return startReservedCluster(t, options)
}

func startReservedCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	options.Binary, options.DataDirectory = meridianBinary, createDataDirectory(t)
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, cluster.CheckProcesses())
		cluster.Stop()
	})
	return bindCluster(t, cluster)
}

func bindCluster(t *testing.T, cluster *devcluster.Cluster) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &testCluster{Cluster: cluster, t: t, ctx: ctx}
}

// runStep runs a subtest that later steps depend on.
func (c *testCluster) runStep(name string, step func(*testing.T, *testCluster)) {
	if !c.t.Run(name, func(t *testing.T) { step(t, bindCluster(t, c.Cluster)) }) {
		c.t.FailNow()
	}
}

// runParallelTest runs a subtest that shares the cluster with its siblings.
func (c *testCluster) runParallelTest(name string, test func(*testing.T, *testCluster)) {
	c.t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t, bindCluster(t, c.Cluster))
	})
}

func (c *testCluster) getSettings(target string) devcluster.ClientSettings {
	settings, err := c.GetClientSettings(target)
	require.NoError(c.t, err)
	return settings
}

// newCLI returns a runner whose commands connect to the gateways of target.
func (c *testCluster) newCLI(target string) commandRunner {
	return commandRunner{t: c.t, environment: c.getSettings(target).FormatEnvironment()}
}

func (c *testCluster) newClient(target string) *client.Client {
	c.t.Helper()
	connection, err := c.Connect(c.ctx, target)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}

// newSession returns a session with its own connection and the longest TTL.
func (c *testCluster) newSession(target string, options ...client.SessionOption) *client.Session {
	c.t.Helper()
	options = append([]client.SessionOption{client.WithTTL(c.Config().Timing.DelegationDuration)}, options...)
	session, err := c.newClient(target).NewSession(options...)
	require.NoError(c.t, err)
	return session
}

// acquireLock waits for the lock at path in a new session.
func (c *testCluster) acquireLock(target, path string, options ...client.SessionOption) *client.Grant {
	c.t.Helper()
	return receiveValue(c.t, c.startAcquire(c.newSession(target, options...), path)).requireGrant(c.t)
}

type acquireResult struct {
	grant      *client.Grant
	err        error
	returnedAt time.Time
}

func (r acquireResult) requireGrant(t *testing.T) *client.Grant {
	t.Helper()
	require.NoError(t, r.err)
	return r.grant
}

func (c *testCluster) startAcquire(session *client.Session, paths ...string) <-chan acquireResult {
	result := make(chan acquireResult, 1)
	go func() {
		grant, err := session.AcquireAll(c.ctx, paths, client.WithWaitForAvailability())
		result <- acquireResult{grant, err, time.Now()}
	}()
	return result
}

func (c *testCluster) waitForWaiterCount(path string, expectedCount int) {
	c.t.Helper()
	connection := c.newClient(usEast)
	waitUntil(c.t, func(t *assert.CollectT) {
		state, err := connection.Get(c.ctx, path)
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, state.WaiterCount)
	})
}

func (c *testCluster) getNode(name string) devcluster.NodeInfo {
	node, err := c.GetNode(name)
	require.NoError(c.t, err)
	return node
}

// findLeader accepts a regional group or config.GlobalGroup.
func (c *testCluster) findLeader(group string) (leader string) {
	c.t.Helper()
	var err error
	if group == config.GlobalGroup {
		leader, err = c.FindGlobalLeader(c.ctx)
	} else {
		leader, err = c.FindLeader(c.ctx, group)
	}
	require.NoError(c.t, err)
	return leader
}

// recoverNodes starts the targets and waits until every running member votes.
func (c *testCluster) recoverNodes(targets ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, stepTimeout)
	defer cancel()
	require.NoError(c.t, c.StartNodes(ctx, targets...))
	require.NoError(c.t, c.WaitUntilReady(ctx))
}
