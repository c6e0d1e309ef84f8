package lockstore

// The offered waiters of a lock are the first of its queue, and have one mode. An exclusive offer is the only one.
// The others are counted, so that no command scans the offers to thousands of readers.

import "github.com/cinderholt/meridian/internal/protocol"

// GetOffers returns the number of a lock's offered waiters, and the last of them or 0.
func (t *Store) GetOffers(head LockSlot) (count int, last WaiterSlot) {
	record := t.Locks.Get(head)
	if record.Waiters == 0 || t.Waiters.Get(record.Waiters).State != StateOffered {
		return 0, 0
	}
	if t.Waiters.Get(record.Waiters).Mode == protocol.ModeExclusive {
		return 1, record.Waiters
	}
	shared := t.findSharing(record)
	return shared.offerCount, shared.lastOffer
}

// FindNextWaiter returns the first waiter in the queue of a lock that is not offered, or 0.
func (t *Store) FindNextWaiter(head LockSlot) WaiterSlot {
	first := t.Locks.Get(head).Waiters
	_, last := t.GetOffers(head)
	if last == 0 {
		return first
	}
	if next := t.Waiters.Get(last).QueueLinks.Next; next != first {
		return next
	}
	return 0
}

// SetWaiterState changes only the state. A waiter that is offered must follow the other offers of its lock.
func (t *Store) SetWaiterState(index WaiterSlot, next State) {
	t.countOffer(index, -1)
	t.EditWaiter(index).State = next
	t.countOffer(index, 1)
}

// countOffer takes 1 for a waiter that has just got its state, and -1 for one that is about to leave it.
func (t *Store) countOffer(index WaiterSlot, delta int) {
	record := t.Waiters.Get(index)
	if record.State != StateOffered || record.Mode == protocol.ModeExclusive {
		return
	}
	shared := t.ensureSharing(record.Lock)
	if shared.offerCount += delta; delta < 0 && shared.lastOffer == index {
		shared.lastOffer = record.QueueLinks.Previous
	} else if delta > 0 && !t.precedesOffer(record) {
		shared.lastOffer = index
	}
}

// precedesOffer reports whether an offered waiter follows record in its queue, as when a copy inserts it again.
func (t *Store) precedesOffer(record *Waiter) bool {
	next := record.QueueLinks.Next
	return next != t.Locks.Get(record.Lock).Waiters && t.Waiters.Get(next).State == StateOffered
}

// countWaiter takes 1 for a waiter that has just been added, and -1 for one that is about to be deleted.
func (t *Store) countWaiter(index WaiterSlot, delta int) {
	t.countOffer(index, delta)
	if record := t.Waiters.Get(index); record.Mode.GetPermitCount() != 0 {
		shared := t.ensureSharing(record.Lock)
		shared.permitWaiterCount, shared.permitMode = shared.permitWaiterCount+delta, record.Mode
	}
}

// GetPermitCount returns the number of permits that the grants or waiters of a lock have asked for, or 0 if none has.
func (t *Store) GetPermitCount(head LockSlot) uint32 {
	if shared := t.findSharing(t.Locks.Get(head)); shared != nil && shared.permitWaiterCount > 0 {
		return shared.permitMode.GetPermitCount()
	}
	_, mode := t.CountGrants(head)
	return mode.GetPermitCount()
}
