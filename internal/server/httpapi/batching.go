package httpapi

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
)

// maxPendingSize is the number of queued bytes at which a batched Write blocks.
const maxPendingSize = 64 << 10

// batchBuffers lets an idle connection hold no buffer.
var batchBuffers = sync.Pool{New: func() any { return &bytes.Buffer{} }}

// batchingListener wraps each TCP connection in a batchingConn.
type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	wrapped := &batchingConn{TCPConn: conn.(*net.TCPConn)}
	wrapped.hasSpace.L = &wrapped.mutex
	return wrapped, nil
}

// batchingConn can pass its writes to a goroutine, which combines those that arrive
// during a system call. Without that, net/http encodes no frame of an HTTP/2
// connection while it writes the previous ones.
//
// Close discards queued bytes. net/http closes an HTTP/2 connection one second
// after its GOAWAY, so only a peer that has stopped reading loses any.
type batchingConn struct {
	*net.TCPConn
	// isBatching is never cleared. HTTP/1.1 must not set it, because it relies on
	// write deadlines, and closes directly after a write.
	isBatching atomic.Bool

	mutex    sync.Mutex
	hasSpace sync.Cond
	// pending is nil if no bytes are queued.
	pending   *bytes.Buffer
	hasWriter bool
	// err is the first failure of a batch. No write follows it.
	err error
}

// Write must not be called concurrently.
func (c *batchingConn) Write(data []byte) (int, error) {
	if !c.isBatching.Load() {
		return c.TCPConn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.pending != nil && c.pending.Len() >= maxPendingSize {
		c.hasSpace.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	if c.pending == nil {
		c.pending = batchBuffers.Get().(*bytes.Buffer)
	}
	if !c.hasWriter {
		c.hasWriter = true
		go c.writeBatches()
	}
	return c.pending.Write(data)
}

func (c *batchingConn) writeBatches() {
	var err error
	for batch := c.takeBatch(nil); batch != nil; batch = c.takeBatch(err) {
		_, err = c.TCPConn.Write(batch.Bytes())
		batch.Reset()
		batchBuffers.Put(batch)
	}
}

// takeBatch records the result of the previous batch. It returns nil when the writer must exit.
func (c *batchingConn) takeBatch(writeErr error) (batch *bytes.Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if writeErr == nil {
		batch = c.pending
	}
	c.pending, c.err, c.hasWriter = nil, writeErr, batch != nil
	c.hasSpace.Broadcast()
	return batch
}
