package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestUrgentReclaimRateDoesNotDependOnCommitLatency(t *testing.T) {
	for _, commitLatency := range []time.Duration{time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond} {
		var pacer reclaimPacer
		var total uint32
		now := clock.Instant(time.Hour)
		for range 160 * time.Millisecond / commitLatency {
			total += pacer.takeBudget(now, true)
			now = now.Add(commitLatency)
		}
		require.InDelta(t, 120_000, total, 10_000, "commit latency %s", commitLatency)
		require.EqualValues(t, minReclaimBudget, pacer.takeBudget(now, false))
		require.EqualValues(t, maxReclaimBudget, pacer.takeBudget(now.Add(time.Hour), true))
	}
}
