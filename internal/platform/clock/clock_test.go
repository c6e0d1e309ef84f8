package clock

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNowAdvancesWithTheMonotonicClock(t *testing.T) {
	start := Now()
	time.Sleep(time.Millisecond)
	end := Now()
	require.Positive(t, start)
	require.GreaterOrEqual(t, end.Sub(start), time.Millisecond)
	require.Equal(t, end, start.Add(end.Sub(start)))
	require.Less(t, end, Never)
}

func TestSlowHolderExpiresWithFastGrantor(t *testing.T) {
	// float64 resolves an hour to well under this many nanoseconds.
	const tolerance = 0.01
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		rate, duration := random.Float64()/2, time.Duration(random.Int64N(int64(time.Hour)))
		for _, lease := range []struct{ holder, grantor time.Duration }{
			{duration, Drift(rate).AddMargin(duration)},
			{Drift(rate).SubtractMargin(duration), duration},
		} {
			realMargin := float64(lease.grantor)/(1+rate) - float64(lease.holder)/(1-rate)
			require.Greater(t, realMargin, -tolerance, "rate %v, duration %v", rate, duration)
			require.Less(t, realMargin, 2+tolerance, "rate %v, duration %v", rate, duration)
		}
	}
}

func TestZeroDriftChangesNothing(t *testing.T) {
	require.Equal(t, time.Second, Drift(0).AddMargin(time.Second))
	require.Equal(t, time.Second, Drift(0).SubtractMargin(time.Second))
}

func TestMillisecondsRoundDownAndClamp(t *testing.T) {
	for duration, expected := range map[time.Duration]uint32{
		-time.Second:                     0,
		2*time.Millisecond - 1:           1,
		FromMilliseconds(1500):           1500,
		FromMilliseconds(math.MaxUint32): math.MaxUint32,
		math.MaxInt64:                    math.MaxUint32,
	} {
		require.Equal(t, expected, ToMilliseconds(duration), duration)
	}
}
