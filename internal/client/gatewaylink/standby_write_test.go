package gatewaylink

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// preemptedConn returns from each Write only after the gateway has answered it.
type preemptedConn struct {
	net.Conn
	isWriting  atomic.Bool
	hasOverlap *atomic.Bool
}

func (c *preemptedConn) Write(data []byte) (int, error) {
	if c.isWriting.Swap(true) {
		c.hasOverlap.Store(true)
	}
	defer c.isWriting.Store(false)
	defer time.Sleep(10 * time.Millisecond)
	return c.Conn.Write(data)
}

// A netio.Socket allows one writer at a time, and a second one can panic.
func TestActivatedStandbyHasOneWriter(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var hasOverlap atomic.Bool
		f.config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := f.dialGateway(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &preemptedConn{Conn: socket, hasOverlap: &hasOverlap}, nil
		}
		l := f.connectWithStandby()
		f.setState(0, gatewayKilled)
		updateLink(l, func() {
			l.core.SendPing()
			l.Flush()
		})
		time.Sleep(100 * time.Millisecond)
		f.requireGateways(l, "1 -1")
		require.False(f.t, hasOverlap.Load())
	})
}
