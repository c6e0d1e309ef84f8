package lockstate

import (
	"container/heap"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// worklist finds the tables that have background work, so that the cost of a tick
// or of a reclaim command does not grow with the number of namespaces. It is derived
// from the tables, which update it.
type worklist struct {
	// scans has every table, ordered by nextScanTime.
	scans tableHeap
	// reclaimable has every table with ended sessions, and possibly others. It is
	// sorted by name, because the order of reclaiming is replicated behavior.
	reclaimable []*Table
	// active is sorted by name (activity.go).
	active          []*Table
	nextIdleCheckAt clock.Instant
	// nextPhase is the scanPhase of the next table.
	nextPhase time.Duration
}

// scanPhaseStep is the golden section of scanInterval, whose multiples spread evenly whatever their number.
const scanPhaseStep = scanInterval * 618034 / 1000000

func (s *State) getWorklist() *worklist {
	if s.worklist == nil {
		s.worklist = &worklist{}
		for _, table := range s.tables {
			s.worklist.addTable(table)
		}
	}
	return s.worklist
}

func (w *worklist) addTable(table *Table) {
	table.worklist, table.scanPhase, w.nextPhase = w, w.nextPhase, (w.nextPhase+scanPhaseStep)%scanInterval
	heap.Push(&w.scans, table)
	if table.HasEndedSessions() {
		w.addReclaimable(table)
	}
	w.activateIfBusy(table)
}

// removeTable must be followed by purgeDroppedTables.
func (w *worklist) removeTable(table *Table) {
	heap.Remove(&w.scans, table.heapIndex)
	table.worklist = nil
}

func (w *worklist) purgeDroppedTables() {
	isDropped := func(table *Table) bool { return table.worklist == nil }
	w.reclaimable, w.active = slices.DeleteFunc(w.reclaimable, isDropped), slices.DeleteFunc(w.active, isDropped)
}

// addReclaimable does nothing for the nil worklist of a table that is not listed.
func (w *worklist) addReclaimable(table *Table) {
	if w != nil {
		w.reclaimable = insertByName(w.reclaimable, table)
	}
}

// insertByName replaces a table of the same name.
func insertByName(tables []*Table, table *Table) []*Table {
	if len(tables) > 0 && tables[len(tables)-1].GetName() < table.GetName() {
		return append(tables, table)
	}
	index, isListed := slices.BinarySearchFunc(tables, table, func(a, b *Table) int { return strings.Compare(a.GetName(), b.GetName()) })
	if !isListed {
		return slices.Insert(tables, index, table)
	}
	tables[index] = table
	return tables
}

// listReclaimable returns the tables that have ended sessions, sorted by name.
func (w *worklist) listReclaimable() []*Table {
	w.reclaimable = slices.DeleteFunc(w.reclaimable, func(table *Table) bool { return !table.HasEndedSessions() })
	return w.reclaimable
}

func (t *Table) setScanTime(scanTime clock.Instant) {
	t.nextScanTime = scanTime
	if t.worklist != nil {
		heap.Fix(&t.worklist.scans, t.heapIndex)
	}
}

// minTableBudget is a table's part of tickBudget while the scans of many others are due.
const minTableBudget = tickBudget >> MaxBudgetShift

// MaxBudgetShift is the highest Context.BudgetShift that has an effect.
const MaxBudgetShift = 4

// ListTimeoutCommands returns the commands of Table.appendTimeoutCommands for all tables.
func (s *State) ListTimeoutCommands(context *Context) (commands []*statepb.Command) {
	s.context = context
	s.tickElectionSets(context)
	s.tickSetSummary(context.Now)
	dueTables := s.getWorklist().scans.appendDueTables(nil, 0, context.Now)
	for _, table := range dueTables {
		commands = table.appendTimeoutCommands(commands, context, max(tickBudget>>context.BudgetShift/len(dueTables), minTableBudget))
	}
	return s.appendSetCommands(commands, context.Now)
}

// tableHeap implements heap.Interface, ordered by nextScanTime.
type tableHeap []*Table

// appendDueTables appends the tables at or below index whose scan is due.
func (h tableHeap) appendDueTables(due []*Table, index int, now clock.Instant) []*Table {
	if index >= len(h) || h[index].nextScanTime > now {
		return due
	}
	due = h.appendDueTables(append(due, h[index]), 2*index+1, now)
	return h.appendDueTables(due, 2*index+2, now)
}

func (h tableHeap) Len() int           { return len(h) }
func (h tableHeap) Less(i, j int) bool { return h[i].nextScanTime < h[j].nextScanTime }

func (h tableHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *tableHeap) Push(value any) {
	table := value.(*Table)
	table.heapIndex, *h = len(*h), append(*h, table)
}

func (h *tableHeap) Pop() any {
	last := len(*h) - 1
	table := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return table
}
