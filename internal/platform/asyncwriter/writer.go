// Package asyncwriter decouples a program from a log destination that may block.
package asyncwriter

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedCount = 8192
	flushTimeout   = 2 * time.Second
)

// item is either a message, or a channel to close when the earlier messages are written.
type item struct {
	message []byte
	flushed chan struct{}
}

// Writer queues each message for a goroutine that lasts as long as the process. It is safe for concurrent use.
type Writer struct {
	queue        chan item
	droppedCount atomic.Int64
}

// New returns a Writer for destination. After messages were dropped, its goroutine calls
// reportDrops once the queue is empty. That function may write to destination.
func New(destination io.Writer, reportDrops func(count int64)) *Writer {
	w := &Writer{queue: make(chan item, maxQueuedCount)}
	go func() {
		for next := range w.queue {
			if next.flushed == nil {
				_, _ = destination.Write(next.message) // There is no other destination for the error.
			}
			if len(w.queue) == 0 && w.droppedCount.Load() > 0 {
				reportDrops(w.droppedCount.Swap(0))
			}
			if next.flushed != nil {
				close(next.flushed)
			}
		}
	}()
	return w
}

// Write never blocks or fails. It drops the whole message if the queue is full.
func (w *Writer) Write(message []byte) (int, error) {
	select {
	case w.queue <- item{message: bytes.Clone(message)}:
	default:
		w.droppedCount.Add(1)
	}
	return len(message), nil
}

// Flush waits until the earlier messages are written, for at most flushTimeout.
func (w *Writer) Flush() {
	flushed, timeout := make(chan struct{}), time.After(flushTimeout)
	select {
	case w.queue <- item{flushed: flushed}:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}
