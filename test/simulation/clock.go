package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// driftingClock is one machine's clock.
type driftingClock struct {
	scheduler *scheduler
	// The clock read origin at the true time originAt.
	origin   clock.Instant
	originAt time.Duration
	rate     float64
}

func (c *driftingClock) read() clock.Instant {
	return c.origin.Add(time.Duration(float64(c.scheduler.now-c.originAt) * c.rate))
}

func (c *driftingClock) setRate(rate float64) {
	c.origin, c.originAt, c.rate = c.read(), c.scheduler.now, rate
}

// clockMode assigns rates to the clocks of a run.
type clockMode int

const (
	clocksUniform clockMode = iota
	clocksAtBounds
	// The other modes make grantors fast and holders slow. A replica is both.
	clocksFastAcceptors
	clocksFastServers
	clockModeCount
	// clocksExact is never drawn. It is for scenarios that depend on the drift allowance being unused.
	clocksExact
)

// newClock returns the clock of a node, or of a client if isServer is false.
func (s *simulation) newClock(isServer, isAcceptor bool) *driftingClock {
	drift := float64(s.timing.MaxClockDrift)
	rate := 1 - drift
	switch {
	case s.clockMode == clocksExact:
		rate = 1
	case s.clockMode == clocksUniform:
		rate += float64(2 * drift * s.random.Float64()) // The conversion prevents a fused multiply-add.
	case s.clockMode == clocksAtBounds:
		rate = s.drawBoundRate()
	case isAcceptor, isServer && s.clockMode == clocksFastServers:
		rate = 1 + drift
	}
	uptime := s.random.drawLogDuration(time.Second, 1000*time.Hour)
	return &driftingClock{scheduler: &s.scheduler, origin: clock.Instant(uptime), originAt: s.now, rate: rate}
}

func (s *simulation) drawBoundRate() float64 {
	return 1 + float64(drawItem(s.random, -s.timing.MaxClockDrift, s.timing.MaxClockDrift))
}

// isRemoteAcceptor reports whether n can be an acceptor for region a without being one of its replicas.
func (n *node) isRemoteAcceptor() bool { return n.Voter || n.Region != formatRegion(0) }
