package flowcontrol

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// Bulk requests may add half of the normal latency to a batch, but at least minAddedDelay and at most maxAddedDelay.
	minAddedDelay = 500 * time.Microsecond
	maxAddedDelay = 2 * time.Millisecond
	// In each tick, the rate is multiplied by one of these.
	rateIncrease, rateDecrease = 1.1, 0.7
	// A sample moves a throttle's averages by 1/averagingDivisor of their difference.
	averagingDivisor = 8
	// maxWindowDiscount bounds the burst of requests that are suddenly as expensive as their estimates.
	maxWindowDiscount = 16
)

// throttle paces the bulk runs of one kind while they may delay another identity. Its rate rises
// from minThrottledRate while batches take little longer than they do without bulk runs. Every
// request waits in the same queues, so the latency of any batch shows what others experience.
type throttle struct {
	// rate is the group's real cost per second.
	rate float64
	// costRatio is the recent real cost of bulk runs, divided by their estimate.
	costRatio float64
	// pacedUntil is when the runs that were sent are paid for.
	pacedUntil clock.Instant

	// peakLatency is that of this tick's slowest batch. normalLatency averages it over the ticks without bulk runs.
	peakLatency, normalLatency time.Duration
}

func newThrottle() throttle { return throttle{rate: minThrottledRate, costRatio: 1} }

// chargeCost takes the estimated cost of a run, times the number of gateways that share the rate.
func (t *throttle) chargeCost(cost int, earliest clock.Instant) {
	t.pacedUntil = max(t.pacedUntil, earliest).Add(time.Duration(float64(time.Second) * float64(cost) * t.costRatio / t.rate))
}

// recordRealCost makes costRatio rise at once, and fall gradually.
func (t *throttle) recordRealCost(estimatedCost, realCost int) {
	ratio := min(float64(realCost)/float64(estimatedCost), 1)
	t.costRatio = max(ratio, t.costRatio+(ratio-t.costRatio)/averagingDivisor)
}

// getWindow returns the estimated cost that the group may have unanswered, if a batch takes delay.
func (t *throttle) getWindow(delay time.Duration) int {
	if t.rate > minThrottledRate { // A queue that lengthens delay must not enlarge the window.
		delay = min(delay, t.normalLatency)
	}
	return int((throttledQueueCost + t.rate*delay.Seconds()) / max(t.costRatio, 1.0/maxWindowDiscount))
}

// adjustRate ends a tick. hasBulk says that some gateway sends bulk runs, and isLimiting that this throttle delays some.
func (t *throttle) adjustRate(hasBulk, isLimiting bool) {
	peak := t.peakLatency
	if t.peakLatency = 0; !hasBulk {
		t.rate = minThrottledRate
	}
	switch {
	case peak == 0:
		return
	case t.normalLatency == 0:
		t.normalLatency = peak
	case !hasBulk || peak < t.normalLatency/2:
		t.normalLatency += (peak - t.normalLatency) / averagingDivisor
	}
	if peak > t.normalLatency+min(max(t.normalLatency/2, minAddedDelay), maxAddedDelay) {
		t.rate = max(t.rate*rateDecrease, minThrottledRate)
	} else if isLimiting {
		t.rate = min(t.rate*rateIncrease, fullRate)
	}
}
