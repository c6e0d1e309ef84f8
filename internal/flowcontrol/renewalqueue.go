package flowcontrol

import (
	"cmp"
	"slices"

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
)

// RenewalQueue holds the batches of renewals that wait for a leader's next round of confirmation. A round takes
// longer when the group is overloaded. Its size therefore grows with the wait, and gateways get equal
// shares of a full one (journal/renewals-in-overload.md). The zero value is ready.
type RenewalQueue struct {
	// batches has those of each gateway in their order of arrival.
	batches []*peerpb.Batch
	size    int
	// waitingSince is when the queue was last empty.
	waitingSince clock.Instant
}

// Size returns the bytes that wait.
func (q *RenewalQueue) Size() int { return q.size }

// IsEmpty reports whether no batch waits. One that waits may have no bytes.
func (q *RenewalQueue) IsEmpty() bool { return len(q.batches) == 0 }

// AddBatch takes a batch that arrived at the time now.
func (q *RenewalQueue) AddBatch(batch *peerpb.Batch, now clock.Instant) {
	if q.IsEmpty() {
		q.waitingSince = now
	}
	q.batches, q.size = append(q.batches, batch), q.size+len(batch.Segments)
}

// ReturnRound takes back a round that began at startedAt, and was not confirmed.
func (q *RenewalQueue) ReturnRound(round []*peerpb.Batch, startedAt clock.Instant) {
	q.batches, q.waitingSince = slices.Concat(round, q.batches), startedAt
	for _, batch := range round {
		q.size += len(batch.Segments)
	}
}

// TakeRound removes and returns the batches of a round that begins at the time now.
func (q *RenewalQueue) TakeRound(now clock.Instant) []*peerpb.Batch {
	maxSize := max(int(min(minRenewalRate*now.Sub(q.waitingSince).Seconds(), maxRenewalRoundSize)), minRenewalRoundSize)
	if q.size > maxSize {
		q.interleaveGateways()
	}
	count, size := 0, 0
	for ; count < len(q.batches) && size < maxSize; count++ {
		size += len(q.batches[count].Segments)
	}
	round := q.batches[:count:count]
	q.batches, q.size = slices.Clone(q.batches[count:]), q.size-size
	return round
}

// interleaveGateways orders the batches by how many bytes of the same gateway precede them.
func (q *RenewalQueue) interleaveGateways() {
	offsets, gatewaySizes := make(map[*peerpb.Batch]int, len(q.batches)), map[string]int{}
	for _, batch := range q.batches {
		if _, isDuplicate := offsets[batch]; !isDuplicate {
			offsets[batch] = gatewaySizes[batch.Gateway]
		}
		gatewaySizes[batch.Gateway] += len(batch.Segments)
	}
	slices.SortStableFunc(q.batches, func(a, b *peerpb.Batch) int { return cmp.Compare(offsets[a], offsets[b]) })
}
