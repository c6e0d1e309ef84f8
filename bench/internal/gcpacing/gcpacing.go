// Package gcpacing makes garbage collections rare while a process allocates
// quickly, and leaves a quiet process its small heap.
//
// It is for the load generator. Servers gained no latency from it
// (journal/tail-latency.md).
package gcpacing

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	sampleInterval = time.Second
	// rateWeight is the divisor of the allocation rate's moving average. A burst of
	// a few seconds therefore enlarges the heap only a little.
	rateWeight = 8
	// minLiveSize is the live heap that the runtime assumes at least.
	minLiveSize = 4 << 20
)

// Policy selects GOGC from the allocation rate.
type Policy struct {
	// MinPercent is the GOGC of a quiet process.
	MinPercent int
	// Interval is the intended time between collections.
	Interval time.Duration
	// MaxGarbageSize bounds the bytes that are allocated to achieve Interval. A live
	// heap that grows quickly can exceed it until the next sample.
	MaxGarbageSize uint64
}

// Start applies p for the life of the process, unless the GOGC variable is set.
// GOMEMLIMIT still bounds the heap.
func (p Policy) Start() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(p.MinPercent)
		go p.followAllocationRate()
	}
}

func (p Policy) followAllocationRate() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	state := pacer{Policy: p, percent: p.MinPercent}
	for range time.Tick(sampleInterval) {
		metrics.Read(samples)
		if state.addSample(samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
			debug.SetGCPercent(state.percent)
		}
	}
}

type pacer struct {
	Policy
	allocatedSize  uint64
	bytesPerSecond float64
	percent        int
}

// addSample reports whether percent has changed. It ignores small differences,
// because setting GOGC briefly stops the process.
func (p *pacer) addSample(allocatedSize, liveSize uint64) bool {
	p.bytesPerSecond += (float64(allocatedSize-p.allocatedSize)/sampleInterval.Seconds() - p.bytesPerSecond) / rateWeight
	p.allocatedSize = allocatedSize
	garbageSize := min(p.bytesPerSecond*p.Interval.Seconds(), float64(p.MaxGarbageSize))
	percent := max(p.MinPercent, int(100*garbageSize/float64(max(liveSize, minLiveSize))))
	if difference := max(percent-p.percent, p.percent-percent); difference == 0 || difference < p.percent/5 && percent != p.MinPercent {
		return false
	}
	p.percent = percent
	return true
}
