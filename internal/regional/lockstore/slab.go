package lockstore

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/platform/workcount"
)

// Slot is the index of a record in a slab. 0 is no record. Slot numbers differ
// between replicas, so no replicated behavior may depend on their order.
type Slot[T any] uint32

type (
	// SessionSlot is the slot of a Session.
	SessionSlot = Slot[Session]
	// LockSlot is the slot of a Lock.
	LockSlot = Slot[Lock]
	// WaiterSlot is the slot of a Waiter.
	WaiterSlot = Slot[Waiter]
	holdSlot   = Slot[Hold]
	// CellSlot is the slot of the first cell of a byte string.
	CellSlot = Slot[cell]
)

const (
	// RecordsPerPage is the number of records that a change copies after a capture.
	RecordsPerPage = 128
	// The first RecordsPerPage slots are divided into small pages, because most tables have few records.
	// One page that grows would invalidate the pointers that Edit has returned.
	recordsPerSmallPage = 4
	smallPageCount      = RecordsPerPage / recordsPerSmallPage
)

// Pages is a read-only view of a slab, with a pointer to the first record of each page. A free record is the zero value.
type Pages[T comparable] []*T

// locateSlot returns the index of the page that has slot, and the index of the record in it.
func locateSlot(slot uint32) (pageIndex, recordIndex uint32) {
	if slot < RecordsPerPage {
		return slot / recordsPerSmallPage, slot % recordsPerSmallPage
	}
	return slot/RecordsPerPage + (smallPageCount - 1), slot % RecordsPerPage
}

func getPageLength(pageIndex int) uint8 {
	if pageIndex < smallPageCount {
		return recordsPerSmallPage
	}
	return RecordsPerPage
}

// Get returns a record for reading. The pointer is stale after the next edit,
// allocate or free in the same slab.
func (p Pages[T]) Get(index Slot[T]) *T {
	pageIndex, recordIndex := locateSlot(uint32(index))
	if workcount.IsEnabled { // A call would count against the inlining budget of every caller.
		workcount.VisitCount.Add(1)
	}
	return (*T)(unsafe.Add(unsafe.Pointer(p[pageIndex]), uintptr(recordIndex)*unsafe.Sizeof(*p[0])))
}

// Prefetch starts loading a record.
func (p Pages[T]) Prefetch(index Slot[T]) { cpucache.Prefetch(p.Get(index)) }

// GetCapacity returns a slot above every record.
func (p Pages[T]) GetCapacity() Slot[T] {
	return Slot[T](max(len(p)*recordsPerSmallPage, (len(p)-(smallPageCount-1))*RecordsPerPage))
}

// GetOrZero is get for an index that may exceed the capacity.
func (p Pages[T]) GetOrZero(index Slot[T]) (record T) {
	if index < p.GetCapacity() {
		record = *p.Get(index)
	}
	return record
}

// Iterate yields the records in use from start up to end.
func (p Pages[T]) Iterate(start, end Slot[T]) iter.Seq2[Slot[T], *T] {
	return func(yield func(Slot[T], *T) bool) {
		var zero T
		for index := start; index < min(end, p.GetCapacity()); index++ {
			if record := p.Get(index); *record != zero && !yield(index, record) {
				return
			}
		}
	}
}

// slab stores records without pointers, so the garbage collector does not scan
// them, in copy-on-write pages, so a snapshot does not stop changes.
type slab[T comparable] struct {
	Pages[T]
	// sharedLengths[i] is the length of page i if a capture may still read it, and else 0.
	sharedLengths []uint8
	FreeSlots     []Slot[T]
	lastSlot      Slot[T]
}

func (s *slab[T]) GetCount() int { return int(s.lastSlot) - len(s.FreeSlots) }

// Iterate is that of Pages, but skips the slots that were never used.
func (s *slab[T]) Iterate(start, end Slot[T]) iter.Seq2[Slot[T], *T] {
	return s.Pages.Iterate(max(start, 1), min(end, s.lastSlot+1))
}

// Edit returns a record for writing. The pointer is valid until capture.
//
// It calls neither Get nor slices.Clone, to stay within the inlining budget. Otherwise each caller would check
// the result for nil by loading the record's first cache line, which is often a miss (journal/server-memory.md).
func (s *slab[T]) Edit(index Slot[T]) *T {
	pageIndex, recordIndex := locateSlot(uint32(index))
	if s.sharedLengths[pageIndex] != 0 {
		s.Pages[pageIndex] = unsafe.SliceData(append([]T(nil), unsafe.Slice(s.Pages[pageIndex], s.sharedLengths[pageIndex])...))
		s.sharedLengths[pageIndex] = 0
	}
	if workcount.IsEnabled {
		workcount.VisitCount.Add(1)
	}
	return (*T)(unsafe.Add(unsafe.Pointer(s.Pages[pageIndex]), uintptr(recordIndex)*unsafe.Sizeof(*s.Pages[0])))
}

func (s *slab[T]) Allocate() (Slot[T], *T) {
	if count := len(s.FreeSlots); count > 0 {
		index := s.FreeSlots[count-1]
		s.FreeSlots = s.FreeSlots[:count-1]
		return index, s.Edit(index)
	}
	if s.lastSlot++; s.lastSlot >= s.GetCapacity() {
		page := make([]T, getPageLength(len(s.Pages)))
		s.Pages, s.sharedLengths = append(s.Pages, &page[0]), append(s.sharedLengths, 0)
	}
	return s.lastSlot, s.Edit(s.lastSlot)
}

func (s *slab[T]) Free(index Slot[T]) {
	var zero T
	record := s.Edit(index)
	if *record == zero {
		invariant.Failf("%T record %d is already free", zero, index)
	}
	*record = zero
	s.FreeSlots = append(s.FreeSlots, index)
}

// capture returns a view that later changes do not affect.
func (s *slab[T]) capture() Pages[T] {
	for i := range s.sharedLengths {
		s.sharedLengths[i] = getPageLength(i)
	}
	return slices.Clone(s.Pages)
}

// PrefetchWindow is about the number of cache misses that a core can overlap.
const PrefetchWindow = 32
