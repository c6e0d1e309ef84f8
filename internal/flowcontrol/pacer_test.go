package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// runPacer adds an item every itemInterval for a second, and answers each batch after latency.
func runPacer(pacing Pacing, itemInterval, latency time.Duration) (batchCount int, longestWait time.Duration) {
	const step = 10 * time.Microsecond
	var pacer Pacer
	var addedAt []time.Duration
	itemCountsByAnswerTime := map[time.Duration]int{}
	for now := time.Duration(0); now < time.Second; now += step {
		answeredCount, hasInput := itemCountsByAnswerTime[now]
		if hasInput {
			pacer.RemoveBatch(answeredCount, latency)
		}
		if now%itemInterval == 0 {
			addedAt, hasInput = append(addedAt, now), true
		}
		if hasInput && len(addedAt) > 0 && pacer.IsDue(pacing, clock.Instant(now)) {
			pacer.AddBatch(len(addedAt), clock.Instant(now))
			itemCountsByAnswerTime[now+latency] = len(addedAt)
			batchCount, longestWait, addedAt = batchCount+1, max(longestWait, now-addedAt[0]), nil
		}
	}
	return batchCount, longestWait
}

func TestLightLoadIsNeverDelayed(t *testing.T) {
	for _, pacing := range []Pacing{GetLeaderPacing(), GetGatewayPacing(1), GetGatewayPacing(3), GetGatewayPacing(1000)} {
		_, longestWait := runPacer(pacing, 100*time.Microsecond, time.Duration(pacing.UnpacedItems)*100*time.Microsecond)
		require.Zero(t, longestWait, pacing)
	}
}

func TestHeavyLoadSendsDepthBatchesPerLatency(t *testing.T) {
	for _, pacing := range []Pacing{GetLeaderPacing(), GetGatewayPacing(13), GetGatewayPacing(30)} {
		for _, latency := range []time.Duration{2 * time.Millisecond, 4 * time.Millisecond} {
			batchCount, longestWait := runPacer(pacing, 10*time.Microsecond, latency)
			require.InEpsilon(t, pacing.UnpacedItems+pacing.Depth*int(time.Second/latency), batchCount, 0.05, pacing)
			require.LessOrEqual(t, longestWait, latency)
		}
	}
}

func TestStalledReceiverGetsABoundedNumberOfBatches(t *testing.T) {
	batchCount, _ := runPacer(GetLeaderPacing(), time.Millisecond, time.Hour)
	require.Equal(t, 2*GetLeaderPacing().Depth, batchCount)
}

func TestHighLatencyDoesNotExceedMaxInterval(t *testing.T) {
	pacing := GetLeaderPacing()
	var pacer Pacer
	pacer.AddBatch(1, 0)
	pacer.AddBatch(pacing.UnpacedItems, 0)
	pacer.RemoveBatch(1, time.Second)
	require.False(t, pacer.IsDue(pacing, clock.Instant(pacing.MaxInterval-1)))
	require.True(t, pacer.IsDue(pacing, clock.Instant(pacing.MaxInterval)))
}
