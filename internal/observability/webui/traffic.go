package webui

import (
	"fmt"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Rates compare two page loads that are between minWindow and maxWindow apart,
// so a gateway whose page is not open does no work for them.
const (
	minWindow = 2 * time.Second
	maxWindow = time.Minute
)

// traffic describes one group. A field is empty if it is unknown.
type traffic struct {
	// WriteRate and ReadRate count the requests from all gateways.
	WriteRate, ReadRate string
	// MedianLatency and TailLatency are p50 and p99 of this gateway's writes.
	MedianLatency, TailLatency string
}

type trafficSample struct {
	takenAt   time.Time
	groups    []clusterstatus.Group
	latencies []routing.LatencyHistogram
}

// trafficHistory is shared by all viewers: it holds nothing about namespaces.
type trafficHistory struct {
	mutex sync.Mutex
	// older was taken at least minWindow before newer. Either may be nil.
	older, newer *trafficSample
}

// measureTraffic records current, and returns the traffic of each group since an
// earlier sample.
func (h *trafficHistory) measureTraffic(current *trafficSample) map[string]traffic {
	h.mutex.Lock()
	if h.newer == nil || current.takenAt.Sub(h.newer.takenAt) >= minWindow {
		h.older, h.newer = h.newer, current
	}
	baseline := h.older
	h.mutex.Unlock()
	if baseline == nil {
		return nil
	}
	if window := current.takenAt.Sub(baseline.takenAt); window < minWindow || window > maxWindow {
		return nil
	}
	byGroup := map[string]traffic{}
	for _, group := range current.groups {
		before, after := baseline.getWriteLatencies(group.Name), current.getWriteLatencies(group.Name)
		byGroup[group.Name] = traffic{
			WriteRate:     formatRate(baseline, current, group.Leader, "writes"),
			ReadRate:      formatRate(baseline, current, group.Leader, "reads"),
			MedianLatency: formatPercentile(before, after, 50),
			TailLatency:   formatPercentile(before, after, 99),
		}
	}
	return byGroup
}

func (s *trafficSample) getCounters(node string) map[string]uint64 {
	for _, group := range s.groups {
		for _, member := range group.Members {
			if member.Node == node {
				return member.Counters
			}
		}
	}
	return nil
}

func (s *trafficSample) getWriteLatencies(group string) routing.LatencyHistogram {
	for _, histogram := range s.latencies {
		if histogram.Group == group && histogram.Kind == peerpb.BatchKind_BATCH_KIND_WRITE {
			return histogram
		}
	}
	return routing.LatencyHistogram{}
}

// formatRate returns "" if node did not answer for baseline, or has restarted since.
func formatRate(baseline, current *trafficSample, node, counter string) string {
	before, isKnown := baseline.getCounters(node)[counter]
	after := current.getCounters(node)[counter]
	if !isKnown || after < before {
		return ""
	}
	return fmt.Sprintf("%.0f", float64(after-before)/current.takenAt.Sub(baseline.takenAt).Seconds())
}

// formatPercentile returns the bucket of that percentile of the requests between
// before and after, or "" if there were none.
func formatPercentile(before, after routing.LatencyHistogram, percent int64) string {
	var total int64
	var cumulativeCounts [len(after.Counts)]int64
	for i := range after.Counts {
		total += int64(after.Counts[i] - before.Counts[i])
		cumulativeCounts[i] = total
	}
	if total <= 0 {
		return ""
	}
	for i, bound := range routing.LatencyBounds {
		if cumulativeCounts[i]*100 >= total*percent {
			return fmt.Sprintf("≤ %g ms", float64(bound)/float64(time.Millisecond))
		}
	}
	return fmt.Sprintf("> %d ms", routing.LatencyBounds[len(routing.LatencyBounds)-1].Milliseconds())
}
