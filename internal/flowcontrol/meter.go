package flowcontrol

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// A connection's bulk cost is forgotten after maxBulkExcess of sparse cost, or a pause of meterTimeout.
const (
	// maxBulkExcess exceeds the sparse allowances of many groups over several ticks.
	maxBulkExcess = 4 << 20
	meterTimeout  = 500 * time.Millisecond
)

// Meter measures one connection's cost, over all groups.
type Meter struct {
	tickedAt clock.Instant
	// cost is the part of connectionAllowance that the tick at tickedAt has used.
	cost int
	// bulkExcess is by how much the recent bulk cost exceeds the sparse cost. bulkAt is the time of the last bulk run.
	bulkExcess int
	bulkAt     clock.Instant
}

func (m *Meter) startTick(tickedAt clock.Instant) {
	if m.tickedAt != tickedAt {
		if m.tickedAt, m.cost = tickedAt, 0; tickedAt.Sub(m.bulkAt) >= meterTimeout {
			m.bulkExcess = 0
		}
	}
}

// addRun reports whether run is interactive. The first runs of a flood in each tick are sparse, but not interactive.
func (m *Meter) addRun(run *Run) (isInteractive bool) {
	if run.Class == Bulk {
		m.bulkExcess, m.bulkAt = min(m.bulkExcess+run.Cost, maxBulkExcess), m.tickedAt
	} else {
		m.bulkExcess = max(m.bulkExcess-run.Cost, 0)
	}
	return m.bulkExcess == 0
}
