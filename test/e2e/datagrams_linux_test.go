package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/relaytest"
)

func (c *testCluster) newRelayedSession(relay *relaytest.Relay, onlyTCP bool) *client.Session {
	config, err := c.GetClientConfig(usEast)
	require.NoError(c.t, err)
	config.Endpoints, config.OnlyListedEndpoints, config.OnlyTCP = []string{relay.Address}, true, onlyTCP
	connection, err := client.Connect(c.ctx, config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	session, err := connection.NewSession()
	require.NoError(c.t, err)
	return session
}

// runCycles has each of sessions acquire and release one contended lock and one of its own, until isDone.
func runCycles(c *testCluster, sessions []*client.Session, isDone func(cycleCount int) bool) {
	var workers sync.WaitGroup
	var checker grantChecker
	for index, session := range sessions {
		workers.Go(func() {
			for cycleCount := 0; !isDone(cycleCount) && assert.NoError(c.t, c.ctx.Err()); cycleCount++ {
				for _, path := range []string{"us-east/contended", fmt.Sprint("us-east/own-", index)} {
					grant, err := session.Acquire(c.ctx, path)
					if !assert.NoError(c.t, err) {
						return
					}
					if path == "us-east/contended" {
						checker.recordGrant(c.t, grant)
					}
					assert.NoError(c.t, grant.Release(c.ctx))
				}
			}
		})
	}
	workers.Wait()
}

func TestLocksSurviveLossyAndBlockedDatagrams(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	node := c.Config().ListReplicas(usEast)[0]
	relay := relaytest.Start(t, c.getNode(node).ClientAddress)
	runBriefly := func(sessions ...*client.Session) {
		runCycles(c, sessions, func(cycleCount int) bool { return cycleCount == 20 })
	}
	runUntilDatagramsAreUsed := func(sessions []*client.Session) {
		expectedCount := relay.ResponseCount.Load() + 100
		runCycles(c, sessions, func(int) bool { return relay.ResponseCount.Load() >= expectedCount })
	}

	runBriefly(c.newRelayedSession(relay, true))
	require.Nil(t, relay.ClientAddress.Load(), "OnlyTCP sends no datagram")

	relay.FaultPercent.Store(100)
	sessions := []*client.Session{c.newRelayedSession(relay, false), c.newRelayedSession(relay, false), c.newRelayedSession(relay, false)}
	runBriefly(sessions...)
	require.Zero(t, relay.RequestCount.Load(), "no request takes an unconfirmed path")

	for _, faultPercent := range []int64{100, 20} {
		relay.FaultPercent.Store(0)
		runUntilDatagramsAreUsed(sessions)
		relay.FaultPercent.Store(faultPercent)
		runBriefly(sessions...)
	}
	relay.FaultPercent.Store(0)
	runUntilDatagramsAreUsed(sessions)

	status, err := c.GetNodeStatus(c.ctx, node, meridianv1.Role_ROLE_GATEWAY)
	require.NoError(t, err)
	for _, name := range []string{"gateway_datagrams_received", "gateway_datagrams_sent", "gateway_datagrams_lost"} {
		require.Positive(t, status.Counters[name], name)
	}

	c.runStep("slow callback delays no other client of its socket", func(t *testing.T, c *testCluster) {
		entered := make(chan struct{})
		sessions[0].TryAcquireAsync(c.ctx, "us-east/slow", func(*client.Grant, error) {
			close(entered)
			<-t.Context().Done()
		})
		<-entered
		runUntilDatagramsAreUsed(sessions[1:])
	})
}
