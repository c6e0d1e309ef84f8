package netio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// openSmallBufferConnection also returns more random data than the connection can buffer.
func openSmallBufferConnection(t *testing.T) (sender, receiver net.Conn, data []byte) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	receiver, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { receiver.Close() })
	require.NoError(t, sender.(*net.TCPConn).SetWriteBuffer(64<<10))

	data = make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return sender, receiver, data
}

func TestNextWriteSendsWhatTryWriteThroughLeft(t *testing.T) {
	sender, receiver, expected := openSmallBufferConnection(t)
	conn := WrapConn(sender).(*Conn)
	require.True(t, conn.TryWriteThrough(conn, expected[:100]))
	require.False(t, conn.TryWriteThrough(conn, expected[100:2<<20]))
	require.False(t, conn.TryWriteThrough(conn, expected[2<<20:3<<20]))
	go func() {
		defer conn.Close()
		_, _ = conn.Write(expected[3<<20:])
	}()
	actual, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestWrapConnCompletesPartialWrite(t *testing.T) {
	sender, receiver, expected := openSmallBufferConnection(t)
	writtenCount := make(chan int, 1)
	go func() {
		defer sender.Close()
		count, _ := WrapConn(sender).Write(expected)
		writtenCount <- count
	}()
	actual, err := io.ReadAll(WrapConn(receiver))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.Equal(t, len(expected), <-writtenCount)

	_, err = WrapConn(sender).Write(expected)
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestWrapConnKeepsCustomConn(t *testing.T) {
	custom := &struct{ *net.TCPConn }{}
	require.Same(t, custom, WrapConn(custom))
}
