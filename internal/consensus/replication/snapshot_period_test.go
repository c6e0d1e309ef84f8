package replication

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBusyMemberSpacesItsSnapshotsUpToALogSize(t *testing.T) {
	g, leader, _ := startGroup(t)
	leader.member.options.Tuning.SnapshotInterval, leader.member.options.Tuning.BusySnapshotInterval = 10_000, 100_000
	countSnapshotsAfter := func(logSize int) uint64 {
		require.True(t, leader.member.Propose([]byte(strings.Repeat("x", logSize))))
		leader.state = "" // The snapshots stay small.
		leader.member.snapshots.savedSize = 0
		g.runFor(exchangeTime)
		return leader.member.counters.snapshots
	}
	require.EqualValues(t, 1, countSnapshotsAfter(20_000))
	require.EqualValues(t, 1, countSnapshotsAfter(20_000))
	g.runFor(minSnapshotPeriod * 3 / 2)
	require.EqualValues(t, 2, leader.member.counters.snapshots)
	require.EqualValues(t, 3, countSnapshotsAfter(150_000))
}
