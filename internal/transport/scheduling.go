package transport

import (
	"sync/atomic"
	"time"
)

const (
	// wakeupsPerRoundTrip covers the threads that a ping and its answer wake, with some slack.
	wakeupsPerRoundTrip = 16
	// maxSchedulingDelay keeps one pause of the process from hiding a stalled link for long.
	maxSchedulingDelay = 200 * time.Millisecond

	// A machine is saturated while the average delay exceeds saturatedDelay, and for
	// saturatedTickCount ticks afterwards. One delay counts as at most maxDelaySample.
	saturatedDelay     = 4 * time.Millisecond
	maxDelaySample     = 25 * time.Millisecond
	saturatedTickCount = 50
)

// schedulingMeter tracks how long this process waits for a processor. On a saturated
// machine every link seems to stall, and datagram copies would keep it saturated.
type schedulingMeter struct {
	peakDelay, remainingSaturatedTicks atomic.Int64
	averageDelay                       time.Duration
	isDisabled                         bool
}

// recordDelay takes the delay of one maintenance tick. A peak halves in about 11 ticks.
func (m *schedulingMeter) recordDelay(delay time.Duration) {
	if m.isDisabled {
		return
	}
	m.peakDelay.Store(max(int64(min(delay, maxSchedulingDelay)), m.peakDelay.Load()*15/16))
	if m.averageDelay += (min(delay, maxDelaySample) - m.averageDelay) / 16; m.averageDelay > saturatedDelay {
		m.remainingSaturatedTicks.Store(saturatedTickCount)
	} else if m.isSaturated() {
		m.remainingSaturatedTicks.Add(-1)
	}
}

func (m *schedulingMeter) isSaturated() bool { return m.remainingSaturatedTicks.Load() > 0 }

// getAllowance returns the part of a stall that scheduling may explain.
func (m *schedulingMeter) getAllowance() time.Duration {
	return wakeupsPerRoundTrip * time.Duration(m.peakDelay.Load())
}
