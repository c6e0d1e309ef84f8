package regional

// A round trip shows how busy a machine is, and leading makes any machine busy. But all replicas apply
// the same entries, so the time that each needs for them compares the machines under equal load (journal/leader-choice.md).

import (
	"math"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// minMeteredSize is the size of long entries from which a window has an apply cost.
const minMeteredSize = 256 << 10

const (
	// A window moves loadHistory.usualCount by 1/servedSmoothing of their difference if this replica has led
	// without a backlog, and otherwise by 1/unprovenSmoothing. A surge therefore counts for about half a minute.
	servedSmoothing, unprovenSmoothing = 4, 32
	surgeFactor                        = 1.25
)

// loadHistory tells a group whose load has risen from a leader that has become slow, which applies no more than before.
type loadHistory struct {
	// totalCount is that of the writes that the replica has applied, and usualCount averages them per window.
	totalCount uint64
	usualCount float64
	isSurging  bool
}

// finishWindow takes the new totalCount. isServed says that this replica has led without a backlog.
func (h *loadHistory) finishWindow(totalCount uint64, isServed bool) {
	count, smoothing := float64(totalCount-min(h.totalCount, totalCount)), float64(unprovenSmoothing)
	if isServed {
		smoothing = servedSmoothing
	}
	h.totalCount, h.isSurging = totalCount, !isServed && count > surgeFactor*h.usualCount
	h.usualCount += (count - h.usualCount) / smoothing
}

// speedMeter covers the windows of a peerdelay.Meter.
type speedMeter struct {
	// These are for the current window.
	appliedSize                int
	applyTime, longestPassTime time.Duration
	tickCount, backlogCount    int
	tickedAt                   clock.Instant

	// applyCost is the last window's, in picoseconds per byte, or 0.
	applyCost uint32
	// isSaturated is set if writes often waited for this leader's log in the last window.
	isSaturated bool
	// ownDelay is the longest that a probe may then have waited for this replica's own work.
	ownDelay time.Duration
}

func (m *speedMeter) recordApply(size int, duration time.Duration) {
	m.appliedSize, m.applyTime = m.appliedSize+size, m.applyTime+duration
}

func (m *speedMeter) recordTick(now clock.Instant, hasLogBacklog bool) {
	if m.tickCount++; hasLogBacklog {
		m.backlogCount++
	}
	if m.tickedAt != 0 {
		m.longestPassTime = max(m.longestPassTime, now.Sub(m.tickedAt))
	}
	m.tickedAt = now
}

func (m *speedMeter) finishWindow() {
	last := *m
	*m = speedMeter{tickedAt: last.tickedAt, isSaturated: 4*last.backlogCount > last.tickCount, ownDelay: last.longestPassTime}
	if last.appliedSize >= minMeteredSize {
		m.applyCost = uint32(min(1000*last.applyTime/time.Duration(last.appliedSize), math.MaxUint32))
	}
}

// getSpeedup returns how many times faster than this machine one with applyCost is, or 0 if either cost is unknown.
func (m *speedMeter) getSpeedup(applyCost uint32) float64 {
	if applyCost == 0 {
		return 0
	}
	return float64(m.applyCost) / float64(applyCost)
}
