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
	// bulkExcess is by how much the cost of the recent excess runs exceeds that of the others. excessAt is the time of the last excess run.
	bulkExcess int
	excessAt   clock.Instant
}

func (m *Meter) startTick(tickedAt clock.Instant) {
	if m.tickedAt != tickedAt {
		if m.tickedAt, m.cost = tickedAt, 0; tickedAt.Sub(m.excessAt) >= meterTimeout {
			m.bulkExcess = 0
		}
	}
}

// addRun reports whether a run of cost is interactive. The first runs of a flood in each tick are sparse, but not interactive.
func (m *Meter) addRun(cost int, isExcess bool) (isInteractive bool) {
	if isExcess {
		m.bulkExcess, m.excessAt = min(m.bulkExcess+cost, maxBulkExcess), m.tickedAt
	} else {
		m.bulkExcess = max(m.bulkExcess-cost, 0)
	}
	return m.bulkExcess == 0
}
