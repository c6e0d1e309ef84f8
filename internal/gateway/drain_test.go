package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainClosesConnectionsInBoundedSteps(t *testing.T) {
	for connectionCount, expectedStepCount := range map[int]int{minClosedCountPerStep: 1, 10 * minClosedCountPerStep: 10, 50_000: maxClosingStepCount} {
		synctest.Test(t, func(t *testing.T) {
			closedCount, stepTimes := 0, map[time.Time]bool{}
			closeGradually(t.Context(), make([]int, connectionCount), func(int) { closedCount, stepTimes[time.Now()] = closedCount+1, true })
			require.Equal(t, connectionCount, closedCount)
			require.Len(t, stepTimes, expectedStepCount)
		})
	}
}
