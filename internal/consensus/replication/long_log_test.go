package replication

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/storage"
)

const (
	longLogEntrySize, longLogEntryCount = 1000, 200
	shortRetainedSize                   = 4000
	maxLogSizeInMemory                  = maxRetentionFactor * shortRetainedSize
)

func (n *testNode) proposeLongLog() {
	for index := range longLogEntryCount {
		require.True(n.t, n.member.Propose(fmt.Appendf(nil, "%0*d", longLogEntrySize, index)))
		n.runFor(exchangeTime)
	}
}

// reopenMember restarts the member with a short retention and several segments for each long log.
func (n *testNode) reopenMember() {
	options := n.member.options
	options.Tuning.RetainedLogSize, options.Tuning.SegmentSize = shortRetainedSize, 10*shortRetainedSize
	options.Tuning.SnapshotInterval = 4 * longLogEntryCount * longLogEntrySize
	require.NoError(n.t, n.member.Close())
	member, err := Open(options)
	require.NoError(n.t, err)
	n.member = member
	n.DiscardBackgroundWork()
}

func TestRestartKeepsNoMoreOfTheLogInMemoryThanARunningMember(t *testing.T) {
	g, leader, followers := startGroup(t)
	follower := followers[0]
	follower.reopenMember()
	leader.proposeLongLog()
	require.LessOrEqual(t, follower.member.node.LogSize(), maxLogSizeInMemory)

	follower.reopenMember()
	require.LessOrEqual(t, follower.member.node.LogSize(), maxLogSizeInMemory)
	require.False(t, follower.member.mayCampaign())
	g.runFor(exchangeTime)
	require.Equal(t, leader.state, follower.state)
	require.True(t, follower.member.mayCampaign())
}

func TestGroupReplaysItsLongLogsFromDisk(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[0].isIsolated = true
	leader.proposeLongLog()
	expected := leader.state
	for _, name := range testNodeNames {
		g.nodes[name].reopenMember()
		g.nodes[name].member.RequestSnapshot() // It deletes the segments of the applied entries.
	}
	followers[0].isIsolated = false
	g.runFor(20 * time.Second)
	for _, node := range g.nodes {
		require.Equal(t, expected, node.state)
	}
}

func TestUncommittedEntriesOnDiskAreSentOrReplaced(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		g, leader, followers := startGroup(t)
		leader.isIsolated = true
		data := strings.Repeat("x", longLogEntrySize)
		for range longLogEntryCount {
			require.True(t, leader.member.Propose([]byte(data)))
		}
		g.runFor(exchangeTime)
		leader.reopenMember()
		expected := strings.Repeat(data, longLogEntryCount)
		if isReplaced {
			g.runFor(10 * time.Second)
			expected = ""
		}
		followers[0].isIsolated = !isReplaced // Only the longest log can then win.
		leader.isIsolated = false
		g.runFor(20 * time.Second)
		require.Equal(t, expected, leader.state)
		require.Equal(t, expected, followers[1].state)
		require.Equal(t, leader.member.node.LastPosition(), followers[1].member.node.LastPosition())
	}
}

func TestEntryThatIsDamagedAfterTheStartIsNotApplied(t *testing.T) {
	g, leader, followers := startGroup(t)
	follower := followers[0]
	leader.proposeLongLog()
	follower.reopenMember()
	require.NoError(t, follower.fs.CorruptByte("/store/0000000000000002.log", 5*longLogEntrySize/2))
	var failure error
	follower.OnFail = func(err error) { failure = err }
	g.runFor(exchangeTime)
	require.ErrorIs(t, failure, storage.ErrCorrupt)
	require.Empty(t, follower.state)
}

func TestLaggingMemberNeedsNoUnloadedEntryThatASnapshotHasDeleted(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[0].isIsolated = true
	for range 3 { // Each exceeds the loaded size, so the log in memory stays below its retention.
		require.True(t, leader.member.Propose(make([]byte, maxLogSizeInMemory)))
		g.runFor(exchangeTime)
	}
	leader.reopenMember()
	followers[1].reopenMember()
	g.runFor(10 * time.Second)
	leader.member.RequestSnapshot()
	followers[1].member.RequestSnapshot()
	g.runFor(time.Second)
	followers[0].isIsolated = false
	g.runFor(20 * time.Second)
	require.Len(t, followers[0].state, 3*maxLogSizeInMemory)
}
