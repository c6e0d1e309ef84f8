package replication

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestRestartKeepsNoMoreOfTheLogInMemoryThanARunningMember(t *testing.T) {
	const entrySize, entryCount, retainedSize = 1000, 200, 4000
	const maxSize = maxRetentionFactor * retainedSize
	g, leader, followers := startGroup(t)
	follower := followers[0]
	follower.member.options.Tuning.RetainedLogSize, follower.member.options.Tuning.SnapshotInterval = retainedSize, 2*entryCount*entrySize
	for range entryCount {
		require.True(t, leader.member.Propose([]byte(strings.Repeat("x", entrySize))))
		g.runFor(exchangeTime)
	}
	require.LessOrEqual(t, follower.member.node.LogSize(), maxSize)

	options := follower.member.options
	require.NoError(t, follower.member.Close())
	restarted, err := Open(options)
	require.NoError(t, err)
	follower.member = restarted
	size := restarted.node.LogSize()
	failure := knownissuetest.Check(size <= maxSize, "%d bytes of the log are in memory (all entries: %t)", size, size >= entryCount*entrySize)
	knownissuetest.ExpectFailure(t, failure, "all entries: true")
}
