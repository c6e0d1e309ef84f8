package lockstate

import (
	"container/heap"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// worklist finds the tables that have background work, so that the cost of a tick
// or of a reclaim command does not grow with the number of namespaces. It is derived
// from the tables, which update it, and is rebuilt for each applied directory.
type worklist struct {
	view *meridianv1.Directory
	// scans has every table, ordered by nextScanTime.
	scans tableHeap
	// reclaimable has every table with ended sessions, and possibly others. It is
	// sorted by name, because the order of reclaiming is replicated behavior.
	reclaimable []*Table
}

func (s *State) getWorklist() *worklist {
	if s.worklist == nil || s.worklist.view != s.view {
		s.worklist = &worklist{view: s.view}
		for index, table := range s.tables {
			table.worklist, table.scanPhase = s.worklist, scanInterval*time.Duration(index)/time.Duration(len(s.tables))
			heap.Push(&s.worklist.scans, table)
			if table.HasEndedSessions() {
				s.worklist.addReclaimable(table)
			}
		}
	}
	return s.worklist
}

// addReclaimable does nothing for the nil worklist of a table that is not listed yet.
func (w *worklist) addReclaimable(table *Table) {
	if w == nil {
		return
	}
	compareNames := func(a, b *Table) int { return strings.Compare(a.Namespace.Name, b.Namespace.Name) }
	if index, isListed := slices.BinarySearchFunc(w.reclaimable, table, compareNames); !isListed {
		w.reclaimable = slices.Insert(w.reclaimable, index, table)
	}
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

// ListTimeoutCommands returns the commands of Table.appendTimeoutCommands for all tables.
func (s *State) ListTimeoutCommands(context *Context) (commands []*statepb.Command) {
	s.context = context
	s.tickElectionSets(context)
	for _, table := range s.getWorklist().scans.appendDueTables(nil, 0, context.Now) {
		commands = table.appendTimeoutCommands(commands, context)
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

func (*tableHeap) Pop() any { panic("a table leaves a worklist only when that is rebuilt") }
