package routing

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// LatencyBounds are the inclusive upper bounds of a LatencyHistogram's buckets.
var LatencyBounds = [...]time.Duration{
	250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond,
	5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	150 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond, time.Second, 5 * time.Second,
}

// LatencyHistogram counts the requests of one kind that one group has answered.
// A request's latency is that of its batch: the longest wait in the backlog, plus the
// time from sealing to the leader's reply.
type LatencyHistogram struct {
	Group  string
	Region string
	Kind   peerpb.BatchKind
	// Counts is not cumulative. Its last element has no upper bound.
	Counts     [len(LatencyBounds) + 1]uint64
	SumSeconds float64
}

func (h *LatencyHistogram) addRequests(latency time.Duration, requestCount int) {
	index, _ := slices.BinarySearch(LatencyBounds[:], latency)
	h.Counts[index] += uint64(requestCount)
	h.SumSeconds += latency.Seconds() * float64(requestCount)
}

// ListLatencies returns a copy of the histogram of each group and kind.
func (r *Router) ListLatencies() []LatencyHistogram {
	var histograms []LatencyHistogram
	for _, group := range r.groups {
		for kind := range flowcontrol.KindCount {
			histogram := group.queues[kind].latencies
			histogram.Group, histogram.Region, histogram.Kind = group.name, group.region, kind
			histograms = append(histograms, histogram)
		}
	}
	return histograms
}
