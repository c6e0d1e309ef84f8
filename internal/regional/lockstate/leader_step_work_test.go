package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestStepWorkOfNewLeaderWithManySessions(t *testing.T) {
	requireBoundedWork(t, tickTestSize, func(f *fixture, sessionCount int) int {
		f.writeAll(sessionCount, func(index int) *meridianv1.Request { return buildAcquire(uint64(1+index), false, fmt.Sprint(index)) })
		startCount := countVisits(func() { f.state.StartLeading(f.context.Now) })
		tickCount := f.measureTicks(30 * testTick)
		for _, table := range f.state.tables {
			require.NotContains(t, table.checkTimes, clock.Instant(0), "a session has had no check")
		}
		return max(startCount, tickCount)
	})
}
