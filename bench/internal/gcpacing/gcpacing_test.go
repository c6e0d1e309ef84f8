package gcpacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentFollowsSustainedAllocation(t *testing.T) {
	const liveSize = 50 << 20
	p := pacer{Policy: Policy{MinPercent: 100, Interval: 4 * time.Second, MaxGarbageSize: 500 << 20}, percent: 100}
	allocate := func(bytesPerSecond uint64, sampleCount int) (changeCount int) {
		for range sampleCount {
			if p.addSample(p.allocatedSize+bytesPerSecond, liveSize) {
				changeCount++
			}
		}
		return changeCount
	}
	require.Zero(t, allocate(1<<20, 60), "a quiet process")
	require.Zero(t, allocate(80<<20, 1), "a short burst")

	allocate(50<<20, 60)
	require.InEpsilon(t, 400, p.percent, 0.2)
	require.Zero(t, allocate(50<<20, 60), "a steady rate")

	allocate(1<<30, 60)
	require.InEpsilon(t, 1000, p.percent, 0.2)
	require.LessOrEqual(t, p.percent, 1000, "MaxGarbageSize")

	allocate(0, 60)
	require.Equal(t, 100, p.percent)
}
