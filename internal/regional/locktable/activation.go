package locktable

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// notificationCountStep exceeds the notifications that a lost owner can have counted beyond its copy.
const notificationCountStep = 1 << 32

// Activate turns a secondary's copy into a table, whose header must be final. The copy lacks the
// local sessions, so their locks are offered to the first remote waiters.
func (t *Table) Activate() {
	for index := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		record := t.Sessions.Edit(index)
		// A client may have seen a higher count than the copy has, and would miss a later gap. Guard ACTIVATION_COUNTS.
		record.NotificationCount += notificationCountStep
		record.IsStale = true // It may have been lost with the owner.
		if record.HasEnded {
			t.UrgentSessions = append(t.UrgentSessions, index)
		}
	}
	// Slots differ between replicas, so both lists are sorted.
	slices.SortFunc(t.UrgentSessions, func(a, b lockstore.SessionSlot) int {
		return cmp.Compare(t.Sessions.Get(a).Incarnation, t.Sessions.Get(b).Incarnation)
	})
	for _, index := range t.listContendedLocks() {
		for _, waiter := range slices.Collect(t.IterateLockQueue(index)) {
			switch record := t.Waiters.Get(waiter); {
			case t.getUnknownHold(record.MinHoldMilliseconds) > 0: // Guard ACTIVATION_HOLDS.
				t.suspend(t.GetAcquisition(waiter))
				t.deferAcquisition(t.GetAcquisition(waiter))
			case record.State == lockstore.StateOffered:
				t.setState(t.GetAcquisition(waiter), lockstore.StateQueued)
			}
		}
		t.changedLocks = append(t.changedLocks, index)
	}
	t.advanceQueues()
}

// listContendedLocks returns the locks that have waiters, sorted by name.
func (t *Table) listContendedLocks() (indexes []lockstore.LockSlot) {
	type namedLock struct {
		name  string
		index lockstore.LockSlot
	}
	var locks []namedLock
	for index, record := range t.Locks.Iterate(0, t.Locks.GetCapacity()) {
		if record.WaiterCount != 0 {
			locks = append(locks, namedLock{string(t.GetLockName(index)), index})
		}
	}
	slices.SortFunc(locks, func(a, b namedLock) int { return strings.Compare(a.name, b.name) })
	for _, lock := range locks {
		indexes = append(indexes, lock.index)
	}
	return indexes
}
