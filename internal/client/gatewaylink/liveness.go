package gatewaylink

import (
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// idlePingInterval keeps a connection from reaching the gateway's idle timeout.
	idlePingInterval = 2 * time.Second
	// probeDelay is the silence, while a response is expected, that causes a PING.
	probeDelay = 100 * time.Millisecond
	// minProbeTimeout is how long that PING may be unanswered before a new connection
	// is dialed. A gateway that has answered one slowly is busy: for busyDuration,
	// it gets twice that delay, up to maxProbeTimeout.
	minProbeTimeout = 150 * time.Millisecond
	maxProbeTimeout = 2 * time.Second
	busyDuration    = 5 * time.Second
	// disconnectTimeout is the further silence after which the connection is
	// closed although no new one has answered.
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
	// probedAt is when the state last became livenessProbing.
	probedAt clock.Instant
	// busyProbeTimeout replaces minProbeTimeout until busyUntil.
	busyProbeTimeout time.Duration
	busyUntil        clock.Instant
	// cancelDial, if set, ends the search for this connection's replacement.
	cancelDial func()
}

func (l *liveness) recordSend(now clock.Instant) {
	l.lastSentAt = now
	if l.state == livenessIdle {
		l.state, l.deadline = livenessAwaiting, now.Add(probeDelay)
	}
}

func (l *liveness) recordReceive(now clock.Instant, isResponseExpected bool) {
	if l.state >= livenessProbing {
		l.finishProbe(now)
	}
	l.state = livenessIdle
	if isResponseExpected {
		l.state, l.deadline = livenessAwaiting, now.Add(probeDelay)
	}
}

func (l *liveness) finishProbe(now clock.Instant) {
	if timeout := 2 * now.Sub(l.probedAt); timeout > minProbeTimeout {
		l.busyProbeTimeout, l.busyUntil = min(timeout, maxProbeTimeout), now.Add(busyDuration)
	}
	if l.cancelDial != nil {
		l.cancelDial()
		l.cancelDial = nil
	}
}

func (l *liveness) startProbe(now clock.Instant) {
	l.state, l.probedAt, l.deadline = livenessProbing, now, now.Add(minProbeTimeout)
	if now < l.busyUntil {
		l.deadline = now.Add(l.busyProbeTimeout)
	}
}

func (l *liveness) getNextDeadline() clock.Instant {
	pingAt := l.lastSentAt.Add(idlePingInterval)
	if l.state == livenessIdle {
		return pingAt
	}
	return min(pingAt, l.deadline)
}

// CheckLiveness acts on the connection's expired timeouts.
func (l *Link) CheckLiveness() {
	if l.connection == nil {
		return
	}
	now, health := l.core.Now(), &l.connection.liveness
	if now.Sub(health.lastSentAt) >= idlePingInterval && !l.core.HasOutput() {
		l.core.SendPing()
	}
	if now < health.deadline {
		return
	}
	switch health.state {
	case livenessIdle:
	case livenessAwaiting:
		health.startProbe(now)
		l.core.SendPing()
	case livenessProbing:
		health.state, health.deadline = livenessSuspect, now.Add(disconnectTimeout)
		l.startDialing()
	case livenessSuspect:
		l.dropConnection(fmt.Errorf("no response to PING for more than %s", disconnectTimeout))
	}
}
