// Package floor is a null pipeline: Meridian's hops and syncs with no lock service.
// Its latency under a load is the floor for Meridian's on the same machines.
//
// A request goes from a client to a gateway, in a batch to the leader, and in a
// log entry to the followers. It is answered once a majority has synced the entry.
// Messages have about the size of Meridian's and no content. Every connection
// answers in order, so they need no IDs. There is no TLS, lock table, renewal,
// heartbeat or retry.
package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

const (
	// clientMessageSize is the payload of a client's request and of its response.
	clientMessageSize = 88
	// requestSize and responseSize are the bytes per request between servers.
	requestSize  = 68
	responseSize = 22

	headerSize       = 4
	clientBufferSize = 1 << 10
	peerBufferSize   = 1 << 20
	redialDelay      = 20 * time.Millisecond
)

func encodeFrame(size int) []byte {
	encoded := make([]byte, headerSize+size)
	binary.LittleEndian.PutUint32(encoded, uint32(size))
	return encoded
}

// writeFrame sends size bytes of payload. The reader of connection reports a failure.
func writeFrame(connection net.Conn, size int) {
	if _, err := connection.Write(encodeFrame(size)); err != nil {
		connection.Close()
	}
}

// readFrames calls handleFrame with the size of each payload, until connection
// fails or ctx ends. It closes connection.
func readFrames(ctx context.Context, connection net.Conn, bufferSize int, handleFrame func(size int)) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	reader, header := bufio.NewReaderSize(connection, bufferSize), make([]byte, headerSize)
	for {
		size, err := io.ReadFull(reader, header)
		if err == nil {
			size, err = reader.Discard(int(binary.LittleEndian.Uint32(header)))
		}
		if err != nil {
			return fmt.Errorf("read from %s: %w", connection.RemoteAddr(), err)
		}
		handleFrame(size)
	}
}

// dialUntilConnected lets the pipeline's processes start in any order.
func dialUntilConnected(ctx context.Context, address string) (net.Conn, error) {
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return netio.WrapConn(connection), nil
		}
		if !load.SleepUntil(ctx, time.Now().Add(redialDelay)) {
			return nil, err
		}
	}
}

// serveFrames reads the frames of each connection that listener accepts, and
// returns the first error of tasks once all have ended. ctx must be that of tasks.
func serveFrames(ctx context.Context, tasks *errgroup.Group, listener net.Listener, handleFrame func(frame)) error {
	tasks.Go(func() error {
		return acceptConnections(ctx, listener, func(accepted net.Conn) error {
			sender := netio.WrapConn(accepted)
			tasks.Go(func() error {
				_ = readFrames(ctx, sender, peerBufferSize, func(size int) { handleFrame(frame{sender, size}) }) // A sender may disconnect.
				return nil
			})
			return nil
		})
	})
	return tasks.Wait()
}

// acceptConnections closes listener when ctx ends.
func acceptConnections(ctx context.Context, listener net.Listener, addConnection func(net.Conn) error) error {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		accepted, err := listener.Accept()
		if err == nil {
			err = addConnection(accepted)
		}
		if err != nil {
			return err
		}
	}
}
