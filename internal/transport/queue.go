package transport

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// messageOverhead approximates the memory of a message beyond its encoded size.
const messageOverhead = 256

type queueLimits struct {
	// maxSize can be exceeded by one message, so that a message of any size fits.
	maxSize int
	// maxAge is the time after which the sender is assumed to have retried.
	maxAge time.Duration
}

var queueLimitsByLane = [laneCount]queueLimits{
	peerpb.Lane_LANE_CONTROL: {maxSize: 16 << 20, maxAge: 3 * time.Second},
	peerpb.Lane_LANE_DATA:    {maxSize: protocol.MaxDataLaneSize, maxAge: 3 * time.Second},
	peerpb.Lane_LANE_BULK:    {maxSize: 256 << 20, maxAge: 20 * time.Second},
}

// queue is a FIFO queue that is bounded in bytes and age.
type queue struct {
	limits queueLimits
	// messages[head:] are queued, and size is their cost in bytes.
	messages   []message
	head, size int
}

func (q *queue) isEmpty() bool { return q.size == 0 }

func (q *queue) push(m message) (isAccepted bool) {
	if q.size >= q.limits.maxSize {
		return false
	}
	q.messages = append(q.messages, m)
	q.size += m.size + messageOverhead
	return true
}

// pop removes the oldest message. The queue must not be empty.
func (q *queue) pop() message {
	m := q.messages[q.head]
	q.messages[q.head] = message{}
	q.size -= m.size + messageOverhead
	if q.head++; q.head > len(q.messages)/2 {
		q.messages, q.head = slices.Delete(q.messages, 0, q.head), 0
	}
	return m
}

// popBatch appends the oldest messages to batch until their size reaches targetSize.
func (q *queue) popBatch(batch []message, targetSize int) []message {
	for size := 0; size < targetSize && !q.isEmpty(); {
		m := q.pop()
		batch, size = append(batch, m), size+m.size
	}
	return batch
}

func (q *queue) dropStale(now time.Time) (droppedCount uint64) {
	for ; !q.isEmpty() && now.Sub(q.messages[q.head].createdAt) > q.limits.maxAge; droppedCount++ {
		q.pop()
	}
	return droppedCount
}
