package lockstate

// A free lock is reserved while its first waiter is a multi-lock acquisition that waits for another lock.
// A reservation is that waiter's turn for the free lock, so it too ends if the waiter is not eligible.
// A gateway restart closes the connections of live waiters, so those first have one probeTimeout to reconnect.

import "slices"

// reservationCheckVersion is the first format version that checks a reservation again after its start.
const reservationCheckVersion = 5

// isBlockingReservation reports whether the waiter reserves a lock for which another acquisition waits.
func (t *rules) isBlockingReservation(index waiterSlot) bool {
	return t.isReservation(index) && t.locks.get(t.waiters.get(index).lock).waiterCount > 1
}

func (t *rules) isReservation(index waiterSlot) bool {
	awaited := t.locks.get(t.waiters.get(index).lock)
	return awaited.holder == 0 && awaited.waiters == index
}

// awaitsReconnection reports whether the session reserves a lock, and has lost its connection but not yet timed out.
func (t *rules) awaitsReconnection(sessionIndex sessionSlot) bool {
	return t.mayReconnect(sessionIndex) && t.hasSessionWaiter(sessionIndex, t.isReservation)
}

func (t *rules) mayReconnect(sessionIndex sessionSlot) bool {
	record := t.sessions.get(sessionIndex)
	return *t.version >= reservationCheckVersion && record.isDisconnected && !record.isUnresponsive && !record.isRevoked && !record.hasEnded
}

// markUnresponsive follows markDisconnected in the leader's Disconnect command.
func (t *rules) markUnresponsive(sessionIndex sessionSlot) {
	t.sessions.edit(sessionIndex).isUnresponsive = *t.version >= reservationCheckVersion
	t.skipReservations(sessionIndex)
}

// skipReservations follows a session's timeout or revocation.
func (t *rules) skipReservations(sessionIndex sessionSlot) {
	if *t.version < reservationCheckVersion {
		return
	}
	for _, index := range t.listSessionWaiters(sessionIndex, t.isBlockingReservation) {
		// Only the names give every replica the same order within an acquisition.
		siblings := t.appendAcquisition(nil, index)
		t.pendingLocks = append(t.pendingLocks, t.waiters.get(siblings[slices.IndexFunc(siblings, t.isBlockingReservation)]).lock)
	}
	t.grantNextWaiters()
}

// skipIneligibleReservation precedes a new acquisition of the lock, and reports whether it has changed any lock.
func (t *rules) skipIneligibleReservation(index lockSlot) bool {
	if record := t.locks.get(index); record.holder != 0 || *t.version < reservationCheckVersion || record.waiters == 0 ||
		t.isEligible(record.waiters) || t.mayReconnect(t.waiters.get(record.waiters).session) {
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

// recordTriedReservations makes the leader probe the reservations that have rejected a try. indexes may have the slot 0.
func (t *rules) recordTriedReservations(indexes []lockSlot) {
	for _, index := range indexes {
		if index != 0 && t.locks.get(index).holder == 0 {
			t.reservationEvents = append(t.reservationEvents, t.waiters.get(t.locks.get(index).waiters).waiterKey)
		}
	}
}

// probeReservation probes only a stale session, which bounds the rate of probes for a live waiter.
func (t *Table) probeReservation(key waiterKey, context *Context) {
	if index := t.findWaiter(key); index != 0 && t.sessions.get(key.session).isStale && t.canProbe(index) {
		t.probeWaiter(key, 0, context)
	}
}
