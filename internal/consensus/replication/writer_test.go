package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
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

// A member has one pass per tick. With more passes at the leader, the followers are the slow members.
func TestSustainedApplyBacklogDoesNotAccumulateInMemory(t *testing.T) {
	const maxUnappliedCount = 32
	entry := make([]byte, raftadapter.MaxApplySize)
	for _, extraLeaderPassCount := range []int{0, 8} {
		g, leader, _ := startGroup(t)
		for range 150 {
			for range maxUnappliedCount - int(leader.member.node.LastPosition().Index-leader.member.Applied().Index) {
				require.True(t, leader.member.Propose(entry))
			}
			for range extraLeaderPassCount {
				leader.member.Flush()
			}
			g.runFor(actor.TickInterval)
			for _, node := range g.nodes {
				node.state = ""
				require.Less(t, node.member.node.LogSize(), 3*maxUnappliedCount*len(entry), "%d extra passes; leader: %t", extraLeaderPassCount, node == leader)
			}
		}
	}
}

func TestIdleMemberStopsOnceAFileOfItsStoreIsDeleted(t *testing.T) {
	for _, path := range []string{"/store", "/store/snapshot", "/store/0000000000000001.log"} {
		g, leader, _ := startGroup(t)
		var failure error
		leader.OnFail = func(err error) { failure = err }
		require.NoError(t, leader.fs.RemoveAll(path))
		g.runFor(2 * time.Second)
		require.ErrorContains(t, failure, "was deleted or moved", path)
	}
}
