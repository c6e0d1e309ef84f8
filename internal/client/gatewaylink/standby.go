package gatewaylink

import (
	"cmp"
	"math/rand/v2"
	"os"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
)

// These switches select the variants of journal/failover-time.md.
var (
	usesStandby    = os.Getenv("MERIDIAN_STANDBY") != ""
	pingDelay      = readDuration("MERIDIAN_PING_DELAY", 100*time.Millisecond)
	minPingTimeout = readDuration("MERIDIAN_PING_TIMEOUT", 150*time.Millisecond)
)

func readDuration(name string, defaultValue time.Duration) time.Duration {
	value, _ := time.ParseDuration(os.Getenv(name))
	return cmp.Or(value, defaultValue)
}

const standbyInterval = 2 * time.Second

// maintainStandby keeps an idle connection to a second gateway.
func (l *Link) maintainStandby() {
	d := &dialer{config: l.dialer.config, resolver: newAddressResolver(l.dialer.config)}
	for sleepUntil(l.lifetime, time.Now().Add(standbyInterval+rand.N(standbyInterval))) {
		l.mutex.Lock()
		standby := l.takeStandby()
		d.resolver.lastConnected = l.dialer.resolver.lastConnected
		l.mutex.Unlock()
		if standby == nil || !standby.exchangePing() {
			standby.closeSocket()
			standby, _ = d.dialAnyAddress(l.lifetime)
		}
		l.mutex.Lock()
		l.standby = standby
		l.mutex.Unlock()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.takeStandby().closeSocket()
}

// takeStandby requires the mutex.
func (l *Link) takeStandby() (standby *connection) {
	if standby, l.standby = l.standby, nil; standby != nil && standby.address.resolved == l.dialer.resolver.lastConnected.resolved {
		standby.closeSocket()
		return nil
	}
	return standby
}

func (c *connection) exchangePing() bool {
	_ = c.socket.SetDeadline(time.Now().Add(initialSilenceTimeout))
	defer func() { _ = c.socket.SetDeadline(time.Time{}) }()
	_, err := c.stream.Write(protocol.AppendFrame(nil, protocol.AppendItem(nil, &meridianv1.Request{Id: clientcore.HandshakeID, Operation: meridianv1.Operation_OPERATION_PING})))
	if err == nil {
		_, err = c.frames.ReadFrame()
	}
	return err == nil
}
