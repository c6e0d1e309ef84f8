package client

import (
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/clock"
)

const (
	// idlePingInterval keeps a connection from reaching the gateway's idle timeout.
	idlePingInterval = 2 * time.Second
	// probeDelay is the silence, while a response is expected, that causes a PING.
	probeDelay = 150 * time.Millisecond
	// probeTimeout, plus two round trips, is how long that PING may be unanswered
	// before other endpoints are dialed.
	probeTimeout = 300 * time.Millisecond
	// disconnectTimeout is the further silence after which the connection is
	// closed although no other endpoint has answered.
	disconnectTimeout = 4 * time.Second
)

type livenessState uint8

const (
	livenessIdle     livenessState = iota // No response is expected.
	livenessAwaiting                      // A response is expected.
	livenessProbing                       // A PING was sent because none came.
	livenessSuspect                       // That PING is overdue.
)

// liveness detects a frozen gateway. Each timeout starts when the previous one
// is handled, so a pause of the client itself does not cause a failover.
type liveness struct {
	state livenessState
	// deadline ends state, unless that is livenessIdle.
	deadline   clock.Instant
	lastSentAt clock.Instant
	roundTrip  time.Duration
}

func (l *liveness) recordSend(now clock.Instant) {
	l.lastSentAt = now
	if l.state == livenessIdle {
		l.state, l.deadline = livenessAwaiting, now.Add(probeDelay)
	}
}

func (l *liveness) recordReceive(now clock.Instant, isResponseExpected bool) {
	l.state = livenessIdle
	if isResponseExpected {
		l.state, l.deadline = livenessAwaiting, now.Add(probeDelay)
	}
}

func (l *liveness) getNextDeadline() clock.Instant {
	pingAt := l.lastSentAt.Add(idlePingInterval)
	if l.state == livenessIdle {
		return pingAt
	}
	return min(pingAt, l.deadline)
}

// checkLiveness acts on the connection's expired timeouts.
func (c *Client) checkLiveness() {
	if c.connection == nil {
		return
	}
	now, l := c.core.Now(), &c.connection.liveness
	if now.Sub(l.lastSentAt) >= idlePingInterval && !c.core.HasOutput() {
		c.core.SendPing()
	}
	if now < l.deadline {
		return
	}
	switch l.state {
	case livenessIdle:
	case livenessAwaiting:
		l.state, l.deadline = livenessProbing, now.Add(probeTimeout+2*min(l.roundTrip, probeTimeout))
		c.core.SendPing()
	case livenessProbing:
		l.state, l.deadline = livenessSuspect, now.Add(disconnectTimeout)
		c.startDialing()
	case livenessSuspect:
		c.dropConnection(fmt.Errorf("no response to PING for more than %s", disconnectTimeout))
	}
}
