package floor

import (
	"context"
	"math"
	"sync"
	"time"
)

// queue is an unbounded FIFO queue that is safe for concurrent use.
type queue[T any] struct {
	mutex sync.Mutex
	items []T
}

func (q *queue[T]) push(item T) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	return len(q.items) == 1
}

// pop removes up to maxCount of the oldest items.
func (q *queue[T]) pop(maxCount int) []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	oldest := q.items[:min(maxCount, len(q.items))]
	q.items = q.items[len(oldest):]
	return oldest
}

// batcher passes items from any goroutine to one consumer, in batches.
type batcher[T any] struct {
	pending  queue[T]
	hasItems chan struct{}
}

func newBatcher[T any]() *batcher[T] { return &batcher[T]{hasItems: make(chan struct{}, 1)} }

func (b *batcher[T]) addItem(item T) {
	if b.pending.push(item) {
		b.hasItems <- struct{}{}
	}
}

// consumeBatches calls handleBatch with all pending items, and then sleeps for
// interval, until ctx ends.
func (b *batcher[T]) consumeBatches(ctx context.Context, interval time.Duration, handleBatch func([]T) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-b.hasItems:
		}
		if err := handleBatch(b.pending.pop(math.MaxInt)); err != nil {
			return err
		}
		time.Sleep(interval)
	}
}
