package locktable

// A waiter is at the front if it is offered, or is the next of a lock that has room. Only those are affected by the loss
// of a connection. A client can close thousands of streams a second, so a session's second DISCONNECT visits only the
// waiters that have reached the front since its first. Their list is derived, and is in no snapshot.

import (
	"slices"

	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// Disconnect follows the loss of the session's connection. Its waiters are suspended only at their turn, so most keep
// their places in their queues. It counts as a notification, so that a live client sends them again, which clears the
// mark.
func (t *Table) Disconnect(sessionIndex lockstore.SessionSlot) {
	t.Sessions.Edit(sessionIndex).IsDisconnected = true
	t.countNotification(sessionIndex)
	if *t.version >= boundedDisconnectionVersion {
		// The charge is for all waiters, because only some replicas may have a list.
		waiterCount := int(t.Sessions.Get(sessionIndex).WaiterCount)
		if t.work.isUsedUp() && waiterCount > maxUnchargedWork { // Guard BOUNDED_DISCONNECTION.
			return // The leader's timeouts suspend those that are offered, or block another.
		}
		defer t.work.addCommand(waiterCount)
	}
	for _, a := range t.takeDisconnectedAcquisitions(sessionIndex) {
		switch first := t.Waiters.Get(a[0]); {
		case first.IsSingleUse:
		case first.State == lockstore.StateOffered:
			t.suspend(a)
		default:
			for _, index := range a {
				t.changedLocks = append(t.changedLocks, t.Waiters.Get(index).Lock)
			}
		}
	}
	t.advanceQueues()
}

// takeDisconnectedAcquisitions returns those with a waiter at the front, oldest first, and restarts the session's list.
func (t *Table) takeDisconnectedAcquisitions(sessionIndex lockstore.SessionSlot) []Acquisition {
	if *t.version < frontDisconnectionVersion {
		return t.listAcquisitions(sessionIndex)
	}
	waiters, isListed := t.frontWaiters[sessionIndex]
	if !isListed {
		waiters = slices.DeleteFunc(slices.Collect(t.IterateSessionWaiters(sessionIndex)), func(index lockstore.WaiterSlot) bool { return !t.isAtFront(index) })
	}
	if delete(t.frontWaiters, sessionIndex); t.Sessions.Get(sessionIndex).WaiterCount > 1 {
		t.frontWaiters[sessionIndex] = nil
	}
	// A listed slot may since have been freed or reused.
	waiters = slices.DeleteFunc(waiters, func(index lockstore.WaiterSlot) bool { return t.Waiters.GetOrZero(index).Session != sessionIndex })
	return slices.DeleteFunc(t.collectAcquisitions(waiters), func(a Acquisition) bool { return !slices.ContainsFunc(a, t.isAtFront) })
}

func (t *Table) isAtFront(index lockstore.WaiterSlot) bool {
	record := t.Waiters.Get(index)
	return record.State == lockstore.StateOffered || t.FindNextWaiter(record.Lock) == index && t.getOccupancy(record.Lock).isOpen()
}

// recordFrontWaiter drops a list once a visit of all waiters of the session costs no more than it has.
func (t *Table) recordFrontWaiter(sessionIndex lockstore.SessionSlot, index lockstore.WaiterSlot) {
	switch waiters, isListed := t.frontWaiters[sessionIndex]; {
	case !isListed:
	case len(waiters) < int(t.Sessions.Get(sessionIndex).WaiterCount):
		t.frontWaiters[sessionIndex] = append(waiters, index)
	default:
		delete(t.frontWaiters, sessionIndex)
	}
}

// hasUnlistedFrontWaiter reports whether the session's next DISCONNECT would miss an acquisition.
func (t *Table) hasUnlistedFrontWaiter(sessionIndex lockstore.SessionSlot) bool {
	waiters, isListed := t.frontWaiters[sessionIndex]
	return isListed && t.HasSessionWaiter(sessionIndex, func(index lockstore.WaiterSlot) bool {
		isInList := func(sibling lockstore.WaiterSlot) bool { return slices.Contains(waiters, sibling) }
		return !t.Waiters.Get(index).IsSingleUse && t.isAtFront(index) && !slices.ContainsFunc(t.GetAcquisition(index), isInList)
	})
}
