package lockstate

// A flush visits only the tables that have new work for their secondaries. Those that wait have timeouts, for
// which each tick visits a part of them.

import "slices"

// A tick visits minScannedTableCount waiting tables, or as many as complete a round in maxScanTickCount ticks.
const (
	minScannedTableCount = 256
	maxScanTickCount     = 8
)

const (
	// maxWholeCopyStartCount bounds the whole copies that a tick starts. One view may assign thousands of secondaries,
	// and a new leader restarts all of their copies.
	maxWholeCopyStartCount = 64
	// maxAwaitedCopyStartCount is that bound for copies that an output waits for. It starts those of all namespaces in about half of maxDelay.
	maxAwaitedCopyStartCount = 512
)

// copyingTables lists a group's tables for AdvanceCopies.
type copyingTables struct {
	// waiting includes the tables with delayed outputs, or with changes that no logged acknowledgement covers.
	waiting []*Table
	// due is the part of waiting that AdvanceCopies visits next.
	due []*Table
	// unencoded has the trackers that need a chunk after the present entry.
	unencoded []*changeTracker
	// The present round of ScanCopies has visited the first scannedCount of waiting.
	scannedCount int
	// wholeCopyStartCount is that of the present tick.
	wholeCopyStartCount int
}

// markCopying lists the table for AdvanceCopies.
func (t *Table) markCopying() {
	tables := &t.shared.copying
	if !t.isCopying {
		t.isCopying, tables.waiting = true, append(tables.waiting, t)
	}
	if !t.isCopyDue {
		t.isCopyDue, tables.due = true, append(tables.due, t)
	}
}

// admitWholeCopy counts a whole copy that may start in this tick. ScanCopies returns to a table that must wait.
func (t *Table) admitWholeCopy() bool {
	tables, maxCount := &t.shared.copying, maxWholeCopyStartCount
	if len(t.delayed) > 0 {
		maxCount = maxAwaitedCopyStartCount
	}
	if tables.wholeCopyStartCount >= maxCount {
		return false
	}
	tables.wholeCopyStartCount++
	return true
}

// HasCopyWork reports whether the leader has a reason to call AdvanceCopies.
func (s *State) HasCopyWork() bool { return len(s.copying.due) > 0 }

// ScanCopies makes a part of the waiting tables due. The leader must call it in each tick.
func (s *State) ScanCopies() {
	tables := &s.copying
	if tables.wholeCopyStartCount = 0; tables.scannedCount == len(tables.waiting) {
		tables.scannedCount = 0
	}
	end := min(tables.scannedCount+max(minScannedTableCount, len(tables.waiting)/maxScanTickCount), len(tables.waiting))
	for _, table := range tables.waiting[tables.scannedCount:end] {
		table.markCopying()
	}
	if tables.scannedCount = end; end == len(tables.waiting) {
		tables.scannedCount = 0
		s.pruneCopyingTables()
	}
}

func (s *State) pruneCopyingTables() {
	tables, isFinished := &s.copying, func(t *Table) bool { return !t.isCopying }
	for index, t := range slices.Backward(tables.waiting) {
		t.isCopying = len(t.delayed) > 0 || t.tracker != nil && t.tracker.loggedIndex < t.tracker.changedIndex && !t.isDropped
		if t.isCopyDue = t.isCopyDue && t.isCopying; !t.isCopying && index < tables.scannedCount {
			tables.scannedCount--
		}
	}
	tables.waiting, tables.due = slices.DeleteFunc(tables.waiting, isFinished), slices.DeleteFunc(tables.due, isFinished)
}
