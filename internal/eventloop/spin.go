package eventloop

import (
	"time"

	"github.com/cinderholt/meridian/internal/knob"
)

var (
	// A poll that takes contendedPollTime has lost its CPU to another thread. A
	// sleeping thread gets it back sooner, so the loop does not spin for spinBackoff.
	contendedPollTime = knob.Micro("CONT", 1000)
	spinBackoff       = knob.Micro("BACK", 100000)
	pin               = knob.Int("PIN", 0)
	eventCount        = knob.Int("EV", 32)
	yields            = knob.Int("YIELD", 1)
	maxRawWait        = knob.Micro("RAW", 4000)
)

// idleTimeWeight is the divisor of the moving average of idle times.
const idleTimeWeight = 8

// spinPolicy decides whether an idle loop polls without sleeping. That is worth a
// core only while the next event is likely to arrive within the limit.
type spinPolicy struct {
	limit        time.Duration
	meanIdleTime time.Duration
	resumesAt    time.Time
}

// getDeadline returns the end of a spin that starts at now.
func (p *spinPolicy) getDeadline(now time.Time) time.Time {
	if p.meanIdleTime > p.limit/2 || now.Before(p.resumesAt) {
		return now
	}
	return now.Add(p.limit)
}

// recordIdleTime bounds idleTime, so that one pause does not end a busy period.
func (p *spinPolicy) recordIdleTime(idleTime time.Duration) {
	p.meanIdleTime += (min(idleTime, 2*p.limit) - p.meanIdleTime) / idleTimeWeight
}

// recordPoll takes the times before and after one iteration of a spin.
func (p *spinPolicy) recordPoll(start, end time.Time) {
	if end.Sub(start) >= contendedPollTime {
		p.resumesAt = end.Add(spinBackoff)
	}
}
