package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripTrendIgnoresSpikesAndAdoptsALastingChange(t *testing.T) {
	const usual, slow = 80 * time.Millisecond, 300 * time.Millisecond
	var estimator Estimator
	for _, step := range []struct {
		sample                       time.Duration
		count                        int
		expectedMedian, expectedBase time.Duration
	}{
		{usual, 100, usual, usual},
		{slow, roundTripSampleCount / 2, usual, usual},
		{slow, basePeriodSampleCount, slow, usual},
		{slow, basePeriodSampleCount, slow, slow},
		{usual, roundTripSampleCount, usual, usual},
	} {
		for range step.count {
			estimator.AddRoundTrip(step.sample)
		}
		median, base := estimator.GetRoundTripTrend()
		require.Equal(t, []time.Duration{step.expectedMedian, step.expectedBase}, []time.Duration{median, base})
	}
}
