package gatewaylink

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// A standby is an idle connection to a second gateway. With it, a failover takes one
// round trip and no handshake (docs/design/protocol.md#standby-connections).

const (
	// standbyPingInterval is half of the gateway's idle timeout. It is also the timeout of a PING.
	standbyPingInterval = 5 * time.Second
	// A standby stays ready for pongTimeout after a further PING. Otherwise each failover would find some clients between a PING and its answer.
	pongTimeout = time.Second
	// standbyPingStep separates the instants at which quiet clients with the default TTL renew.
	standbyPingStep = 100 * time.Millisecond
	// minStandbyDelay leaves the processors to a failover, and lets a replaced connection become
	// the standby first. It doubles with each dial that gives no standby, up to maxStandbyDelay.
	minStandbyDelay = overlapDuration + 100*time.Millisecond
	maxStandbyDelay = 30 * time.Second
	// A dial is postponed unless a PING on the connection in use is answered within 1/probeTimeoutDivisor
	// of its delay. A slow answer may mean overload, which handshakes would add to. The delay doubles, so a distant client dials too.
	probeTimeoutDivisor = 50
	// A standby outlasts its gateway's degradation for maxDegradedPongCount PINGs, for the same reason.
	maxDegradedPongCount = 6
)

type standbyState struct {
	// connection is nil without a standby.
	connection *connection
	// readyUntil is 0 before the connection's first answer, and clock.Never while the last PING is answered.
	readyUntil clock.Instant
	// degradedPongCount counts consecutive answers.
	degradedPongCount int
	// timer starts the next PING or, without a connection, the next dial.
	timer *time.Timer
	// spread is the latest that a gateway has reported.
	spread time.Duration
	// delay is the least that preceded the previous dial, or 0 once that has given a standby.
	delay time.Duration
}

func (s *standbyState) isReady() bool { return s.connection != nil && clock.Now() < s.readyUntil }

// usesStandby is false if a host agent is listed, because every failover must first try that.
func (l *Link) usesStandby() bool {
	return l.lifetime.Err() == nil && l.standby.spread > 0 &&
		!slices.ContainsFunc(l.dialer.config.Endpoints, func(endpoint string) bool { return gatewayAddress{endpoint: endpoint}.isLocal() })
}

// reviewStandby follows the adoption of current.
func (l *Link) reviewStandby(current *connection) {
	l.standby.spread = current.standbySpread
	if standby := l.standby.connection; standby == nil || standby.address.resolved == l.lastConnected {
		l.standby.delay = 0
		l.replaceStandby()
	}
}

// scheduleStandbyStep replaces the timer. step runs with the mutex held, and may release it meanwhile.
func (l *Link) scheduleStandbyStep(delay time.Duration, step func()) {
	l.stopStandbyTimer()
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.standby.timer == timer {
			step()
		}
	})
	l.standby.timer = timer
}

func (l *Link) stopStandbyTimer() {
	if l.standby.timer != nil {
		l.standby.timer.Stop()
		l.standby.timer = nil
	}
}

func (l *Link) closeStandby() {
	l.stopStandbyTimer()
	l.standby.connection.closeSocket()
	l.standby.connection = nil
}

// replaceStandby closes the standby, if any, and schedules a dial. The host ID selects the
// part of the spread, so that a machine's clients dial at about one time and find the same gateway.
func (l *Link) replaceStandby() {
	if l.closeStandby(); l.usesStandby() {
		s, digest := &l.standby, sha256.Sum256([]byte(l.dialer.config.HostID))
		s.delay = min(max(2*s.delay, minStandbyDelay), maxStandbyDelay)
		l.scheduleStandbyStep(s.delay+rand.N(s.delay)+s.spread*time.Duration(digest[0])/256, l.probeConnection)
	}
}

func (l *Link) probeConnection() {
	c := l.connection
	if c == nil { // The next connection schedules a dial.
		return
	}
	timer, deadline := l.standby.timer, time.Now().Add(l.standby.delay/probeTimeoutDivisor)
	c.liveness.finishProbe = func() {
		switch {
		case l.standby.timer != timer:
		case time.Now().After(deadline):
			l.replaceStandby()
		default:
			l.scheduleStandbyStep(0, l.dialStandby)
		}
	}
	l.core.SendProbe()
	l.hooks.FinishUpdate()
}

func (l *Link) dialStandby() {
	timer, search := l.standby.timer, pass{excludedAddress: l.lastConnected}
	l.mutex.Unlock()
	next, _ := search.run(l.lifetime, l.dialer, l.dialer.resolver)
	l.mutex.Lock()
	if !l.offerStandby(next) && l.standby.timer == timer {
		l.replaceStandby()
	}
}

// retireConnection follows the overlap with the next connection. A host agent's
// connection cannot become a standby, because its PING would belong to a stream.
func (l *Link) retireConnection(c *connection) {
	if l.dialer.requiredCapability == protocol.StreamsCapability || c.hasWriter {
		c.closeSocket()
	} else {
		l.offerStandby(c)
	}
}

// offerStandby makes c the standby, or closes it. c may be nil.
func (l *Link) offerStandby(c *connection) (isAccepted bool) {
	if c == nil || c.hasFailed || c.standbySpread == 0 || c.address.resolved == l.lastConnected || l.standby.connection != nil || !l.usesStandby() {
		c.closeSocket()
		return false
	}
	l.standby.connection, l.standby.readyUntil, l.standby.degradedPongCount, c.activation = c, 0, 0, nil
	l.startReader(c)
	l.pingStandby()
	return true
}

