package wanproxy

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxBufferedBytes bounds the memory of one direction of one connection.
	// Like a TCP window, it limits throughput to this much per one-way delay.
	maxBufferedBytes = 16 << 20
	// chunkOverhead is charged for each chunk, so that the bound covers small ones.
	chunkOverhead  = 64
	readBufferSize = 64 << 10
)

var readBufferPool = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

// chunk is the result of one read. Empty data marks the end of the stream.
type chunk struct {
	data        []byte
	arrivalTime time.Time
}

// stream is one direction of a connection, or the datagrams of a route. Its queue
// is FIFO, so a delayed chunk blocks those behind it.
type stream struct {
	link     *Link
	capacity *semaphore.Weighted
	enqueued chan struct{}

	mutex  sync.Mutex
	chunks []chunk
}

func newStream(link *Link) *stream {
	return &stream{link: link, capacity: semaphore.NewWeighted(maxBufferedBytes), enqueued: make(chan struct{}, 1)}
}

// readChunks fills the queue until source or ctx ends.
func (s *stream) readChunks(ctx context.Context, source net.Conn) {
	buffer := readBufferPool.Get().(*[readBufferSize]byte)
	for {
		size, err := source.Read(buffer[:])
		data := buffer[:size]
		// A large read keeps its buffer. A small one is copied, or it would waste it.
		if size > readBufferSize/2 {
			buffer = readBufferPool.Get().(*[readBufferSize]byte)
		} else {
			data = bytes.Clone(data)
		}
		if size > 0 && !s.enqueueChunk(ctx, data, size) {
			return
		}
		if err != nil {
			s.enqueueChunk(ctx, nil, 1)
			return
		}
	}
}

// enqueueChunk delays data as if the lost ones among reliableSize bytes were retransmitted.
func (s *stream) enqueueChunk(ctx context.Context, data []byte, reliableSize int) bool {
	if s.capacity.Acquire(ctx, int64(cap(data)+chunkOverhead)) != nil {
		return false
	}
	arrivalTime := s.link.sampleArrivalTime(reliableSize)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chunks = append(s.chunks, chunk{data, arrivalTime})
	select {
	case s.enqueued <- struct{}{}:
	default:
	}
	return true
}

// writeChunks drains the queue until the stream, destination or ctx ends. All
// chunks that are due share one system call.
func (s *stream) writeChunks(ctx context.Context, destination *net.TCPConn) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for s.waitUntilDue(ctx, timer) && s.link.waitUntilRestored(ctx) {
		buffers, cost := s.dequeueDueChunks()
		ended := len(buffers[len(buffers)-1]) == 0
		unwritten := slices.Clone(buffers) // WriteTo consumes its receiver.
		if _, err := unwritten.WriteTo(destination); err != nil || ended {
			_ = destination.CloseWrite() // Fails only if the destination has closed.
			return
		}
		for _, data := range buffers {
			if cap(data) == readBufferSize {
				readBufferPool.Put((*[readBufferSize]byte)(data[:readBufferSize]))
			}
		}
		s.capacity.Release(cost)
	}
}

// waitUntilDue waits for the arrival time of the first chunk.
func (s *stream) waitUntilDue(ctx context.Context, timer *time.Timer) bool {
	s.mutex.Lock()
	for len(s.chunks) == 0 {
		s.mutex.Unlock()
		if !waitForChannel(ctx, s.enqueued) {
			return false
		}
		s.mutex.Lock()
	}
	remaining := time.Until(s.chunks[0].arrivalTime)
	s.mutex.Unlock()
	if remaining <= 0 {
		return true
	}
	timer.Reset(remaining)
	return waitForChannel(ctx, timer.C)
}

func (s *stream) dequeueDueChunks() (buffers net.Buffers, cost int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for len(s.chunks) > 0 && !s.chunks[0].arrivalTime.After(now) {
		buffers = append(buffers, s.chunks[0].data)
		cost += int64(cap(s.chunks[0].data) + chunkOverhead)
		s.chunks[0] = chunk{}
		s.chunks = s.chunks[1:]
	}
	return buffers, cost
}
