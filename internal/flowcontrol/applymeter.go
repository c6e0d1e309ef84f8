package flowcontrol

import "time"

const (
	// An entry takes about entryApplyTime to apply, or less, and a leader's unapplied entries together pipelineApplyTime.
	entryApplyTime    = 5 * time.Millisecond
	pipelineApplyTime = 80 * time.Millisecond
	// sliceApplyTime is several times as long as the start of a pass.
	sliceApplyTime = 125 * time.Microsecond
	// minEntrySize keeps the fixed cost of entries small.
	minEntrySize = 8 << 10
	// minApplyCost is that of a fast machine, in nanoseconds per byte.
	minApplyCost = 8
	// One entry changes the cost by at most maxApplyCostFactor, so a stall has little effect.
	maxApplyCostFactor = 2
)

// ApplyMeter turns the time that a replica may spend on its log into bytes. Heartbeats and renewals wait for
// the entries that a replica is applying, so those must be fewer on a slow machine. The zero value is ready.
type ApplyMeter struct {
	// cost is in nanoseconds per byte.
	cost float64
}

// RecordApply takes the time in which an entry of size bytes was applied.
func (m *ApplyMeter) RecordApply(size int, duration time.Duration) {
	previous := m.getCost()
	m.cost = min(max(float64(duration)/float64(size), previous/maxApplyCostFactor), previous*maxApplyCostFactor)
}

// GetEntrySize returns the bytes that one entry should have at most.
func (m *ApplyMeter) GetEntrySize() int {
	return max(m.getSize(entryApplyTime), minEntrySize)
}

// GetSliceSize returns the bytes after which a leader with a backlog reads its other input.
func (m *ApplyMeter) GetSliceSize() int { return max(m.getSize(sliceApplyTime), 1) }

// GetPipelineSize returns the bytes that a leader's unapplied entries should have at most.
func (m *ApplyMeter) GetPipelineSize() int { return m.getSize(pipelineApplyTime) }

func (m *ApplyMeter) getSize(duration time.Duration) int { return int(float64(duration) / m.getCost()) }

func (m *ApplyMeter) getCost() float64 { return max(m.cost, minApplyCost) }
