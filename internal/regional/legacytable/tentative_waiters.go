package legacytable

import (
	"iter"

	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// tentativeWaiters keeps each tentative grant visible as the waiter that it still is to
// clients. Its slot in store.waiters stays allocated but empty, so a listing in progress
// meets it exactly once. This is derived from the replicated state, and never affects it.
type tentativeWaiters struct {
	slotsByLock   map[lockstore.LockSlot]lockstore.WaiterSlot
	recordsBySlot map[lockstore.WaiterSlot]*lockstore.Waiter
}

// addTentativeWaiter takes the slot that was freed last.
func (t *Table) addTentativeWaiter(record *lockstore.Waiter) {
	if t.tentative.slotsByLock == nil {
		t.tentative = tentativeWaiters{map[lockstore.LockSlot]lockstore.WaiterSlot{}, map[lockstore.WaiterSlot]*lockstore.Waiter{}}
	}
	index, _ := t.Waiters.Allocate()
	t.tentative.slotsByLock[record.Lock], t.tentative.recordsBySlot[index] = index, record
}

// removeTentativeWaiter does nothing if the lock has no tentative grant.
func (t *Table) removeTentativeWaiter(lockIndex lockstore.LockSlot) {
	if len(t.tentative.slotsByLock) == 0 {
		return
	}
	if index := t.tentative.slotsByLock[lockIndex]; index != 0 {
		delete(t.tentative.slotsByLock, lockIndex)
		delete(t.tentative.recordsBySlot, index)
		t.Waiters.FreeSlots = append(t.Waiters.FreeSlots, index)
	}
}

// rebuildTentativeWaiters follows the loading of records, which lack these waiters'
// revisions. The revision 0 orders them first, as they are in their queues.
func (t *Table) rebuildTentativeWaiters() {
	for sessionIndex := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		for _, lockIndex := range t.ListTentativeGrants(sessionIndex) {
			t.addTentativeWaiter(&lockstore.Waiter{WaiterKey: lockstore.WaiterKey{Session: sessionIndex, Lock: lockIndex, AcquireID: t.Locks.Get(lockIndex).AcquireID}})
		}
	}
}

// VisibleWaiters is the waiters that clients see: the queued and the tentative ones.
type VisibleWaiters struct {
	lockstore.Pages[lockstore.Waiter]
	tentative tentativeWaiters
}

// GetVisibleWaiters returns the waiters that a listing shows.
func (t *Table) GetVisibleWaiters() VisibleWaiters {
	return VisibleWaiters{t.Waiters.Pages, t.tentative}
}

// Iterate yields the waiters in the slots from start up to end.
func (v VisibleWaiters) Iterate(start, end lockstore.WaiterSlot) iter.Seq2[lockstore.WaiterSlot, *lockstore.Waiter] {
	return func(yield func(lockstore.WaiterSlot, *lockstore.Waiter) bool) {
		for index := start; index < min(end, v.GetCapacity()); index++ {
			record := v.Get(index)
			if record.Session == 0 {
				record = v.tentative.recordsBySlot[index]
			}
			if record != nil && !yield(index, record) {
				return
			}
		}
	}
}

// IterateVisibleQueue yields the tentative waiter of a lock, and then its queue.
func (t *Table) IterateVisibleQueue(lockIndex lockstore.LockSlot) iter.Seq[*lockstore.Waiter] {
	return func(yield func(*lockstore.Waiter) bool) {
		if record := t.tentative.recordsBySlot[t.tentative.slotsByLock[lockIndex]]; record != nil && !yield(record) {
			return
		}
		for index := range lockstore.IterateQueue(t.Waiters.Pages, t.Locks.Get(lockIndex).Waiters) {
			if !yield(t.Waiters.Get(index)) {
				return
			}
		}
	}
}

// HasTentativeGrants reports whether any grant of the table is tentative.
func (t *Table) HasTentativeGrants() bool { return len(t.tentative.slotsByLock) > 0 }
