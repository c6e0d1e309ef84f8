package lockstate

import (
	"iter"
	"maps"
	"slices"
)

// tentativeWaiters keeps each tentative grant visible as the waiter that it still is to
// clients. Its slot in store.waiters stays allocated but empty, so a listing in progress
// meets it exactly once. This is derived from the replicated state, and never affects it.
type tentativeWaiters struct {
	slotsByLock   map[lockSlot]waiterSlot
	recordsBySlot map[waiterSlot]*waiter
}

// addTentativeWaiter takes the slot that was freed last.
func (t *rules) addTentativeWaiter(record *waiter) {
	if t.tentative.slotsByLock == nil {
		t.tentative = tentativeWaiters{map[lockSlot]waiterSlot{}, map[waiterSlot]*waiter{}}
	}
	index, _ := t.waiters.allocate()
	t.tentative.slotsByLock[record.lock], t.tentative.recordsBySlot[index] = index, record
}

// removeTentativeWaiter does nothing if the lock has no tentative grant.
func (t *rules) removeTentativeWaiter(lockIndex lockSlot) {
	if len(t.tentative.slotsByLock) == 0 {
		return
	}
	if index := t.tentative.slotsByLock[lockIndex]; index != 0 {
		delete(t.tentative.slotsByLock, lockIndex)
		delete(t.tentative.recordsBySlot, index)
		t.waiters.freeSlots = append(t.waiters.freeSlots, index)
	}
}

// rebuildTentativeWaiters follows the loading of records, which lack these waiters'
// revisions. The revision 0 orders them first, as they are in their queues.
func (t *rules) rebuildTentativeWaiters() {
	for _, lockIndex := range slices.Sorted(maps.Keys(t.tentative.slotsByLock)) {
		t.removeTentativeWaiter(lockIndex)
	}
	for sessionIndex := range t.sessions.iterate(0, t.sessions.getCapacity()) {
		for _, lockIndex := range t.listTentativeGrants(sessionIndex) {
			t.addTentativeWaiter(&waiter{waiterKey: waiterKey{sessionIndex, lockIndex, t.locks.get(lockIndex).acquireID}})
		}
	}
}

// visibleWaiters is the waiters that clients see: the queued and the tentative ones.
type visibleWaiters struct {
	pages[waiter]
	tentative tentativeWaiters
}

func (t *rules) getVisibleWaiters() visibleWaiters {
	return visibleWaiters{t.waiters.pages, t.tentative}
}

func (v visibleWaiters) iterate(start, end waiterSlot) iter.Seq2[waiterSlot, *waiter] {
	return func(yield func(waiterSlot, *waiter) bool) {
		for index := start; index < min(end, v.getCapacity()); index++ {
			record := v.get(index)
			if record.session == 0 {
				record = v.tentative.recordsBySlot[index]
			}
			if record != nil && !yield(index, record) {
				return
			}
		}
	}
}

// iterateVisibleQueue yields the tentative waiter of a lock, and then its queue.
func (t *rules) iterateVisibleQueue(lockIndex lockSlot) iter.Seq[*waiter] {
	return func(yield func(*waiter) bool) {
		if record := t.tentative.recordsBySlot[t.tentative.slotsByLock[lockIndex]]; record != nil && !yield(record) {
			return
		}
		for index := range iterateQueue(t.waiters.pages, t.locks.get(lockIndex).waiters) {
			if !yield(t.waiters.get(index)) {
				return
			}
		}
	}
}
