package netio

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fixture is a detached socket in a poller, and the other end of its connection.
type fixture struct {
	poller     *Poller
	socket     *DetachedSocket
	descriptor int
	remote     net.Conn
}

func newFixture(t *testing.T) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	remote, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket := &DetachedSocket{}
	require.NoError(t, socket.Adopt(accepted.(*net.TCPConn)))
	descriptor := socket.Descriptor()
	poller, err := NewPoller()
	require.NoError(t, err)
	require.NoError(t, poller.Add(descriptor))
	t.Cleanup(func() {
		poller.Close()
		socket.Close()
		_ = remote.Close()
	})
	return &fixture{poller, socket, descriptor, remote}
}

func (f *fixture) waitUntilReadable(t *testing.T) {
	descriptors, err := f.poller.Wait()
	require.NoError(t, err)
	require.Equal(t, []int{f.descriptor}, descriptors)
}

func (f *fixture) readSocket(buffer []byte) (int, error) {
	if err := f.socket.Receive(make([]byte, len(buffer))); err != nil {
		return 0, err
	}
	return f.socket.Read(buffer)
}

// Each echo races with the arming of the poller, and is read in two parts.
func TestWaitMissesNoInput(t *testing.T) {
	f, buffer := newFixture(t), make([]byte, 1)
	go func() { _, _ = io.Copy(f.remote, f.remote) }()
	for round := range 500 {
		_, err := f.readSocket(buffer)
		require.ErrorIs(t, err, ErrWouldBlock)
		_, err = f.socket.TryWrite([]byte("ab"))
		require.NoError(t, err)
		if round%2 == 0 {
			time.Sleep(time.Microsecond)
		}
		for _, expected := range []string{"a", "b"} {
			f.waitUntilReadable(t)
			count, err := f.readSocket(buffer)
			require.NoError(t, err)
			require.Equal(t, expected, string(buffer[:count]))
		}
	}
	require.NoError(t, f.remote.Close())
	f.waitUntilReadable(t)
	_, err := f.readSocket(buffer)
	require.ErrorIs(t, err, io.EOF)
}

func TestRemovedSocketIsIgnoredUntilInterruptEndsWait(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.remote.Close())
	f.waitUntilReadable(t)
	require.NoError(t, f.poller.Remove(f.descriptor))
	time.AfterFunc(10*time.Millisecond, f.poller.Interrupt)
	_, err := f.poller.Wait()
	require.Error(t, err)
}

func TestTryWriteReturnsExactlyTheUnsentBytes(t *testing.T) {
	f, data := newFixture(t), bytes.Repeat([]byte("0123456"), 8<<20)
	rest, err := f.socket.TryWrite(data)
	require.NoError(t, err)
	require.NotEmpty(t, rest)
	received := make([]byte, len(data)-len(rest))
	_, err = io.ReadFull(f.remote, received)
	require.NoError(t, err)
	_, err = f.socket.TryWrite([]byte("x"))
	require.NoError(t, err)
	next := make([]byte, 1)
	_, err = io.ReadFull(f.remote, next)
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(data, received))
	require.Equal(t, "x", string(next))
}

func TestClosedSocketDoesNotUseItsDescriptor(t *testing.T) {
	closed := newFixture(t).socket
	closed.Close()
	f := newFixture(t)
	closed.descriptor = f.descriptor // As if the kernel had reused the number.

	_, err := closed.TryWrite([]byte("a"))
	require.ErrorIs(t, err, net.ErrClosed)
	closed.ShutDown()
	closed.Close()

	_, err = f.socket.TryWrite([]byte("b"))
	require.NoError(t, err)
	f.socket.ShutDown()
	received, err := io.ReadAll(f.remote)
	require.NoError(t, err)
	require.Equal(t, "b", string(received))
}
