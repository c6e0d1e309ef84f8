package agent

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

// A write of maxCoalescedSize fills several packets, so the next one need not wait.
const maxCoalescedSize = 4 << 10

// coalescing is the time after a write to the gateway in which further requests stay in
// their sockets. They then share one packet, and one wake-up of this process.
//
// It lasts the write interval, give or take a half: from earliestEnd, a response ends it.
// That saves the timer's wake-up, and the write carries TCP's acknowledgement of the response.
type coalescing struct {
	sleeper                *netio.Sleeper
	earliestEnd, latestEnd clock.Instant
}

// startCoalescing follows the reading of requestSize bytes, and returns how long the reader sleeps.
func (a *Agent) startCoalescing(requestSize int) time.Duration {
	var interval time.Duration
	if a.multiplexer.HasOutput() && requestSize < maxCoalescedSize {
		interval = a.multiplexer.WriteInterval()
	}
	now := a.multiplexer.Now()
	a.coalescing.earliestEnd, a.coalescing.latestEnd = now.Add(interval-interval/2), now.Add(interval+interval/2)
	return a.coalescing.latestEnd.Sub(now)
}

func (a *Agent) finishReceive() {
	a.flushOutput()
	if now, c := a.multiplexer.Now(), &a.coalescing; now >= c.earliestEnd && now < c.latestEnd {
		c.latestEnd = now
		c.sleeper.Interrupt()
	}
}
