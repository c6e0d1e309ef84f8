package gateway

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// observedConn passes the result of its first Read to onFirstRead.
type observedConn struct {
	net.Conn
	onFirstRead func(data []byte)
}

func (c *observedConn) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data)
	if c.onFirstRead != nil {
		c.onFirstRead(bytes.Clone(data[:size]))
		c.onFirstRead = nil
	}
	return size, err
}

// performQueuedHandshake occupies every slot, starts a handshake, calls whileQueued
// once the gateway has reported that it is busy, and frees the slots.
func (f *fixture) performQueuedHandshake(whileQueued func(*net.TCPConn)) error {
	slots := f.gateway.handshakes.slots
	for range cap(slots) {
		<-slots
	}
	conn, err := net.Dial("tcp", f.gateway.Address().String())
	require.NoError(f.t, err)
	defer conn.Close()
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return tls.Client(&observedConn{conn, func(data []byte) {
		defer func() {
			for range cap(slots) {
				slots <- 0
			}
		}()
		require.Equal(f.t, []byte{handshakeRecordType}, data)
		whileQueued(conn.(*net.TCPConn))
	}}, f.issueCredentials("worker")).Handshake()
}

func TestQueuedHandshakeGetsFirstByteAndDelaysNoClient(t *testing.T) {
	f := startFixture(t, testTimeout)
	connected := f.connect("operator")
	require.NoError(t, f.performQueuedHandshake(func(*net.TCPConn) {
		requireStatus(t, connected.call(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING}), meridianv1.Status_STATUS_OK, "us-east")
	}))
}

func TestAbandonedHandshakeIsSkipped(t *testing.T) {
	err := startFixture(t, testTimeout).performQueuedHandshake(func(conn *net.TCPConn) { require.NoError(t, conn.CloseWrite()) })
	require.ErrorIs(t, err, io.ErrUnexpectedEOF, "the gateway must not compute a ServerHello")
}
