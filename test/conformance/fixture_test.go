package conformance_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/test/conformance/command"
)

const (
	// shortTTL is for sessions that a scenario lets expire, and longTTL for the others.
	shortTTL     = 3 * time.Second
	longTTL      = 8 * time.Second
	pollInterval = 20 * time.Millisecond
)

// fixture is one scenario's client under test, and a second client that bypasses
// the proxies, to observe the servers and to compete for locks.
type fixture struct {
	*driver
	proxies
	cluster         *devcluster.Cluster
	binary          string
	driverArguments []string
	observer        *client.Client
	competitor      *client.Session
	path, otherPath string
}

func newFixture(t *testing.T, cluster *devcluster.Cluster, binary string, driverArguments []string) *fixture {
	f := &fixture{cluster: cluster, binary: binary, driverArguments: driverArguments, path: region + "/" + t.Name(), otherPath: region + "/" + t.Name() + "/ünïcode 🔒"}
	settings, err := cluster.GetClientSettings(region)
	require.NoError(t, err)
	for index, endpoint := range settings.Endpoints {
		proxy, err := wanproxy.StartClientProxy(endpoint)
		require.NoError(t, err)
		t.Cleanup(proxy.Close)
		f.proxies, settings.Endpoints[index] = append(f.proxies, proxy), proxy.Endpoints[0]
	}
	f.driver = startDriver(t, driverArguments, settings.FormatEnvironment())
	t.Cleanup(f.restoreLinks)

	f.observer, err = cluster.Connect(t.Context(), region)
	require.NoError(t, err)
	t.Cleanup(func() { f.observer.Close() })
	f.competitor, err = f.observer.NewSession()
	require.NoError(t, err)
	return f
}

// acquireAsCompetitor waits until the competitor holds f.path.
func (f *fixture) acquireAsCompetitor() *client.Grant {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), stepTimeout)
	defer cancel()
	grant, err := f.competitor.Acquire(ctx, f.path, client.WithWaitForAvailability())
	require.NoError(f.t, err)
	return grant
}

func (f *fixture) releaseAsCompetitor(grant *client.Grant) {
	f.t.Helper()
	require.NoError(f.t, grant.Release(f.t.Context()))
}

// readState returns the servers' state of f.path.
func (f *fixture) readState() *client.LockState {
	f.t.Helper()
	state, err := f.observer.Get(f.t.Context(), f.path, client.WithWaitForAvailability())
	require.NoError(f.t, err)
	return state
}

// waitForTokenAbove returns the token of the first holder seen after the one with previous.
func (f *fixture) waitForTokenAbove(previous int64) (token int64) {
	f.t.Helper()
	polltest.WaitUntil(f.t, stepTimeout, func() bool {
		token = f.readState().Token
		return token > previous
	})
	return token
}

func (f *fixture) waitForWaiterCount(expected uint32) {
	f.t.Helper()
	polltest.WaitUntil(f.t, stepTimeout, func() bool { return f.readState().WaiterCount == expected })
}

// queueBehindCompetitor returns the competitor's grant, and session's queued acquisition.
func (f *fixture) queueBehindCompetitor(session *call) (*client.Grant, *call) {
	f.t.Helper()
	holder := f.acquireAsCompetitor()
	acquisition := session.callMethod(command.Acquire, f.path)
	f.waitForWaiterCount(1)
	f.completeRoundTrip()
	return holder, acquisition
}

// completeRoundTrip returns once the client is connected and has read its earlier input.
func (f *fixture) completeRoundTrip() {
	f.t.Helper()
	f.sendQuery(command.Get, f.path).requireSuccess()
}

// requireRenewals checks for longer than longTTL that grant stays valid, and never
// for more than maxRemaining.
func (f *fixture) requireRenewals(grant *call, maxRemaining time.Duration) {
	f.t.Helper()
	for end := time.Now().Add(longTTL + time.Second); time.Now().Before(end); time.Sleep(5 * pollInterval) {
		remaining := grant.getRemaining()
		require.Positive(f.t, remaining)
		require.LessOrEqual(f.t, remaining, maxRemaining)
	}
}
