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
	var added []*Table
	var removedNames []string
	work := s.getWorklist()
	for change := range directory.IterateChanges(previous, s.view.Namespaces) {
		s.counters.ViewChanges++
		var table *Table
		current := s.tablesByName[change.Name()]
		if change.After != nil && directory.GetTableGroup(change.After) == s.Group().GetName() {
			table = s.selectTable(change.After, current, now)
		}
		s.dropEndedCopy(change.Name())
		if current != nil && current != table {
			s.dropTable(current)
		}
		if table == nil {
			if current != nil {
				removedNames = append(removedNames, change.Name())
			}
			continue
		}
		previousEntry := cmp.Or(table.Namespace, change.After)
		s.setEntry(table, change.After)
		if table != current {
			added, s.tablesByName[change.Name()] = append(added, table), table
			s.countStore(table.Store, 1)
			work.addTable(table)
		}
		table.rescheduleShortExpiries(previousEntry, previousTiming)
		work.activateIfBusy(table)
	}
	if len(added)+len(removedNames) > 0 {
		s.tables = directory.MergeSorted(s.tables, added, removedNames, (*Table).GetName)
		work.purgeDroppedTables()
	}
	s.pruneCopyingTables()
	s.mayNeedReclaim = s.mayNeedReclaim || len(work.listReclaimable()) > 0
	if previousTiming != s.fastTiming {
		for _, table := range s.tables {
			table.rescheduleShortExpiries(table.Namespace, previousTiming)
		}
	}
}

func (s *State) setEntry(table *Table, namespace *meridianv1.Namespace) {
	table.Namespace = namespace
	table.followHistorySettings(false)
	floor, _ := directory.GetTokenRange(namespace)
	table.Revision = max(table.Revision, floor)
	table.followSecondary()
}

// dropTable leaves table in s.tables.
func (s *State) dropTable(table *Table) {
	table.stopRecorder()
	delete(s.tablesByName, table.Namespace.Name)
	s.countStore(table.Store, -1)
	s.worklist.removeTable(table)
}

// dropAllTables precedes the first view of another global log, in which table IDs have other meanings.
func (s *State) dropAllTables() {
	for _, table := range s.tables {
		table.stopRecorder()
	}
	s.tables, s.tablesByName, s.worklist = nil, map[string]*Table{}, nil
	clear(s.imports)
	clear(s.copies)
	s.recountCapacity()
}

// dropImport does nothing if no table is arriving for name.
func (s *State) dropImport(name string) {
	if arriving := s.imports[name]; arriving != nil {
		delete(s.imports, name)
		s.countStore(arriving.table, -1)
	}
}
