package flowcontrol

import (
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// RemoteQueue holds the write batches of other regions while a leader's log is behind, so that those of its own
// region overtake them. Their windows cover a long round trip, and would otherwise all wait in front of a local request.
// They stay in order of arrival, and get at least half of the log. The zero value is ready.
type RemoteQueue struct {
	batches []remoteBatch
	size    int
	// credit is by how many bytes the local writes exceed the remote ones, since the queue was last empty.
	credit int
}

type remoteBatch struct {
	*peerpb.Batch
	arrivedAt clock.Instant
}

// Size returns the bytes that wait.
func (q *RemoteQueue) Size() int { return q.size }

// IsEmpty reports whether no batch waits. One that waits may have no bytes.
func (q *RemoteQueue) IsEmpty() bool { return len(q.batches) == 0 }

// AddBatch takes a batch that arrived at the time now.
func (q *RemoteQueue) AddBatch(batch *peerpb.Batch, now clock.Instant) {
	q.batches, q.size = append(q.batches, remoteBatch{batch, now}), q.size+len(batch.Segments)
}

// RecordLocalBatch takes a batch that overtakes the waiting ones.
func (q *RemoteQueue) RecordLocalBatch(batch *peerpb.Batch) {
	if !q.IsEmpty() {
		q.credit += len(batch.Segments)
	}
}

// TakeBatch returns the next batch that is due at the time now, or nil. isLogBehind says
// that a full entry already waits for the log. It drops the batches that their gateways have failed.
func (q *RemoteQueue) TakeBatch(isLogBehind bool, now clock.Instant) (batch *peerpb.Batch, arrivedAt clock.Instant) {
	for !q.IsEmpty() && (!isLogBehind || q.credit > 0) {
		next := q.batches[0]
		q.batches[0], q.batches, q.size = remoteBatch{}, q.batches[1:], q.size-len(next.Segments)
		if q.IsEmpty() {
			q.credit = 0
		} else if isLogBehind {
			q.credit -= len(next.Segments)
		}
		if now.Sub(next.arrivedAt) < RequestTimeout {
			return next.Batch, next.arrivedAt
		}
	}
	return nil, 0
}
