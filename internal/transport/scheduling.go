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
)

// schedulingMeter tracks how long this process waits for a processor. On a saturated
// machine every link seems to stall, and datagram copies would keep it saturated.
type schedulingMeter struct{ peakDelay atomic.Int64 }

// recordDelay takes the delay of one maintenance tick. A peak halves in about 11 ticks.
func (m *schedulingMeter) recordDelay(delay time.Duration) {
	m.peakDelay.Store(max(int64(min(delay, maxSchedulingDelay)), m.peakDelay.Load()*15/16))
}

// getAllowance returns the part of a stall that scheduling may explain.
func (m *schedulingMeter) getAllowance() time.Duration {
	return wakeupsPerRoundTrip * time.Duration(m.peakDelay.Load())
}
