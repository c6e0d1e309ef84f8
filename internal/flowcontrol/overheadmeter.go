package flowcontrol

import "time"

const (
	// An entry has applyTimeFactor times its overhead in bulk writes. A higher one gives more throughput, and delays the sparse writes more.
	applyTimeFactor = 4
	// minBulkApplyTime bounds the rate of entries for a leader whose other work is negligible.
	minBulkApplyTime = 500 * time.Microsecond
	// One sample covers overheadSampleEntryCount entries, and changes the result by at most maxApplyCostFactor.
	overheadSampleEntryCount = 32
)

// overheadMeter measures a leader's time per entry besides its apply, which is mostly that of its messages. It depends on
// the machine and on the number of gateways, and decides how long an entry must be (journal/overload-isolation.md). The zero value is ready.
type overheadMeter struct {
	// These describe the current sample.
	busyTime, applyTime time.Duration
	entryCount          int
	hasBulk             bool

	bulkApplyTime time.Duration
}

func (m *overheadMeter) recordProposal(hasBulk bool) {
	if m.entryCount, m.hasBulk = m.entryCount+1, m.hasBulk || hasBulk; m.entryCount < overheadSampleEntryCount {
		return
	}
	next := m.getBulkApplyTime()
	if m.hasBulk { // The other work of an idle leader is not caused by its few entries.
		sample := applyTimeFactor * (m.busyTime - m.applyTime) / overheadSampleEntryCount
		next = min(max(sample, next/maxApplyCostFactor), next*maxApplyCostFactor, entryApplyTime)
	}
	*m = overheadMeter{bulkApplyTime: next}
}

// getBulkApplyTime returns the apply time of the bulk writes that an entry should have.
func (m *overheadMeter) getBulkApplyTime() time.Duration {
	return max(m.bulkApplyTime, minBulkApplyTime)
}