func (l *Link) pingStandby() {
	l.standby.readyUntil = min(l.standby.readyUntil, clock.Now().Add(pongTimeout))
	l.standby.connection.startPing(true)
	l.scheduleStandbyStep(l.getStandbyPingDelay(), func() {
		if l.standby.readyUntil == clock.Never && l.standby.degradedPongCount < maxDegradedPongCount {
			l.pingStandby()
		} else {
			l.replaceStandby()
		}
	})
}

// getStandbyPingDelay puts the next PING a whole number of steps after the last request. If that was a
// quiet client's renewal, the PING shares a gateway's wake-up with other clients' (journal/renewal-cost.md).
func (l *Link) getStandbyPingDelay() time.Duration {
	if l.connection == nil {
		return standbyPingInterval
	}
	return standbyPingInterval - clock.Now().Sub(l.connection.liveness.lastSentAt)%standbyPingStep
}

// startPing writes a PING after the earlier ones, and leaves the report of a failure to the reader.
// The result is closed once all those writes have returned. The caller holds the mutex.
func (c *connection) startPing(isStandby bool) <-chan struct{} {
	frames := c.encodeStreamRequest(&meridianv1.Request{Id: clientcore.HandshakeID, Operation: meridianv1.Operation_OPERATION_PING, Standby: isStandby})
	previous, written := c.pingWritten, make(chan struct{})
	c.pingWritten = written
	go func() {
		defer close(written)
		if previous != nil {
			<-previous
		}
		if _, err := c.stream.Write(frames); err != nil {
			c.closeSocket()
		}
	}()
	return written
}

// handleStandbyInput takes the result of a read from a connection that is not in use. Before the first
// response with standby set, that may be the rest of the connection's earlier use.
func (l *Link) handleStandbyInput(c *connection, payload []byte, err error) (isOpen bool) {
	var frame meridianv1.ResponseFrame
	isStandby := c == l.standby.connection
	if err == nil && (isStandby || c.activation != nil) {
		err = frame.UnmarshalVT(payload)
	}
	c.hasFailed = err != nil
	for _, response := range frame.Responses {
		switch {
		case response.Id > clientcore.HandshakeID:
		case response.Status != meridianv1.Status_STATUS_OK:
			c.hasFailed = true
		case response.Standby && isStandby:
			l.standby.recordPong(response)
		case !response.Standby && response.Id == clientcore.HandshakeID:
			c.finishActivation(response)
		}
	}
	if c.hasFailed && isStandby {
		l.replaceStandby()
	} else if c.hasFailed {
		c.closeSocket()
		c.finishActivation(nil)
	}
	return !c.hasFailed
}

func (s *standbyState) recordPong(pong *meridianv1.Response) {
	s.readyUntil, s.delay, s.spread = clock.Never, 0, clock.FromMilliseconds(pong.StandbySpreadMs)
	if s.degradedPongCount++; !pong.GatewayDegraded {
		s.degradedPongCount = 0
	}
}

// finishActivation does nothing unless one is in progress. pong is nil after a failure.
func (c *connection) finishActivation(pong *meridianv1.Response) {
	if c.activation != nil {
		c.activation <- pong
		c.activation = nil
	}
}

// activateStandby returns the standby for use, if it is ready, is at endpoint or that is empty, and passes the checks of a
// handshake again. tried is its address, or "" if there was none to try. The mutex is released meanwhile.
func (l *Link) activateStandby(ctx context.Context, endpoint string) (activated *connection, tried string) {
	c := l.standby.connection
	if !l.standby.isReady() || endpoint != "" && endpoint != c.address.endpoint && endpoint != c.address.resolved {
		return nil, ""
	}
	activation := make(chan *meridianv1.Response, 1)
	l.standby.connection, c.activation = nil, activation
	l.replaceStandby()
	written := c.startPing(false)
	l.endUpdate()

	var pong *meridianv1.Response
	isTrusted := l.dialer.isStillTrusted(c)
	if isTrusted {
		pong = waitForActivation(ctx, written, activation)
	}

	l.mutex.Lock()
	switch {
	case !isTrusted:
		c.closeSocket()
	case pong == nil || pong.GatewayDegraded || c.hasFailed:
		l.offerStandby(c) // Overload must cost no handshake.
	default:
		c.recordPong(pong)
		activated = c
	}
	return activated, c.address.resolved
}

// waitForActivation returns the answer to the PING, or nil. That can arrive before the
// write has returned, and a socket allows only one writer at a time.
func waitForActivation(ctx context.Context, written <-chan struct{}, activation <-chan *meridianv1.Response) *meridianv1.Response {
	ctx, cancel := context.WithTimeout(ctx, initialInactivityTimeout)
	defer cancel()
	select {
	case <-written:
	case <-ctx.Done():
		return nil
	}
	select {
	case pong := <-activation:
		return pong
	case <-ctx.Done():
		return nil
	}
}

// isStillTrusted is false if the gateway's certificate has been revoked, or has expired, since the handshake of c.
func (d *dialer) isStillTrusted(c *connection) bool {
	stream, usesTLS := c.stream.(*tls.Conn)
	return !usesTLS || d.config.TLS.VerifyConnection == nil || d.config.TLS.VerifyConnection(stream.ConnectionState()) == nil
}
