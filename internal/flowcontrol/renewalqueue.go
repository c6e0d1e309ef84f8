package flowcontrol

import (
	"cmp"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// A round takes what minRenewalRate, in bytes per second, brings in the time for which renewals have waited.
	// That is about 200,000 renewals per second, whether a confirmation takes 1 ms or half a second.
	minRenewalRate = 8 << 20
	// A replica records minRenewalRoundSize in about 2 ms.
	minRenewalRoundSize = 256 << 10
	maxRenewalRoundSize = 4 << 20
	// But its answers take at most as long as the leader has done other things since the last one began, or minAnswerTime.
	minAnswerTime = 2 * actor.TickInterval
	// minMeteredRenewalSize takes long enough to answer for a clock to resolve.
	minMeteredRenewalSize = 512
	// initialRenewalCost, in nanoseconds per byte, is that of a very slow machine. A new leader can start with a backlog.
	initialRenewalCost = 2000
)

// RenewalQueue holds the batches of renewals that wait for a leader's next round of confirmation. A round takes
// longer when the group is overloaded, so its size grows with the wait. Identities get equal shares of
// a full one, and so do the gateways of each (journal/renewals-in-overload.md). The zero value is ready.
type RenewalQueue struct {
	// batches has wholeSize bytes. They are divided only if they do not fit in a round, and then wait in backlog.
	batches   []*peerpb.Batch
	wholeSize int
	backlog   batchBacklog
	// waitingSince is when the queue was last empty.
	waitingSince clock.Instant
	// answerTime sums the answers since a round began at takenAt.
	takenAt     clock.Instant
	answerTime  time.Duration
	answerMeter ApplyMeter
	// These are the answers that answerMeter has yet to get.
	unmeteredSize int
	unmeteredTime time.Duration
}

// IsBehind reports whether the last round could not take all renewals.
func (q *RenewalQueue) IsBehind() bool { return !q.backlog.isEmpty() }

// Size returns the bytes that wait.
func (q *RenewalQueue) Size() int { return q.wholeSize + q.backlog.size }

// IsEmpty reports whether no batch waits. One that waits may have no bytes.
func (q *RenewalQueue) IsEmpty() bool { return len(q.batches) == 0 && q.backlog.isEmpty() }

// AddBatch takes a batch that arrived at the time now.
func (q *RenewalQueue) AddBatch(batch *peerpb.Batch, now clock.Instant) {
	if q.IsEmpty() {
		q.waitingSince = now
	}
	q.batches, q.wholeSize = append(q.batches, batch), q.wholeSize+len(batch.Segments)
}

// ReturnRound takes back a round that began at startedAt, and was not confirmed.
func (q *RenewalQueue) ReturnRound(round []*peerpb.Batch, startedAt clock.Instant) {
	q.batches, q.waitingSince = slices.Concat(round, q.batches), startedAt
	for _, batch := range round {
		q.wholeSize += len(batch.Segments)
	}
}

// RecordAnswers takes the time in which batches of a round were answered.
func (q *RenewalQueue) RecordAnswers(size int, duration time.Duration) {
	q.answerTime, q.unmeteredTime = q.answerTime+duration, q.unmeteredTime+duration
	if q.unmeteredSize += size; q.unmeteredSize >= minMeteredRenewalSize {
		q.answerMeter.RecordApply(q.unmeteredSize, q.unmeteredTime)
		q.unmeteredSize, q.unmeteredTime = 0, 0
	}
}

// TakeRound removes and returns the batches of a round that begins at the time now. It is empty if all have expired.
func (q *RenewalQueue) TakeRound(now clock.Instant) (round []*peerpb.Batch) {
	maxSize := max(int(min(minRenewalRate*now.Sub(q.waitingSince).Seconds(), maxRenewalRoundSize)), minRenewalRoundSize)
	otherTime := now.Sub(max(q.takenAt, q.waitingSince)) - q.answerTime
	q.answerMeter.cost = cmp.Or(q.answerMeter.cost, initialRenewalCost)
	maxSize = min(maxSize, max(q.answerMeter.getSize(max(otherTime, minAnswerTime)), Quantum))
	batches, fits := q.batches, q.Size() <= maxSize && q.backlog.isEmpty()
	if q.batches, q.wholeSize, q.takenAt, q.answerTime = nil, 0, now, 0; fits {
		return batches
	}
	for _, batch := range batches {
		if !q.backlog.pushBatch(batch, true, now) {
			round = append(round, batch)
		}
	}
	runs, _ := q.backlog.popRuns(maxSize)
	q.backlog.joinRuns(runs, now, func(part *peerpb.Batch) { round = append(round, part) })
	return round
}
