package lockstate

// A view costs time only for the namespaces that it changes.

import (
	"cmp"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// ViewDeltaVersion is the first version with Command.apply_view_delta.
const ViewDeltaVersion = 6

// concernsGroup reports whether the view of the group called groupName lists namespace, which may be nil.
func concernsGroup(namespace *meridianv1.Namespace, groupName string) bool {
	return namespace != nil && (directory.GetTableGroup(namespace) == groupName || namespace.Move.GetDestinationGroup() == groupName ||
		namespace.Secondary.GetGroup() == groupName)
}

// BuildViewDelta returns the delta from the view of base to that of full. base is a directory or its view.
func BuildViewDelta(base, full *meridianv1.Directory, groupName string) *peerpb.DirectoryDelta {
	delta := &peerpb.DirectoryDelta{
		Bases:   []*peerpb.DirectoryPosition{directory.GetPosition(base).ToMessage()},
		Changed: BuildView(directory.ReplaceNamespaces(full, nil), groupName),
	}
	for change := range directory.IterateChanges(base.Namespaces, full.Namespaces) {
		if concernsGroup(change.After, groupName) {
			delta.Changed.Namespaces = append(delta.Changed.Namespaces, change.After)
		} else if concernsGroup(change.Before, groupName) {
			delta.RemovedNames = append(delta.RemovedNames, change.Name())
		}
	}
	return delta
}

// IsViewObsolete reports whether a state with the view applied ignores view.
func IsViewObsolete(view, applied *meridianv1.Directory) bool {
	return view.GetLogId() == applied.LogId && view.GetIndex() <= applied.Index
}

// applyViewDelta ignores a delta for another view, because a stale view is safe.
func (s *State) applyViewDelta(delta *peerpb.DirectoryDelta, now clock.Instant) error {
	next := directory.ApplyDelta(s.view, delta)
	if next == nil || IsViewObsolete(next, s.view) {
		return nil
	}
	if err := checkPolicies(delta.Changed); err != nil {
		return err
	}
	s.switchView(next, now)
	return nil
}

// updateTables adds, keeps and drops the tables of the namespaces whose entries differ from previous.
func (s *State) updateTables(previous []*meridianv1.Namespace, previousTiming directory.LeaseTiming, now clock.Instant) {
	update := s.startTableUpdate(previousTiming, now)
	for change := range directory.IterateChanges(previous, s.view.Namespaces) {
		s.counters.ViewChanges++
		update.updateTable(change.Name(), change.After)
	}
	update.finishUpdate()
	if previousTiming != s.fastTiming {
		for _, table := range s.tables {
			table.rescheduleShortExpiries(table.Namespace, previousTiming)
		}
	}
}

// tableUpdate changes the tables of some namespaces, in the order of their names.
type tableUpdate struct {
	*State
	previousTiming directory.LeaseTiming
	now            clock.Instant
	// budget is what the creation of further tables may cost (pending_tables.go).
	budget          int
	added           []*Table
	removedNames    []string
	hasDroppedTable bool
	// previousActive is set aside meanwhile. Inserting each table among those would take quadratic time.
	previousActive []*Table
}

func (s *State) startTableUpdate(previousTiming directory.LeaseTiming, now clock.Instant) *tableUpdate {
	update := &tableUpdate{State: s, previousTiming: previousTiming, now: now, budget: creationBudget, previousActive: s.getWorklist().active}
	s.worklist.active = nil
	return update
}

// updateTable takes the view's entry for name, which may be nil.
func (u *tableUpdate) updateTable(name string, entry *meridianv1.Namespace) {
	var table *Table
	s, current := u.State, u.tablesByName[name]
	isPending := u.deferCreation(entry, current)
	if !isPending && s.isOwnEntry(entry) {
		table = s.selectTable(entry, current, u.now)
	}
	if !isPending || !entry.Imported {
		s.dropEndedCopy(name)
	}
	if current != nil && current != table {
		s.dropTable(current)
		u.hasDroppedTable = true
	}
	if table == nil {
		if current != nil {
			u.removedNames = append(u.removedNames, name)
		}
		return
	}
	previousEntry := cmp.Or(table.Namespace, entry)
	s.setEntry(table, entry)
	if table != current {
		u.added, s.tablesByName[name], u.budget = append(u.added, table), table, u.budget-tableCreationCost-table.Size
		delete(s.missingTables, name)
		s.countStore(table.Store, 1)
		s.worklist.addTable(table)
	}
	table.rescheduleShortExpiries(previousEntry, u.previousTiming)
	s.worklist.activateIfBusy(table)
}

func (u *tableUpdate) finishUpdate() {
	work := u.worklist
	if len(work.active) == 0 {
		work.active = u.previousActive
	} else {
		work.active = directory.MergeSorted(u.previousActive, work.active, nil, (*Table).GetName)
	}
	if len(u.added)+len(u.removedNames) > 0 {
		u.tables = directory.MergeSorted(u.tables, u.added, u.removedNames, (*Table).GetName)
	}
	if u.hasDroppedTable {
		work.purgeDroppedTables()
		u.pruneCopyingTables()
	}
	u.mayNeedReclaim = u.mayNeedReclaim || len(work.listReclaimable()) > 0
}

// isOwnEntry reports whether the group has the table of entry, which may be nil.
func (s *State) isOwnEntry(entry *meridianv1.Namespace) bool {
	return entry != nil && directory.GetTableGroup(entry) == s.Group().GetName()
}

func (s *State) setEntry(table *Table, namespace *meridianv1.Namespace) {
	table.Namespace = namespace
	table.followHistorySettings(false)
	floor, _ := directory.GetTokenRange(namespace)
	table.recordRangeEnd(int64(floor))
	table.Revision = max(table.Revision, floor)
	table.followSecondary()
}

func (t *Table) markDropped() {
	t.stopRecorder()
	t.dropWatchers()
	if t.isDropped = true; len(t.delayed) > 0 {
		t.markCopying()
	}
}

// dropTable leaves table in s.tables.
func (s *State) dropTable(table *Table) {
	table.markDropped()
	delete(s.tablesByName, table.Namespace.Name)
	s.countStore(table.Store, -1)
	s.worklist.removeTable(table)
}

// dropAllTables precedes the first view of another global log, in which table IDs have other meanings.
func (s *State) dropAllTables() {
	for _, table := range s.tables {
		table.markDropped()
	}
	s.pruneCopyingTables()
	s.tables, s.tablesByName, s.worklist = nil, map[string]*Table{}, nil
	clear(s.imports)
	clear(s.copies)
	clear(s.unreportedCopies)
	s.recountCapacity()
}

// dropImport does nothing if no table is arriving for name.
func (s *State) dropImport(name string) {
	if arriving := s.imports[name]; arriving != nil {
		delete(s.imports, name)
		s.countStore(arriving.table, -1)
	}
}
