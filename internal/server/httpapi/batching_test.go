package httpapi

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func connectBatching(t *testing.T) (sender *batchingConn, receiver net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	receiver, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := batchingListener{listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = accepted.Close(), receiver.Close() })
	sender = accepted.(*batchingConn)
	sender.isBatching.Store(true)
	return sender, receiver
}

func TestBatchedWritesArriveInOrder(t *testing.T) {
	t.Parallel()
	sender, receiver := connectBatching(t)
	expected, random := make([]byte, 8<<20), rand.NewChaCha8([32]byte{})
	_, _ = random.Read(expected)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for remaining := bytes.NewBuffer(expected); err == nil && remaining.Len() > 0; {
			_, err = sender.Write(remaining.Next(1 << (random.Uint64() % 18)))
		}
		return err
	})
	received, err := io.ReadAll(io.LimitReader(receiver, int64(len(expected))))
	require.NoError(t, err)
	require.NoError(t, writer.Wait())
	require.True(t, bytes.Equal(expected, received))
}

func TestFullQueueBlocksUntilClose(t *testing.T) {
	t.Parallel()
	sender, _ := connectBatching(t)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for chunk := make([]byte, maxPendingSize); err == nil; {
			_, err = sender.Write(chunk)
		}
		return err
	})
	fullCount := 0
	polltest.WaitUntil(t, time.Minute, func() bool {
		sender.mutex.Lock()
		defer sender.mutex.Unlock()
		if sender.pending != nil {
			require.Equal(t, maxPendingSize, sender.pending.Len())
			fullCount++
		}
		return fullCount == 10
	})
	require.NoError(t, sender.Close())
	require.ErrorIs(t, writer.Wait(), net.ErrClosed)
}
