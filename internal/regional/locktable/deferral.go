package locktable

// A waiter that must outlast an unknown minimum hold is deferred: it is suspended, so that it blocks nobody, although it
// has answered. No command marks the end of that time. So the next ACQUIRE with a hold first returns all that are due
// to their queues, and none of them is passed by the one that happens to ask first.

import (
	"cmp"
	"slices"

	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// deferAcquisition requires a suspended acquisition.
func (t *Table) deferAcquisition(a Acquisition) {
	if *t.version < DeferredWaiterVersion || t.Waiters.Get(a[0]).IsDeferred {
		return
	}
	for _, index := range a {
		record := t.EditWaiter(index)
		record.IsDeferred = true
		t.QueueList.MoveToFront(&t.EditLock(record.Lock).Suspended, index)
	}
}

// resumeDeferredWaiters queues the deferred acquisitions that are due, for the locks at t.lockSlots and for those
// that they share, before an acquisition with that hold may take them. It reports whether there were any, and
// advanceQueues must then follow. Guard DEFERRED_IN_ORDER.
func (t *Table) resumeDeferredWaiters(minHoldMilliseconds uint32) bool {
	if minHoldMilliseconds == 0 || !t.HasPredecessor || t.getUnknownHold(minHoldMilliseconds) > 0 {
		return false
	}
	var due []Acquisition
	lockIndexes, isVisited := slices.Clone(t.lockSlots), map[lockstore.LockSlot]bool{0: true}
	for i := 0; i < len(lockIndexes); i++ { //nolint:intrange // The loop appends to the slice.
		if isVisited[lockIndexes[i]] {
			continue
		}
		isVisited[lockIndexes[i]] = true
		for index := range lockstore.IterateQueue(t.Waiters.Pages, t.Locks.Get(lockIndexes[i]).Suspended) {
			record := t.Waiters.Get(index)
			if !record.IsDeferred {
				break
			}
			if t.getUnknownHold(record.MinHoldMilliseconds) > 0 {
				continue
			}
			a := t.GetAcquisition(index)
			for _, sibling := range a {
				lockIndexes = append(lockIndexes, t.Waiters.Get(sibling).Lock)
			}
			if a[0] == index {
				due = append(due, a)
			}
		}
	}
	slices.SortFunc(due, func(a, b Acquisition) int {
		return cmp.Compare(t.Waiters.Get(b[0]).Revision, t.Waiters.Get(a[0]).Revision)
	})
	for _, a := range due {
		t.setState(a, lockstore.StateQueued)
		for _, index := range a {
			record := t.EditWaiter(index)
			record.IsDeferred = false
			t.QueueList.Remove(&t.EditLock(record.Lock).Suspended, index)
			t.insertInOrder(index)
		}
	}
	return len(due) > 0
}
