package lockstore

import (
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/platform/workcount"
)

// NameSeparator joins the names of an acquisition. No valid name contains it.
const NameSeparator = "\x00"

// siblingLinks is the position of a waiter among those of its acquisition, whose last has no next. It is zero until the first lookup
// of their names, and after the deletion of any of them. It is derived from the records, and is in no snapshot.
type siblingLinks struct{ first, next WaiterSlot }

func (t *Store) getSiblingLinks(index WaiterSlot) siblingLinks {
	if int(index) >= len(t.siblings) {
		return siblingLinks{}
	}
	workcount.CountVisit()
	return t.siblings[index]
}

// GetFirstWaiter returns the waiter that stands for the whole acquisition of the waiter index.
func (t *Store) GetFirstWaiter(index WaiterSlot) WaiterSlot {
	if t.Waiters.Get(index).AllNames == 0 {
		return index
	}
	if first := t.getSiblingLinks(index).first; first != 0 {
		return first
	}
	return t.findSiblings(index)[0]
}

// AppendAcquisition appends every waiter of the acquisition that index is part of.
func (t *Store) AppendAcquisition(waiters []WaiterSlot, index WaiterSlot) []WaiterSlot {
	if t.Waiters.Get(index).AllNames == 0 {
		return append(waiters, index)
	}
	sibling := t.getSiblingLinks(index).first
	if sibling == 0 {
		return append(waiters, t.findSiblings(index)...)
	}
	for ; sibling != 0; sibling = t.getSiblingLinks(sibling).next {
		waiters = append(waiters, sibling)
	}
	return waiters
}

// findSiblings looks up the names of a waiter's acquisition. It links the waiters unless one is missing or is from
// another acquisition with the same ID, which formats before 7 allow.
func (t *Store) findSiblings(index WaiterSlot) (waiters []WaiterSlot) {
	record, isComplete := t.Waiters.Get(index), true
	for name := range strings.SplitSeq(string(AppendBytes(nil, t.Cells.Pages, record.AllNames)), NameSeparator) {
		sibling := t.FindWaiter(WaiterKey{record.Session, t.FindLock(name), record.AcquireID})
		if isComplete = isComplete && sibling != 0 && t.Waiters.Get(sibling).Revision == record.Revision; sibling != 0 {
			waiters = append(waiters, sibling)
		}
	}
	if isComplete {
		t.siblings = append(t.siblings, make([]siblingLinks, int(t.Waiters.GetCapacity())-len(t.siblings))...)
		var next WaiterSlot
		for _, sibling := range slices.Backward(waiters) {
			t.siblings[sibling], next = siblingLinks{waiters[0], next}, sibling
		}
	}
	return waiters
}

// unlinkSiblings precedes the deletion of a waiter.
func (t *Store) unlinkSiblings(index WaiterSlot) {
	for sibling := t.getSiblingLinks(index).first; sibling != 0; {
		next := t.siblings[sibling].next
		t.siblings[sibling], sibling = siblingLinks{}, next
	}
}
