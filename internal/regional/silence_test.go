package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestSilenceReportsAreRepeatedOnlyForAFollowerThatMayLackThem(t *testing.T) {
	var polls followerPolls
	now := clock.Instant(time.Hour)
	isRepeatedAfter := func(gap time.Duration, bootID uint64) bool {
		now = now.Add(gap)
		polls.recordPoll("follower", bootID, now)
		return polls.takeRepeat(now)
	}
	require.True(t, isRepeatedAfter(time.Second, 1), "an unknown process")
	require.False(t, isRepeatedAfter(time.Second, 1))
	require.True(t, isRepeatedAfter(time.Second, 2), "a restart")
	require.True(t, isRepeatedAfter(2*time.Second, 2), "a pause")
	require.False(t, isRepeatedAfter(time.Second, 2))
}
