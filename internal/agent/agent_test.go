package agent

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/client/gatewaylink"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testserver"
)

const testTimeout = time.Minute

// fixture is an agent in front of a one-node cluster.
type fixture struct {
	t          testing.TB
	ctx        context.Context
	agent      *Agent
	socketPath string
	goroutines sync.WaitGroup
}

func newSocketPath(t testing.TB) string {
	directory, err := os.MkdirTemp("", "agent") //nolint:usetesting // The path of t.TempDir can be too long for a socket.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "socket")
}

func newFixture(t testing.TB) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	f := &fixture{t: t, ctx: ctx, socketPath: newSocketPath(t)}
	t.Cleanup(f.goroutines.Wait)
	t.Cleanup(cancel)
	return f
}

func startFixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.startAgent(f.startServer())
	return f
}

func (f *fixture) startServer() (endpoint string) {
	endpoints := make(chan string, 1)
	f.goroutines.Go(func() {
		defer close(endpoints)
		options := testserver.Options{Namespaces: []string{"test"}, Logger: slog.New(slog.DiscardHandler)}
		assert.NoError(f.t, testserver.Run(f.ctx, options, func(description testserver.Description) error {
			endpoints <- description.Endpoint
			return nil
		}))
	})
	return <-endpoints
}

func (f *fixture) startAgent(endpoints ...string) {
	listener, err := Listen(f.socketPath, "")
	require.NoError(f.t, err)
	f.agent, err = New(gatewaylink.Config{Endpoints: endpoints}, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	f.goroutines.Go(func() { assert.NoError(f.t, f.agent.Serve(f.ctx, listener)) })
}

func (f *fixture) openSession(options ...client.SessionOption) *client.Session {
	connection, err := client.Connect(f.ctx, client.Config{Endpoints: []string{"unix:" + f.socketPath}}, client.WithWaitForAvailability())
	require.NoError(f.t, err)
	f.goroutines.Go(func() {
		<-f.ctx.Done()
		_ = connection.Close()
	})
	session, err := connection.NewSession(options...)
	require.NoError(f.t, err)
	return session
}

func (f *fixture) holdLock(name string) *client.Grant {
	grant, err := f.openSession(client.WithTTL(4*time.Second)).Acquire(f.ctx, "test/"+name)
	require.NoError(f.t, err)
	return grant
}

func (f *fixture) dialSocket() net.Conn {
	socket, err := net.Dial("unix", f.socketPath)
	require.NoError(f.t, err)
	context.AfterFunc(f.ctx, func() { socket.Close() })
	return socket
}

func encodeStream(requests ...*meridianv1.Request) []byte {
	data := protocol.AppendPreface(nil, protocol.ClientMagic)
	for _, request := range requests {
		data = protocol.AppendFrame(data, protocol.AppendItem(nil, request))
	}
	return data
}

func newPing(id uint64, valueSize int) *meridianv1.Request {
	return &meridianv1.Request{Id: id, Operation: meridianv1.Operation_OPERATION_PING, Value: make([]byte, valueSize)}
}

func readResponseIDs(t *testing.T, socket net.Conn, count int) (ids []uint64) {
	require.NoError(t, protocol.ReadPreface(socket, protocol.ClientMagic))
	for frames := protocol.NewFrameReader(socket, protocol.MaxFrameSize); len(ids) < count; {
		payload, err := frames.ReadFrame()
		require.NoError(t, err)
		var frame meridianv1.ResponseFrame
		require.NoError(t, frame.UnmarshalVT(payload))
		for _, response := range frame.Responses {
			ids = append(ids, response.Id)
		}
	}
	return ids
}

func TestFramesOfAnySizeAndFragmentationArriveInOrder(t *testing.T) {
	f := startFixture(t)
	data := encodeStream(newPing(1, 0), newPing(2, readSize), newPing(3, 0), newPing(4, 3*readSize), newPing(5, 2*readSize), newPing(6, 0))
	for _, fragmentSize := range []int{3, 1000, len(data)} {
		socket := f.dialSocket()
		for rest := data; len(rest) > 0; rest = rest[min(fragmentSize, len(rest)):] {
			_, err := socket.Write(rest[:min(fragmentSize, len(rest))])
			require.NoError(t, err)
		}
		require.Equal(t, []uint64{1, 2, 3, 4, 5, 6}, readResponseIDs(t, socket, 6))
	}
}

func TestSlowReaderGetsEveryResponse(t *testing.T) {
	const requestCount = 50_000
	socket := startFixture(t).dialSocket()
	_, err := socket.Write(protocol.AppendFrame(encodeStream(), bytes.Repeat(protocol.AppendItem(nil, newPing(1, 0)), requestCount)))
	require.NoError(t, err)
	time.Sleep(time.Second) // The responses fill the socket's buffer.
	require.Len(t, readResponseIDs(t, socket, requestCount), requestCount)
}

func TestOversizedFrameIsRejectedWithItsCause(t *testing.T) {
	socket := startFixture(t).dialSocket()
	_, err := socket.Write(append(encodeStream(), 0xff, 0xff, 0xff, 0xff))
	require.NoError(t, err)
	reply, _ := io.ReadAll(socket)
	require.Contains(t, string(reply), "frame too large")
}

func getHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestLargeRequestsOnManyConnectionsCostNoLockAndLittleMemory(t *testing.T) {
	f := startFixture(t)
	grant, data := f.holdLock("held"), encodeStream(newPing(1, 1_000_000))
	initialSize := getHeapSize()
	for range 200 {
		socket := f.dialSocket()
		f.goroutines.Go(func() { _, _ = io.Copy(io.Discard, socket) })
		f.goroutines.Go(func() {
			for _, err := socket.Write(data); err == nil; {
				_, err = socket.Write(data[protocol.PrefaceSize:])
			}
		})
	}
	time.Sleep(5 * time.Second)
	assert.True(t, grant.Valid())
	assert.Less(t, getHeapSize()-initialSize, 64<<20)
}

func TestReconnectLoopUsesBoundedDescriptors(t *testing.T) {
	f := startFixture(t)
	grant := f.holdLock("held")
	var reply []byte
	for range maxConnectionsPerProcess {
		f.dialSocket()
	}
	for range 500 {
		socket := f.dialSocket()
		reply, _ = io.ReadAll(socket)
		socket.Close()
	}
	require.Contains(t, string(reply), "must not have more than")
	descriptors, err := os.ReadDir("/dev/fd")
	require.NoError(t, err)
	require.Less(t, len(descriptors), 2*maxConnectionsPerProcess+100, "both ends of each open connection are in this process")
	require.NoError(t, grant.Release(f.ctx))
}

func TestClosedListenerLeavesTheSocketOfItsSuccessor(t *testing.T) {
	path := newSocketPath(t)
	first, err := Listen(path, "")
	require.NoError(t, err)
	_, err = Listen(path, "")
	require.ErrorIs(t, err, ErrSocketInUse)
	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	second, err := Listen(path, "")
	require.NoError(t, err)

	first.Close()
	require.FileExists(t, path)
	second.Close()
	require.NoFileExists(t, path)
}
