package flowcontrol

import (
	"cmp"
	"time"
)

const (
	// One sample of a stallMeter covers stallSampleEntryCount entries, which is several windows.
	stallSampleEntryCount = 4 * maxWindowEntryCount
	// A sample without a stall reduces the result by 1/stallDecayDivisor, and one with a standing queue halves it.
	stallDecayDivisor = 8
)

// stallMeter measures for how long commits pause at times, as they do on a link that loses packets. No median shows
// that, and a window that does not cover it leaves the leader idle (journal/bugs/log-window-on-a-lossy-link.md). A slow link
// or follower differs in that it delays every entry, so a larger window would only be a longer queue. The zero value is ready.
type stallMeter struct {
	// These describe the current sample.
	minLatency, maxLatency time.Duration
	entryCount             int

	stallTime time.Duration
}

// recordLatency takes that of an entry. baseTime is the apply time of a window that covers no stall.
func (m *stallMeter) recordLatency(latency, baseTime time.Duration) {
	m.minLatency, m.maxLatency = min(cmp.Or(m.minLatency, latency), latency), max(m.maxLatency, latency)
	if m.entryCount++; m.entryCount < stallSampleEntryCount {
		return
	}
	next := m.stallTime - m.stallTime/stallDecayDivisor
	if m.minLatency > baseTime {
		next = m.stallTime / 2
	} else if excess := m.maxLatency - baseTime; excess >= m.stallTime+maxCommitDelay {
		next = min(excess, pipelineApplyTime)
	}
	*m = stallMeter{stallTime: next}
}
