package lockstate

// Periodic work visits only the active tables. A table becomes active with a request, or with a
// directory entry that needs attention. It stays so until it is empty and unused for idleCheckInterval.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const idleCheckInterval = 10 * time.Second

// ActiveTables returns every table that has a record, a watcher, a pending move or a report to send, or
// has had a recent request. They are sorted by name.
func (s *State) ActiveTables() []*Table { return s.getWorklist().active }

// SelectTables returns the tables in page, which may be nil.
func (s *State) SelectTables(page *meridianv1.NamespacePage) []*Table {
	return protocol.SelectPage(s.tables, page, (*Table).GetName, func(string) bool { return true })
}

// DeactivateIdleTables frees the memory of the tables that have become idle. Every replica calls it in each tick.
func (s *State) DeactivateIdleTables(now clock.Instant) {
	work := s.getWorklist()
	if now < work.nextIdleCheckAt {
		return
	}
	work.nextIdleCheckAt = now.Add(idleCheckInterval)
	work.active = slices.DeleteFunc(work.active, func(table *Table) bool {
		table.isActive = table.isBusy() || table.requestCount != table.checkedRequestCount
		if table.checkedRequestCount = table.requestCount; !table.isActive && table.current != nil && table.tracker == nil {
			table.ReleaseEmptyPages()
			table.rules.restartProbes()
			table.liveness, table.checkTimes, table.voterRecords = livenessPages{}, nil, nil
		}
		return !table.isActive
	})
}

func (t *Table) isBusy() bool {
	return !t.IsEmpty() || t.watchers != nil || t.CountElectionSets() > 0 || len(t.revokedGrants) > 0 ||
		t.Namespace.Move != nil || t.Namespace.SuspendedGroup != "" || t.NeedsEpoch()
}

func (w *worklist) activateIfBusy(table *Table) {
	if table.isBusy() {
		w.activateTable(table)
	}
}

// activateTable does nothing for the nil worklist of a table that is not listed yet.
func (w *worklist) activateTable(table *Table) {
	if w != nil && !table.isActive {
		table.isActive, table.activationRequestCount, w.active = true, table.requestCount, insertByName(w.active, table)
	}
}

// ActivationRequestCount returns the value of RequestCount when the table last became active.
func (t *Table) ActivationRequestCount() uint64 { return t.activationRequestCount }
