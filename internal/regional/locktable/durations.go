package locktable

import (
	"math/bits"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// firstDurationBound is twice the resolution of the ages in records. Each further bound doubles it.
	firstDurationBound  = 200 * time.Millisecond
	durationBucketCount = 16
)

// Durations counts the waits and grants that have ended in a replica's tables. It is not replicated.
type Durations struct {
	Waits, Holds DurationHistogram
	// Drift is that by which the tables' ages fall short of the real time.
	Drift clock.Drift
}

// DurationHistogram has exponential buckets, of which the last has no upper bound.
type DurationHistogram struct {
	counts     [durationBucketCount]uint64
	sumSeconds float64
}

func (h *DurationHistogram) addAge(age time.Duration, drift clock.Drift) {
	if age == 0 {
		h.counts[0]++
		return
	}
	duration := drift.AddMargin(age)
	h.counts[min(bits.Len64(uint64(duration/firstDurationBound)), durationBucketCount-1)]++
	h.sumSeconds += float64(duration) / float64(time.Second)
}

// Describe returns a copy of the histogram.
func (h *DurationHistogram) Describe() *meridianv1.DurationHistogram {
	counts := h.counts
	return &meridianv1.DurationHistogram{FirstBoundMs: clock.ToMilliseconds(firstDurationBound), Counts: counts[:], SumSeconds: h.sumSeconds}
}
