package gatewaylink

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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

// The frame takes longer than answerTimeout, and the gateway answers no PING meanwhile.
func TestOnlyAStalledResponseFrameCausesAFailover(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const packetSize, packetCount = 1000, 500
		l := f.connectWithStandby()
		f.setState(0, gatewayFrozen)
		updateLink(l, func() {
			l.core.SendPing()
			l.Flush()
		})
		frame := protocol.AppendFrame(nil, protocol.AppendItem(nil, &meridianv1.Response{Message: strings.Repeat("a", packetSize*packetCount)}))
		for packet := range slices.Chunk(frame[:len(frame)-1], packetSize) {
			_, err := f.sockets[0][0].Write(packet)
			require.NoError(t, err)
			advanceLink(l, 10*time.Millisecond)
			f.requireGateways(l, "0 1")
		}
		advanceLink(l, pingDelay)
		advanceLink(l, standbyPingTimeout)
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
