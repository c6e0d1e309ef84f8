package lockstate

// A free lock is reserved while its first waiter is a multi-lock acquisition that waits for another lock.
// A reservation is that waiter's turn for the free lock, so it too ends if the waiter is not eligible.

import "slices"

// reservationCheckVersion is the first format version that checks a reservation again after its start.
const reservationCheckVersion = 5

// isBlockingReservation reports whether the waiter reserves a lock for which another acquisition waits.
func (t *rules) isBlockingReservation(index waiterSlot) bool {
	awaited := t.locks.get(t.waiters.get(index).lock)
	return awaited.holder == 0 && awaited.waiters == index && awaited.waiterCount > 1
}

// skipReservations follows the end of a session's eligibility.
func (t *rules) skipReservations(sessionIndex sessionSlot) {
	if *t.version < reservationCheckVersion {
		return
	}
	for _, index := range t.listSessionWaiters(sessionIndex) {
		if t.isBlockingReservation(index) {
			// Only the names give every replica the same order within an acquisition.
			siblings := t.appendAcquisition(nil, index)
			t.pendingLocks = append(t.pendingLocks, t.waiters.get(siblings[slices.IndexFunc(siblings, t.isBlockingReservation)]).lock)
		}
	}
	t.grantNextWaiters()
}

// skipIneligibleReservation precedes a new acquisition of the lock, and reports whether it has changed any lock.
func (t *rules) skipIneligibleReservation(index lockSlot) bool {
	if record := t.locks.get(index); record.holder != 0 || *t.version < reservationCheckVersion || record.waiters == 0 || t.isEligible(record.waiters) {
		return false
	}
	t.pendingLocks = append(t.pendingLocks, index)
	t.grantNextWaiters()
	return true
}

// recordReservation makes the leader probe the lock's first waiter, if that is a blocking reservation.
func (t *rules) recordReservation(index lockSlot) {
	if first := t.locks.get(index).waiters; t.isBlockingReservation(first) {
		t.reservationEvents = append(t.reservationEvents, t.waiters.get(first).waiterKey)
	}
}

// probeReservation probes each reservation once, because a live waiter that misses a probe loses its position.
func (t *Table) probeReservation(key waiterKey, context *Context) {
	index, known := t.findWaiter(key), &t.liveness[key.session]
	if index != 0 && known.probedReservation != key && t.sessions.get(key.session).isStale && t.canProbe(index) {
		known.probedReservation = key
		t.probeWaiter(key, 0, context)
	}
}
