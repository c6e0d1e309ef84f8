package flowcontrol

import (
	"cmp"
	"slices"
	"time"
)

// basePeriodSampleCount is about an hour of leader queries.
const basePeriodSampleCount = 900 * roundTripSampleCount

// roundTripTrend lets an operator compare a route's round trip with its usual one. Flow control does not read it.
type roundTripTrend struct {
	median time.Duration
	// currentBase and previousBase are the lowest medians of two consecutive periods, or 0.
	currentBase, previousBase time.Duration
	sampleCount               int
}

// recordSamples takes the latest samples after each new one.
func (t *roundTripTrend) recordSamples(samples []time.Duration) {
	var buffer [roundTripSampleCount]time.Duration
	sorted := append(buffer[:0], samples...)
	slices.Sort(sorted)
	t.median = sorted[(len(sorted)-1)/2]
	if t.sampleCount++; t.sampleCount%basePeriodSampleCount == 0 {
		t.previousBase, t.currentBase = t.currentBase, 0
	}
	t.currentBase = min(cmp.Or(t.currentBase, t.median), t.median)
}

// GetRoundTripTrend returns the median of the latest round trips, and the lowest such median of the last one to two hours.
func (e *Estimator) GetRoundTripTrend() (median, base time.Duration) {
	return e.trend.median, min(cmp.Or(e.trend.previousBase, e.trend.currentBase), e.trend.currentBase)
}
