package nonblocking

import (
	"bufio"
	"io"
	"net"
	"sync"
)

const (
	// maxBatchSize bounds the bytes that wait for one system call.
	maxBatchSize = 512 << 10
	// readAheadSize is the size of the buffer that EnableReadAhead adds.
	readAheadSize = 128 << 10
	// maxPooledBatchSize keeps the buffers of very large writes out of batchPool.
	maxPooledBatchSize = 8 << 20
)

// batchPool shares write buffers, so that idle connections hold none.
var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// BatchingConn is a connection for use below crypto/tls. It joins the writes of
// that package, which makes one for each record and cannot resume a partial one.
type BatchingConn struct {
	net.Conn
	direct *Socket
	reader io.Reader

	// mutex guards the fields below, because crypto/tls also writes while it reads.
	mutex      sync.Mutex
	isBatching bool
	// batch is nil if no bytes wait.
	batch *[]byte
}

// NewBatchingConn wraps conn. Writes pass through until StartBatching is called.
func NewBatchingConn(conn *net.TCPConn) *BatchingConn {
	direct, err := NewSocket(conn)
	if err != nil {
		panic(err) // SyscallConn fails only for a nil connection.
	}
	return &BatchingConn{Conn: conn, direct: direct, reader: direct}
}

// EnableReadAhead lets one system call read many TLS records.
func (c *BatchingConn) EnableReadAhead() { c.reader = bufio.NewReaderSize(c.direct, readAheadSize) }

// Read implements net.Conn.
func (c *BatchingConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// StartBatching makes all later writes wait for Flush or TryFlush.
func (c *BatchingConn) StartBatching() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBatching = true
}

// Write implements net.Conn. After StartBatching, it blocks only during a Flush or
// if the batch reaches maxBatchSize.
func (c *BatchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isBatching {
		return c.Conn.Write(data)
	}
	if c.batch == nil {
		c.batch = batchPool.Get().(*[]byte)
	}
	if *c.batch = append(*c.batch, data...); len(*c.batch) < maxBatchSize {
		return len(data), nil
	}
	return len(data), c.flushLocked()
}

// TryFlush leaves in the batch what the socket does not accept at once. If it
// reports false, the caller must call Flush, which also reports any error.
func (c *BatchingConn) TryFlush() (isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return true
	}
	if rest, _ := c.direct.TryWrite(*c.batch); len(rest) > 0 {
		*c.batch = append((*c.batch)[:0], rest...)
		return false
	}
	c.releaseBatch()
	return true
}

// Flush waits until the socket has accepted the batch.
func (c *BatchingConn) Flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.flushLocked()
}

func (c *BatchingConn) flushLocked() error {
	if c.batch == nil {
		return nil
	}
	_, err := c.Conn.Write(*c.batch)
	c.releaseBatch()
	return err
}

func (c *BatchingConn) releaseBatch() {
	if cap(*c.batch) <= maxPooledBatchSize {
		*c.batch = (*c.batch)[:0]
		batchPool.Put(c.batch)
	}
	c.batch = nil
}
