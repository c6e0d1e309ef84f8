package lockstate

// One view may give a group 65,536 namespaces. Its entry creates only a slice of their tables, and the leader logs a
// command for each further slice. A pending table starts empty or as a copy, exactly as under a view that arrives
// later. Its requests get STATUS_RETRY meanwhile. A view never delays the loss of a table.

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// These are part of the rules for applying an entry.
const (
	// pendingTableVersion is the first version with Command.create_tables.
	pendingTableVersion = 7
	// A slice ends once it has cost creationBudget, which takes about 10 ms. A table costs tableCreationCost plus its size,
	// and a namespace that needs none skippedEntryCost.
	creationBudget    = 4 << 20
	tableCreationCost = 2 << 10
	skippedEntryCost  = 128
)

// needsCreation reports whether the table of entry, which may be nil, has yet to start empty or as a copy.
func (s *State) needsCreation(entry *meridianv1.Namespace, current *Table) bool {
	return s.isOwnEntry(entry) && (current == nil || current.Namespace.TableId != entry.TableId) && (!entry.Imported || s.hasActivatedCopy(entry))
}

// deferCreation reports whether the table of entry is left pending.
func (u *tableUpdate) deferCreation(entry *meridianv1.Namespace, current *Table) bool {
	if u.budget > 0 || u.version < pendingTableVersion || !u.needsCreation(entry, current) {
		return false
	}
	u.firstPendingName = min(cmp.Or(u.firstPendingName, entry.Name), entry.Name)
	return true
}

func (s *State) restorePendingTables() {
	isPending := func(entry *meridianv1.Namespace) bool { return s.needsCreation(entry, s.tablesByName[entry.Name]) }
	if index := slices.IndexFunc(s.view.GetNamespaces(), isPending); index >= 0 && s.version >= pendingTableVersion {
		s.firstPendingName = s.view.Namespaces[index].Name
	}
}

// BuildCreationCommand returns the command for the next slice of pending tables, or nil if there is none.
func (s *State) BuildCreationCommand() *statepb.Command {
	if s.firstPendingName == "" {
		return nil
	}
	return &statepb.Command{Kind: &statepb.Command_CreateTables{CreateTables: s.firstPendingName}}
}

func (s *State) createTables(firstName string, now clock.Instant) {
	s.counters.TableSlices++
	entries, update := s.view.Namespaces, s.startTableUpdate(s.fastTiming, now)
	index, _ := slices.BinarySearchFunc(entries, firstName, func(entry *meridianv1.Namespace, name string) int { return cmp.Compare(entry.Name, name) })
	for ; index < len(entries) && update.budget > 0; index++ {
		if entry := entries[index]; s.needsCreation(entry, s.tablesByName[entry.Name]) {
			update.updateTable(entry.Name, entry)
		} else {
			update.budget -= skippedEntryCost
		}
	}
	update.finishUpdate()
	switch {
	case s.firstPendingName < firstName: // None is pending, or a view since the proposal has left an earlier one.
	case index < len(entries):
		s.firstPendingName = max(s.firstPendingName, entries[index].Name)
	default:
		s.firstPendingName = ""
	}
}
