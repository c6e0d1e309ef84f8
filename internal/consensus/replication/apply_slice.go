package replication

// The size of an entry does not bound its apply: 20 bytes can reclaim thousands of records, and the machine may
// be short of processors. A member sends no heartbeat meanwhile, so a Flush also stops applying after a time.

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const maxApplySliceDuration = 25 * time.Millisecond

type applySlice struct {
	// startedAt is 0 before the first entry of a Flush.
	startedAt clock.Instant
	isOver    bool
}

// IsApplySliceOver reports whether the last Flush has left entries to the next one for lack of time.
func (m *Member) IsApplySliceOver() bool { return m.applySlice.isOver }

func (m *Member) startApplySlice() {
	if m.applySlice.isOver {
		m.node.ResumeApply()
	}
	m.applySlice = applySlice{}
}

// endApplySliceIfDue precedes each entry, and reports whether that must wait for the next Flush.
func (m *Member) endApplySliceIfDue() bool {
	slice, now := &m.applySlice, m.environment.Now()
	if slice.startedAt == 0 {
		slice.startedAt = now
	}
	slice.isOver = now.Sub(slice.startedAt) >= maxApplySliceDuration
	return slice.isOver
}
