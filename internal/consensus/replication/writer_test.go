package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowLeaderDiskDoesNotDelayCommit(t *testing.T) {
	g, leader, _ := startGroup(t)
	leader.isDiskStalled = true
	// The second entry is proposed while the write of the first is in progress.
	for _, expected := range []string{"x", "xx"} {
		require.True(t, leader.member.Propose([]byte("x")))
		g.runFor(exchangeTime)
		require.Equal(t, expected, leader.state)
	}
	require.True(t, leader.member.IsLeader())
}

func TestUnsyncedCopiesDoNotCountTowardCommit(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.isDiskStalled, followers[0].isDiskStalled = true, true
	require.True(t, leader.member.Propose([]byte("x")))
	g.runFor(exchangeTime)
	require.Empty(t, leader.state)

	leader.isDiskStalled = false
	g.runFor(exchangeTime)
	require.Equal(t, "x", leader.state)
}

func TestEntriesProposedDuringWriteShareOneSync(t *testing.T) {
	g, leader, _ := startGroup(t)
	initialSyncCount := leader.member.counters.logSyncs
	leader.isDiskStalled = true
	for range 4 {
		require.True(t, leader.member.Propose([]byte("x")))
		g.runFor(exchangeTime)
	}
	leader.isDiskStalled = false
	g.runFor(exchangeTime)
	require.Equal(t, initialSyncCount+2, leader.member.counters.logSyncs)
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.isDiskStalled = true
	require.True(t, leader.member.Propose([]byte("x")))
	g.runFor(diskStallTimeout + 2*exchangeTime)
	require.True(t, followers[0].member.IsLeader() || followers[1].member.IsLeader())
}
