package lockstate

import (
	"iter"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/invariant"
)

// slot is the index of a record in a slab. 0 is no record. Slot numbers differ
// between replicas, so no replicated behavior may depend on their order.
type slot[T any] uint32

type (
	sessionSlot = slot[session]
	lockSlot    = slot[lock]
	waiterSlot  = slot[waiter]
	cellSlot    = slot[cell]
)

const recordsPerPage = 128

// pages is a read-only view of a slab. A free record is the zero value.
// A page is a slice, because the nil check of a pointer to an array would load its first cache line.
type pages[T comparable] [][]T

// get returns a record for reading. The pointer is stale after the next edit,
// allocate or free in the same slab.
func (p pages[T]) get(index slot[T]) *T { return &p[index/recordsPerPage][index%recordsPerPage] }

func (p pages[T]) getCapacity() slot[T] { return slot[T](len(p) * recordsPerPage) }

// getOrZero is get for an index that may exceed the capacity.
func (p pages[T]) getOrZero(index slot[T]) (record T) {
	if index < p.getCapacity() {
		record = *p.get(index)
	}
	return record
}

// iterate yields the records in use from start up to end.
func (p pages[T]) iterate(start, end slot[T]) iter.Seq2[slot[T], *T] {
	return func(yield func(slot[T], *T) bool) {
		var zero T
		for index := start; index < min(end, p.getCapacity()); index++ {
			if record := p.get(index); *record != zero && !yield(index, record) {
				return
			}
		}
	}
}

// slab stores records without pointers, so the garbage collector does not scan
// them, in copy-on-write pages, so a snapshot does not stop changes.
type slab[T comparable] struct {
	pages[T]
	// isShared[i] is true if a capture may still read pages[i].
	isShared  []bool
	freeSlots []slot[T]
	lastSlot  slot[T]
}

func (s *slab[T]) getCount() int { return int(s.lastSlot) - len(s.freeSlots) }

// edit returns a record for writing. The pointer is valid until capture.
func (s *slab[T]) edit(index slot[T]) *T {
	if pageIndex := index / recordsPerPage; s.isShared[pageIndex] {
		s.pages[pageIndex], s.isShared[pageIndex] = slices.Clone(s.pages[pageIndex]), false
	}
	return s.get(index)
}

func (s *slab[T]) allocate() (slot[T], *T) {
	if count := len(s.freeSlots); count > 0 {
		index := s.freeSlots[count-1]
		s.freeSlots = s.freeSlots[:count-1]
		return index, s.edit(index)
	}
	if s.lastSlot++; s.lastSlot >= s.getCapacity() {
		s.pages, s.isShared = append(s.pages, make([]T, recordsPerPage)), append(s.isShared, false)
	}
	return s.lastSlot, s.edit(s.lastSlot)
}

func (s *slab[T]) free(index slot[T]) {
	var zero T
	record := s.edit(index)
	if *record == zero {
		invariant.Failf("%T record %d is already free", zero, index)
	}
	*record = zero
	s.freeSlots = append(s.freeSlots, index)
}

// capture returns a view that later changes do not affect.
func (s *slab[T]) capture() pages[T] {
	for i := range s.isShared {
		s.isShared[i] = true
	}
	return slices.Clone(s.pages)
}
