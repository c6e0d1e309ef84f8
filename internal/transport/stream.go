package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/transport/datagram"
)

const (
	// targetWriteSize is the size at which a batch of messages is complete.
	targetWriteSize = 256 << 10
	// maxSocketBatchSize bounds the TLS records that wait for one system call.
	maxSocketBatchSize = 2 * targetWriteSize
	// readAheadSize is the buffer below TLS on incoming data and bulk connections.
	readAheadSize = 128 << 10
	// maxPooledBufferSize keeps the buffers of snapshots out of bufferPool.
	maxPooledBufferSize = 8 << 20
)

// bufferPool shares write buffers, so that idle connections hold none.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferSize {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}

// allocateResidentBuffer returns an empty buffer whose pages are mapped. Otherwise
// their page faults happen inside one copy, which the runtime cannot preempt, and a
// garbage collection stops the process until it ends.
func allocateResidentBuffer(capacity int) []byte {
	buffer := make([]byte, capacity)
	for page := range slices.Chunk(buffer, os.Getpagesize()) {
		page[0] = 0
	}
	return buffer[:0]
}

// stream is a TCP connection with optional TLS. It allows one reader and one writer.
type stream struct {
	// peerProcessID is set by the handshake.
	peerProcessID string
	// secret is set on a control connection between regions.
	secret *datagram.Secret
	// roundTrip is what the dialler measured in the handshake, up to maxHealthyRoundTrip.
	roundTrip time.Duration

	socket *batchingSocket
	// tls is nil for plaintext.
	tls *tls.Conn
	// frames reads from the stream.
	frames *protocol.FrameReader
	// afterRead, if set, runs each time bytes arrive.
	afterRead      func()
	releaseContext func() bool
	// stopWatchingPeer is nil until a TLS handshake has completed.
	stopWatchingPeer func() bool
}

// newStream returns a stream that closes when ctx ends.
func newStream(ctx context.Context, socket net.Conn) *stream {
	direct, err := netio.NewSocket(socket.(*net.TCPConn))
	if err != nil {
		panic(err) // SyscallConn fails only for a nil connection.
	}
	s := &stream{socket: &batchingSocket{Conn: socket, direct: direct, reader: direct}}
	s.frames = protocol.NewFrameReader(s, maxHandshakeFrameSize)
	s.setContext(ctx)
	return s
}

// setContext replaces the context whose end closes the stream.
func (s *stream) setContext(ctx context.Context) {
	if s.releaseContext != nil {
		s.releaseContext()
	}
	s.releaseContext = context.AfterFunc(ctx, func() { s.socket.Close() })
}

// startTLS adds TLS, with tls.Client or tls.Server as wrapSocket. The stream closes
// once credentials no longer accept the certificate of the peer.
func (s *stream) startTLS(wrapSocket func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, credentials *pki.Credentials) (err error) {
	config.DynamicRecordSizingDisabled = true
	s.tls = wrapSocket(s.socket, config)
	if err := s.tls.Handshake(); err != nil {
		return err
	}
	s.stopWatchingPeer, err = credentials.WatchPeer(s.tls.ConnectionState(), func() { s.socket.Close() })
	return err
}

// enableReadAhead lets one system call read many TLS records or frames.
func (s *stream) enableReadAhead() {
	s.socket.reader = bufio.NewReaderSize(s.socket.direct, readAheadSize)
}

func (s *stream) Read(buffer []byte) (count int, err error) {
	if s.tls != nil {
		count, err = s.tls.Read(buffer)
	} else {
		count, err = s.socket.Read(buffer)
	}
	if count > 0 && s.afterRead != nil {
		s.afterRead()
	}
	return count, err
}

// writeAll makes one system call for each maxSocketBatchSize bytes.
func (s *stream) writeAll(data []byte) error {
	if err := s.addToBatch(data); err != nil {
		return err
	}
	return s.socket.endBatch()
}

// tryWrite never blocks, if data is much smaller than maxSocketBatchSize. If it
// reports false, the next write must be writeAll, which also reports any error.
func (s *stream) tryWrite(data []byte) (isComplete bool) {
	return s.addToBatch(data) == nil && s.socket.tryEndBatch()
}

func (s *stream) addToBatch(data []byte) (err error) {
	s.socket.beginBatch()
	if s.tls != nil {
		_, err = s.tls.Write(data)
	} else {
		_, err = s.socket.Write(data)
	}
	return err
}

// close omits the TLS closure alert, which could block. Framing detects truncation.
func (s *stream) close() {
	if s.stopWatchingPeer != nil {
		s.stopWatchingPeer()
	}
	s.releaseContext()
	s.socket.Close()
}

// batchingSocket joins the writes of crypto/tls, which makes one for each 16 KiB record.
type batchingSocket struct {
	net.Conn
	exitPriority netio.ExitPriority
	direct       *netio.Socket
	reader       io.Reader
	// mutex guards batch, because crypto/tls also writes alerts while it reads.
	mutex sync.Mutex
	// batch is nil outside beginBatch and endBatch.
	batch *[]byte
}

func (s *batchingSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	if *s.batch = append(*s.batch, data...); len(*s.batch) < maxSocketBatchSize {
		return len(data), nil
	}
	return len(data), s.flushLocked()
}

func (s *batchingSocket) beginBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		s.batch = acquireBuffer()
	}
}

// tryEndBatch leaves in the batch what the socket does not accept at once.
func (s *batchingSocket) tryEndBatch() (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if rest, _ := s.direct.TryWrite(*s.batch); len(rest) > 0 {
		*s.batch = append((*s.batch)[:0], rest...)
		return false
	}
	releaseBuffer(s.batch)
	s.batch = nil
	return true
}

func (s *batchingSocket) endBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.flushLocked()
	releaseBuffer(s.batch)
	s.batch = nil
	return err
}

func (s *batchingSocket) flushLocked() error {
	// An ordinary write would wake the runtime's monitor thread, even for a ping.
	rest, err := s.direct.TryWrite(*s.batch)
	if err == nil && len(rest) > 0 {
		_, err = s.Conn.Write(rest)
	}
	*s.batch = (*s.batch)[:0]
	return err
}

func (s *batchingSocket) Close() error {
	s.exitPriority.Release()
	return s.Conn.Close()
}
