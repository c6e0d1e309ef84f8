package gatewaylink

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// slowConn writes 10 Mbit/s.
type slowConn struct{ net.Conn }

func (c slowConn) Write(data []byte) (count int, err error) {
	for packet := range slices.Chunk(data, 1250) {
		time.Sleep(time.Millisecond)
		size, err := c.Conn.Write(packet)
		if count += size; err != nil {
			return count, err
		}
	}
	return count, nil
}

// A gateway answers no request of an incomplete frame, and a new connection would send the whole burst again.
func TestBurstOnASlowUplinkCausesNoFailover(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const requestCount = 200_000
		f.config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := f.dialGateway(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return slowConn{socket}, nil
		}
		l := f.connectWithStandby()
		updateLink(l, func() {
			for range requestCount {
				l.core.SendPing()
			}
			l.Flush()
		})
		for range 200 {
			advanceLink(l, 10*time.Millisecond)
		}
		f.requireGateways(l, "0 1")
		require.Len(t, f.listHandshakes(), 2)
	})
}

// startResponseFrame sends a PING, for which gateway 0 starts a frame that never ends. It answers no PING meanwhile.
// continueFrame sends one further byte every 10 ms for duration, or until the link closes the socket.
func (f *fixture) startResponseFrame(l *Link) (continueFrame func(duration time.Duration)) {
	f.setState(0, gatewayFrozen)
	updateLink(l, func() {
		l.core.SendPing()
		l.Flush()
	})
	socket := f.sockets[0][0]
	_, err := socket.Write(protocol.AppendFrame(nil, make([]byte, 1000))[:protocol.FrameHeaderSize])
	require.NoError(f.t, err)
	return func(duration time.Duration) {
		for range duration / (10 * time.Millisecond) {
			if _, err := socket.Write([]byte{0}); err != nil {
				return
			}
			synctest.Wait()
			advanceLink(l, 10*time.Millisecond)
		}
	}
}

func TestResponseFrameCausesAFailoverOnceItStalls(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.connectWithStandby()
		f.startResponseFrame(l)(answerTimeout - pingDelay)
		f.requireGateways(l, "0 1")
		advanceLink(l, pingDelay)
		advanceLink(l, standbyPingTimeout)
		f.requireGateways(l, "1 -1")
	})
}

// The responses to renewals are behind the frame, and the link to the standby is fast.
func TestSlowResponseFrameCausesAFailoverAfterTheAnswerTimeout(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.connectWithStandby()
		f.startResponseFrame(l)(answerTimeout + 2*pingDelay)
		f.requireGateways(l, "1 -1")
	})
}

func TestPartsOfPushedFramesReplaceNoAnswer(t *testing.T) {
	var health liveness
	sentAt := clock.Instant(time.Hour)
	health.recordSend(sentAt)
	for now := sentAt; now < sentAt.Add(2*answerTimeout); now = now.Add(pingDelay / 2) {
		health.recordPartialFrame(now)
		health.recordReceive(now, false, true)
	}
	require.Less(t, health.deadline, sentAt.Add(answerTimeout+pingDelay))
}
