package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestRetentionUsesTheWallClockOnlyInAnIdleLog(t *testing.T) {
	const wallTime = 1000
	var retention retentionClock
	var now clock.Instant
	for index, step := range []struct {
		logTime   int64
		hasLeader bool
		expected  int64
	}{{0, true, 0}, {100, false, 100}, {100, false, 100}, {200, true, 200}, {200, true, wallTime}, {200, false, 200}, {2000, true, wallTime}} {
		now = now.Add(time.Minute)
		retention.observeLog(step.logTime, step.hasLeader, now)
		require.Equal(t, step.expected, retention.getTime(wallTime, now), "step %d", index)
	}
}
