package legacytable

// A free lock is reserved while its first waiter is a multi-lock acquisition that waits for another lock.
// A reservation is that waiter's turn for the free lock, so it too ends if the waiter is not eligible.
// A gateway restart closes the connections of live waiters, so those first have one probeTimeout to reconnect.

import (
	"slices"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// ReservationCheckVersion is the first format version that checks a reservation again after its start.
const ReservationCheckVersion = 5

// isBlockingReservation reports whether the waiter reserves a lock for which another acquisition waits.
func (t *Table) isBlockingReservation(index lockstore.WaiterSlot) bool {
	return t.isReservation(index) && t.Locks.Get(t.Waiters.Get(index).Lock).WaiterCount > 1
}

func (t *Table) isReservation(index lockstore.WaiterSlot) bool {
	awaited := t.Locks.Get(t.Waiters.Get(index).Lock)
	return awaited.Holder == 0 && awaited.Waiters == index
}

// AwaitsReconnection reports whether the session reserves a lock, and has lost its connection but not yet timed out.
func (t *Table) AwaitsReconnection(sessionIndex lockstore.SessionSlot) bool {
	return t.mayReconnect(sessionIndex) && t.HasSessionWaiter(sessionIndex, t.isReservation)
}

func (t *Table) mayReconnect(sessionIndex lockstore.SessionSlot) bool {
	record := t.Sessions.Get(sessionIndex)
	return *t.version >= ReservationCheckVersion && record.IsDisconnected && !record.IsUnresponsive && !record.IsRevoked && !record.HasEnded
}

// markUnresponsive follows MarkDisconnected in the leader's Disconnect command.
func (t *Table) markUnresponsive(sessionIndex lockstore.SessionSlot) {
	t.Sessions.Edit(sessionIndex).IsUnresponsive = *t.version >= ReservationCheckVersion
	t.skipReservations(sessionIndex)
}

// skipReservations follows a session's timeout or revocation.
func (t *Table) skipReservations(sessionIndex lockstore.SessionSlot) {
	if *t.version < ReservationCheckVersion {
		return
	}
	for _, index := range t.ListSessionWaiters(sessionIndex, t.isBlockingReservation) {
		// Only the names give every replica the same order within an acquisition.
		siblings := t.AppendAcquisition(nil, index)
		t.pendingLocks = append(t.pendingLocks, t.Waiters.Get(siblings[slices.IndexFunc(siblings, t.isBlockingReservation)]).Lock)
	}
	t.grantNextWaiters()
}

// skipIneligibleReservation precedes a new acquisition of the lock, and reports whether it has changed any lock.
func (t *Table) skipIneligibleReservation(index lockstore.LockSlot) bool {
	if record := t.Locks.Get(index); record.Holder != 0 || *t.version < ReservationCheckVersion || record.Waiters == 0 ||
		t.IsEligible(record.Waiters) || t.mayReconnect(t.Waiters.Get(record.Waiters).Session) {
		return false
	}
	t.pendingLocks = append(t.pendingLocks, index)
	t.grantNextWaiters()
	return true
}

// recordReservation makes the leader probe the lock's first waiter, if that is a blocking reservation.
func (t *Table) recordReservation(index lockstore.LockSlot) {
	if first := t.Locks.Get(index).Waiters; t.isBlockingReservation(first) {
		t.reservationEvents = append(t.reservationEvents, t.Waiters.Get(first).WaiterKey)
	}
}

// recordTriedReservations makes the leader probe the reservations that have rejected a try. indexes may have the slot 0.
func (t *Table) recordTriedReservations(indexes []lockstore.LockSlot) {
	for _, index := range indexes {
		if index != 0 && t.Locks.Get(index).Holder == 0 {
			t.reservationEvents = append(t.reservationEvents, t.Waiters.Get(t.Locks.Get(index).Waiters).WaiterKey)
		}
	}
}

// probeReservation probes only a stale session, which bounds the rate of probes for a live waiter.
func (t *Table) probeReservation(key lockstore.WaiterKey, now clock.Instant) {
	if index := t.FindWaiter(key); index != 0 && t.Sessions.Get(key.Session).IsStale {
		t.ProbeWaiter(index, now)
	}
}
