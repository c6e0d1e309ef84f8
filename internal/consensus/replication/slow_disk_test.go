package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
)

// runWithSyncLatency delays each log write of every node by latency.
func (g *testGroup) runWithSyncLatency(latency, duration time.Duration) {
	for range duration / actor.TickInterval {
		for _, node := range g.nodes {
			node.isDiskStalled = node.member.IsWriting() && g.now.Sub(node.member.writer.startedAt) < latency
		}
		g.runFor(actor.TickInterval)
	}
}

func TestLeaderKeepsLeadingIfAllDisksAreSlow(t *testing.T) {
	g, leader, _ := startGroup(t)
	term := leader.member.Term()
	for index := range 30 {
		require.True(t, leader.member.Propose([]byte("x")))
		g.runWithSyncLatency(1200*time.Millisecond, time.Duration(index)*100*time.Millisecond)
		require.Equal(t, "leader", leader.member.GetStatus().State)
	}
	require.Equal(t, term, leader.member.Term())
}

// The election timeout is 1 s. An election and its first commit need three syncs, and a member learns the latency from one more.
func TestElectionTimeGrowsLinearlyWithSyncLatency(t *testing.T) {
	for _, latency := range []time.Duration{2 * time.Second, 5 * time.Second, 12 * time.Second} {
		g, leader, followers := startGroup(t)
		leader.isIsolated = true
		g.runWithSyncLatency(latency, 4*latency+4*time.Second)
		require.True(t, followers[0].member.IsLeader() || followers[1].member.IsLeader(), latency)
	}
}

func TestGroupThatCannotCommitIsReportedAsStalled(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[0].isIsolated, followers[1].isDiskStalled = true, true
	require.True(t, leader.member.Propose([]byte("x")))
	g.runFor(6 * time.Second)
	require.Equal(t, "stalled", leader.member.GetStatus().State)
	require.Empty(t, leader.member.GetStatus().Leader)
	require.Equal(t, "stalled", followers[1].member.GetStatus().State)

	followers[1].isDiskStalled = false
	g.runFor(exchangeTime)
	require.Equal(t, "leader", leader.member.GetStatus().State)
	require.Equal(t, "follower", followers[1].member.GetStatus().State)
}

func TestHandoverWithSlowDisksTakesOneTerm(t *testing.T) {
	const latency = 5 * time.Second
	g, leader, followers := startGroup(t)
	term := leader.member.Term()
	require.True(t, leader.member.Propose([]byte("x")))
	g.runWithSyncLatency(latency, 2*latency)
	require.True(t, leader.member.TransferLeadership(nil))
	for range 4 * latency / actor.TickInterval {
		leader.member.Propose([]byte("x"))
		g.runWithSyncLatency(latency, actor.TickInterval)
	}
	require.True(t, followers[0].member.IsLeader() || followers[1].member.IsLeader())
	require.Equal(t, term+1, leader.member.Term())
}

// Under load an entry waits for two syncs, but some entry commits after each.
func TestEveryCommitPermitsALeaseRenewal(t *testing.T) {
	const latency = 6 * time.Second
	g, leader, _ := startGroup(t)
	for endAt, permittedAt := g.now.Add(5*latency), g.now; g.now < endAt; {
		require.True(t, leader.member.Propose([]byte("x")))
		g.runWithSyncLatency(latency, actor.TickInterval)
		if !leader.member.IsCommitDelayed() {
			permittedAt = g.now
		}
		require.Less(t, g.now.Sub(permittedAt), latency)
	}
}
