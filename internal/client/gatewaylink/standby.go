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
	// minStandbyDelay leaves the processors to a failover, and lets a replaced connection become
	// the standby first. It doubles with each dial that gives no standby, up to maxStandbyDelay.
	minStandbyDelay = overlapDuration + 100*time.Millisecond
	maxStandbyDelay = 30 * time.Second
)

type standbyState struct {
	// connection is nil without a standby.
	connection *connection
	// isConfirmed is set once the gateway has answered that connection is a standby.
	isConfirmed, awaitsPong bool
	// timer starts the next PING or, without a connection, the next dial.
	timer *time.Timer
	// spread is the latest that a gateway has reported.
	spread time.Duration
	// delay is the least that preceded the previous dial, or 0 once that has given a standby.
	delay time.Duration
}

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
		l.scheduleStandbyStep(s.delay+rand.N(s.delay)+s.spread*time.Duration(digest[0])/256, l.dialStandby)
	}
}

func (l *Link) dialStandby() {
	if l.connection == nil { // The next connection schedules a dial.
		return
	}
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
	l.standby.connection, l.standby.isConfirmed, l.standby.awaitsPong = c, false, false
	l.startReader(c)
	l.scheduleStandbyStep(0, l.pingStandby)
	return true
}

func (l *Link) pingStandby() {
	if l.standby.awaitsPong {
		l.replaceStandby()
		return
	}
	c := l.standby.connection
	l.standby.awaitsPong = true
	l.scheduleStandbyStep(standbyPingInterval, l.pingStandby)
	c.pingMutex.Lock() // An activation that follows the release of l.mutex must also follow this write.
	l.mutex.Unlock()
	c.writePing(true)
	c.pingMutex.Unlock()
	l.mutex.Lock()
}

// writePing requires pingMutex. It leaves the report of a failure to the reader.
func (c *connection) writePing(isStandby bool) {
	ping := &meridianv1.Request{Id: clientcore.HandshakeID, Operation: meridianv1.Operation_OPERATION_PING, Standby: isStandby}
	if _, err := c.stream.Write(protocol.AppendFrame(nil, protocol.AppendItem(nil, ping))); err != nil {
		c.closeSocket()
	}
}

// handleStandbyInput takes the result of a read from a connection that is not in use. Before the first
// response with standby set, that may be the rest of the connection's earlier use.
func (l *Link) handleStandbyInput(c *connection, payload []byte, err error) (isOpen bool) {
	var frame meridianv1.ResponseFrame
	isStandby := c == l.standby.connection
	if err == nil && (isStandby || c.isActivating) {
		err = frame.UnmarshalVT(payload)
	}
	c.hasFailed = err != nil
	for _, response := range frame.Responses {
		switch {
		case response.Id > clientcore.HandshakeID:
		case response.Status != meridianv1.Status_STATUS_OK || response.GatewayDegraded:
			c.hasFailed = true
		case response.Standby && isStandby:
			l.standby.isConfirmed, l.standby.awaitsPong, l.standby.delay = true, false, 0
			l.standby.spread = clock.FromMilliseconds(response.StandbySpreadMs)
		case !response.Standby && c.isActivating && response.Id == clientcore.HandshakeID:
			c.isActivating = false
			c.activations <- response
		}
	}
	if c.hasFailed && isStandby {
		l.replaceStandby()
	} else if c.hasFailed {
		c.closeSocket()
	}
	return !c.hasFailed
}

// takeStandby returns the standby for activation if it is at endpoint, or if that is empty. Otherwise it returns nil.
func (l *Link) takeStandby(endpoint string) *connection {
	c := l.standby.connection
	if c == nil || !l.standby.isConfirmed || endpoint != "" && endpoint != c.address.endpoint && endpoint != c.address.resolved {
		return nil
	}
	l.standby.connection, c.isActivating = nil, true
	l.replaceStandby()
	return c
}

// activateStandby repeats the checks of a handshake, and closes c unless it passes them. The
// gateway's certificate may have been revoked, or have expired, since c was opened.
func (d *dialer) activateStandby(ctx context.Context, c *connection) (isUsable bool) {
	go func() {
		c.pingMutex.Lock()
		defer c.pingMutex.Unlock()
		c.writePing(false)
	}()
	stream, usesTLS := c.stream.(*tls.Conn)
	if !usesTLS || d.config.TLS.VerifyConnection == nil || d.config.TLS.VerifyConnection(stream.ConnectionState()) == nil {
		select {
		case pong, isOpen := <-c.activations:
			if isOpen {
				c.recordPong(pong)
				return true
			}
		case <-time.After(initialInactivityTimeout):
		case <-ctx.Done():
		}
	}
	c.closeSocket()
	return false
}
