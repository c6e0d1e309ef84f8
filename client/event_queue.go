package client

import (
	"context"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// maxQueuedEvents bounds a listener's backlog. Losses may fill twice that.
	maxQueuedEvents = 1 << 16
	// eventBatchDelay lets many events share one wake-up.
	eventBatchDelay = 10 * time.Millisecond
	// listenerFlushTimeout bounds how long Client.Close waits for its listeners.
	listenerFlushTimeout = time.Second
)

// eventQueue separates the client from one listener.
type eventQueue struct {
	listener Listener
	logOnce  sync.Once

	mutex        sync.Mutex
	events       []Event
	droppedCount int
	// drained is nil unless a delivery is scheduled or running, whose end closes it.
	drained chan struct{}
}

type eventQueues []*eventQueue

// postEvent never waits for a listener.
func (queues eventQueues) postEvent(event Event) {
	for _, q := range queues {
		q.addEvent(event)
	}
}

// waitUntilDrained returns after at most listenerFlushTimeout.
func (queues eventQueues) waitUntilDrained() {
	deadline := time.Now().Add(listenerFlushTimeout)
	for _, q := range queues {
		q.mutex.Lock()
		drained := q.drained
		q.mutex.Unlock()
		if drained != nil {
			select {
			case <-drained:
			case <-time.After(time.Until(deadline)):
			}
		}
	}
}

func (q *eventQueue) addEvent(event Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.events) >= 2*maxQueuedEvents || len(q.events) >= maxQueuedEvents && event.Kind != EventLoss {
		q.droppedCount++
		return
	}
	if event.Context == nil {
		event.Context, event.Time = context.Background(), time.Now()
	}
	q.events = append(q.events, event)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.deliverEvents()
	}
}

func (q *eventQueue) deliverEvents() {
	for batch := q.takeBatch(nil); len(batch) > 0; batch = q.takeBatch(batch) {
		for _, event := range batch {
			q.callListener(event)
		}
		clear(batch)
	}
}

// takeBatch ends the delivery if it returns no event. spare becomes the queue's next buffer.
func (q *eventQueue) takeBatch(spare []Event) (batch []Event) {
	time.Sleep(eventBatchDelay)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.events = q.events, spare[:0]
	if q.droppedCount > 0 {
		batch = append(batch, Event{Kind: EventOverflow, Time: time.Now(), DroppedCount: q.droppedCount, Context: context.Background()})
		q.droppedCount = 0
	}
	if len(batch) == 0 {
		close(q.drained)
		q.events, q.drained = nil, nil
	}
	return batch
}

func (q *eventQueue) callListener(event Event) {
	defer func() {
		if value := recover(); value != nil {
			q.logOnce.Do(func() {
				slog.Error("A Meridian client's listener has panicked; later panics are not logged", "value", value, "stack", string(debug.Stack()))
			})
		}
	}()
	q.listener(event)
}
