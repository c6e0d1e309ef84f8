package clientcore

// An overloaded region spends most of its processors on packets, and its slow answers move clients from datagrams to TCP,
// which needs more of those. So a busy client joins its requests while a local owner is slow (journal/packets-in-overload.md).

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// Writes are spaced once the average latency has been at least slowLatency for minSlowDuration, which excludes a single stall.
	slowLatency     = 30 * time.Millisecond
	minSlowDuration = 250 * time.Millisecond
	// A sample moves the average by 1/latencySmoothing of their difference, and replaces one that is older than latencyTimeout.
	latencySmoothing = 8
	latencyTimeout   = time.Second
	// The interval is 1/writeIntervalDivisor of the average, up to maxWriteInterval.
	writeIntervalDivisor = 6
	maxWriteInterval     = 16 * time.Millisecond
	// With fewer than minSpacedCallCount unanswered calls, an interval would join too few requests.
	minSpacedCallCount = 4
	// Output of maxDelayedOutputSize fills a packet. A gateway would classify much larger writes as bulk.
	maxDelayedOutputSize = 2 << 10
)

// localLatency averages the latency of the calls that owners in this region have executed.
type localLatency struct {
	average   time.Duration
	sampledAt clock.Instant
	// slowSince is when average was last below slowLatency, or replaced.
	slowSince clock.Instant
}

// recordLatency takes a call whose response is neither a rejection nor a request to retry.
func (c *Core) recordLatency(call *call) {
	if call.namespaceSession == nil || !call.namespaceSession.hasLocalOwner || call.links[coreLink].list != &c.awaiting {
		return
	}
	l, sample := &c.latency, c.now.Sub(call.sentAt)
	if c.now.Sub(l.sampledAt) >= latencyTimeout {
		l.average, l.slowSince = sample, c.now
	} else if l.average < slowLatency {
		l.slowSince = c.now
	}
	l.average, l.sampledAt = l.average+(sample-l.average)/latencySmoothing, c.now
}

// GetWriteInterval returns how long after its previous write the driver should send the current output.
// It is 0 if that has a renewal or a PING.
func (c *Core) GetWriteInterval() time.Duration {
	l := &c.latency
	isSlow := l.average >= slowLatency && l.sampledAt.Sub(l.slowSince) >= minSlowDuration && c.now.Sub(l.sampledAt) < latencyTimeout
	if !isSlow || c.awaiting.length < minSpacedCallCount || c.hasUrgentOutput || len(c.output) >= maxDelayedOutputSize {
		return 0
	}
	return min(l.average/writeIntervalDivisor, maxWriteInterval)
}
