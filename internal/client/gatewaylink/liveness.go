package gatewaylink

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// idlePingInterval keeps a connection from reaching the gateway's idle timeout.
	idlePingInterval = 2 * time.Second
	// pingDelay is the inactivity, while a response is expected, that causes a PING.
	pingDelay = 100 * time.Millisecond
	// minPingTimeout is how long that PING may be unanswered before a new connection
	// is dialed. A gateway that has answered one slowly is busy: for busyDuration,
	// it gets twice that delay, up to maxPingTimeout.
	minPingTimeout = 150 * time.Millisecond
	// standbyPingTimeout replaces minPingTimeout for the activation of a standby, which costs no handshake.
	standbyPingTimeout = 50 * time.Millisecond
	maxPingTimeout     = 2 * time.Second
	busyDuration       = 5 * time.Second
	// disconnectTimeout is the further inactivity after which the connection is
	// closed although no new one has answered.
	disconnectTimeout = 4 * time.Second
	// answerTimeout is how long pushed input can replace the answer to a request. A PING is sent after half of it.
	answerTimeout = 3 * time.Second
)

type livenessState uint8

const (
	livenessIdle     livenessState = iota // No response is expected.
	livenessAwaiting                      // A response is expected.
	livenessPinging                       // A PING was sent because none came.
	livenessSuspect                       // That PING is overdue.
)

// liveness detects a frozen gateway. Each timeout starts when the previous one
// is handled, so a pause of the client itself does not cause a failover.
type liveness struct {
	state livenessState
	// deadline ends state, unless that is livenessIdle.
	deadline   clock.Instant
	lastSentAt clock.Instant
	// unansweredSince is the time of the first request after the last answer, or 0. hasPingedForAnswer is reset with it.
	unansweredSince    clock.Instant
	hasPingedForAnswer bool
	// pingedAt is when the state last became livenessPinging.
	pingedAt clock.Instant
	// busyPingTimeout is the least timeout until busyUntil.
	busyPingTimeout time.Duration
	busyUntil       clock.Instant
	// cancelDial, if set, ends the search for this connection's replacement.
	cancelDial func()
	// finishProbe, if set, runs at the answer to the PING of Core.SendProbe.
	finishProbe func()
}

func (l *liveness) recordSend(now clock.Instant) {
	l.lastSentAt, l.unansweredSince = now, cmp.Or(l.unansweredSince, now)
	if l.state == livenessIdle {
		l.state, l.deadline = livenessAwaiting, now.Add(pingDelay)
	}
}

// recordReceive takes a frame. Without an answer, it does not show that requests reach the gateway.
func (l *liveness) recordReceive(now clock.Instant, hasAnswer, isResponseExpected bool) (needsPing bool) {
	if hasAnswer {
		l.unansweredSince, l.hasPingedForAnswer = 0, false
	}
	return l.recordInput(now, isResponseExpected)
}

// recordPartialFrame takes a part of a frame. That is no answer, because renewals wait behind the frame, and another gateway's link may be faster.
func (l *liveness) recordPartialFrame(now clock.Instant) (needsPing bool) {
	return l.recordInput(now, true)
}

func (l *liveness) recordInput(now clock.Instant, isResponseExpected bool) (needsPing bool) {
	switch answerDelay := now.Sub(cmp.Or(l.unansweredSince, now)); {
	case answerDelay >= answerTimeout/2 && !l.hasPingedForAnswer:
		l.hasPingedForAnswer, needsPing = true, true
	case answerDelay >= answerTimeout:
		return false
	}
	if l.state >= livenessPinging {
		l.finishPing(now)
	}
	l.state = livenessIdle
	if isResponseExpected || l.hasPingedForAnswer {
		l.state, l.deadline = livenessAwaiting, now.Add(pingDelay)
	}
	return needsPing
}

func (l *liveness) finishPing(now clock.Instant) {
	timeout := min(2*now.Sub(l.pingedAt), maxPingTimeout)
	if timeout > standbyPingTimeout && (timeout >= l.busyPingTimeout || now >= l.busyUntil) {
		l.busyPingTimeout, l.busyUntil = timeout, now.Add(busyDuration)
	}
	if l.cancelDial != nil {
		l.cancelDial()
		l.cancelDial = nil
	}
}

func (l *liveness) startPing(now clock.Instant, hasStandby bool) {
	timeout := minPingTimeout
	if hasStandby {
		timeout = standbyPingTimeout
	}
	if now < l.busyUntil {
		timeout = max(timeout, l.busyPingTimeout)
	}
	l.state, l.pingedAt, l.deadline = livenessPinging, now, now.Add(timeout)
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
	needsPing := l.connection.sequence.CheckTimeout(now)
	l.connection.sendDueRepeat(now)
	if health.state == livenessAwaiting && now >= health.deadline {
		health.startPing(now, l.standby.isReady())
		needsPing = true
	}
	if needsPing {
		l.sendStreamPing()
	}
	if now < health.deadline {
		return
	}
	switch health.state {
	case livenessIdle, livenessAwaiting:
	case livenessPinging:
		health.state, health.deadline = livenessSuspect, now.Add(disconnectTimeout)
		if dialAt := time.Now().Add(minPingTimeout - now.Sub(health.pingedAt)); dialAt.After(l.nextDialAt) {
			l.nextDialAt = dialAt
		}
		l.startDialing()
	case livenessSuspect:
		l.dropConnection(fmt.Errorf("no response to PING for more than %s", disconnectTimeout))
	}
}
