package gcheadroom

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestPercentFollowsTheScannedShare(t *testing.T) {
	require.Equal(t, maxPercent, selectPercent(0, 0))
	require.Equal(t, maxPercent, selectPercent(minGarbageSize, 0))
	require.Equal(t, maxPercent, selectPercent(1<<30, 1<<30))
	require.Equal(t, 50, selectPercent(1<<30, 1<<30/garbagePerScannedByte/2))
	require.Equal(t, minPercent, selectPercent(1<<30, 0))
}

func TestPercentIsAdjustedAfterEachCollection(t *testing.T) {
	t.Setenv("GOGC", "")
	Start()
	waitForPercent := func(expected uint64) {
		polltest.WaitUntil(t, time.Minute, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() == expected
		})
	}
	table := make([]byte, 4*minGarbageSize)
	waitForPercent(minPercent)
	runtime.KeepAlive(table)
	waitForPercent(maxPercent)
}
