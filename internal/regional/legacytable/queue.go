package legacytable

// An acquisition enters the queues of all its locks in one command, so any two
// acquisitions have the same order in every queue that they share. The oldest is
// first in all of its queues and waits only for holders: there is no cycle.

import (
	"cmp"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// grantEvent is a grant from a queue that its session has yet to be told about.
type grantEvent struct {
	lockstore.WaiterKey
	notificationCount uint64
	token             protocol.Token
	isTentative       bool
}

// releaseLock must be followed by grantNextWaiters.
func (t *Table) releaseLock(index lockstore.LockSlot) {
	if record := t.Locks.Get(index); record.Holder == 0 || record.Token > t.Revision {
		// The next token of the lock would not exceed this one.
		invariant.Failf("released lock %q has token %d, which must be from 1 to the revision %d", t.GetLockName(index), record.Token, t.Revision)
	}
	t.AdvanceRevision()
	t.removeTentativeWaiter(index)
	t.ClearHolder(index)
	t.pendingLocks = append(t.pendingLocks, index)
}

// dropAcquisition removes the acquisition that the waiter index is part of. It
// must be followed by grantNextWaiters.
func (t *Table) dropAcquisition(index lockstore.WaiterSlot) {
	for _, sibling := range t.AppendAcquisition(make([]lockstore.WaiterSlot, 0, 1), index) {
		t.pendingLocks = append(t.pendingLocks, t.Waiters.Get(sibling).Lock)
		t.DeleteWaiter(sibling)
	}
}

// grantNextWaiters restores the invariant of each lock that lost a holder or waiter.
func (t *Table) grantNextWaiters() {
	for i := 0; i < len(t.pendingLocks); i++ { //nolint:intrange // The loop appends to the slice.
		index := t.pendingLocks[i]
		switch record := t.Locks.Get(index); {
		case record.Name.Size == 0 || record.Holder != 0:
			// Deleted or granted since it was queued here.
		case record.Waiters == 0:
			t.DeleteLock(index)
		case !t.IsEligible(record.Waiters):
			t.Sessions.Edit(t.Waiters.Get(record.Waiters).Session).NotificationCount++
			t.recordSkippedTurn(t.Waiters.Get(record.Waiters).WaiterKey)
			t.dropAcquisition(record.Waiters)
		default:
			t.grantIfFirst(record.Waiters)
		}
	}
	t.pendingLocks = t.pendingLocks[:0]
}

// IsEligible reports whether the waiter would be granted its lock at its turn.
func (t *Table) IsEligible(waiterIndex lockstore.WaiterSlot) bool {
	record := t.Waiters.Get(waiterIndex)
	return t.Sessions.Get(record.Session).IsEligible() && !t.isSkippedAsAbandoned(record)
}

// isGrantable reports whether each waiter of an acquisition is first for a free lock.
func (t *Table) isGrantable(siblings []lockstore.WaiterSlot) bool {
	return !slices.ContainsFunc(siblings, func(sibling lockstore.WaiterSlot) bool { return !t.isReservation(sibling) })
}

// grantIfFirst grants an acquisition that is first for each of its locks, if
// they are all free.
func (t *Table) grantIfFirst(waiterIndex lockstore.WaiterSlot) {
	siblings := t.AppendAcquisition(make([]lockstore.WaiterSlot, 0, 1), waiterIndex)
	if !t.isGrantable(siblings) {
		t.recordReservation(t.Waiters.Get(waiterIndex).Lock)
		return
	}
	token := t.AdvanceRevision()
	var key lockstore.WaiterKey
	for _, sibling := range siblings {
		record := t.Waiters.Get(sibling)
		key = record.WaiterKey
		revision, isAbandoned := record.Revision, record.IsAbandoned
		value := t.TakeWaiter(sibling)
		if t.Sessions.Get(key.Session).IsStale {
			t.addTentativeWaiter(&lockstore.Waiter{WaiterKey: key, Revision: revision})
		}
		t.grantLock(key, value)
		t.Locks.Edit(key.Lock).IsAbandoned = isAbandoned
	}
	owner := t.Sessions.Edit(key.Session)
	owner.NotificationCount++
	if owner.IsStale {
		owner.FirstTentativeToken = cmp.Or(owner.FirstTentativeToken, token)
	}
	t.grantEvents = append(t.grantEvents, grantEvent{key, owner.NotificationCount, token, owner.IsStale})
}

// promoteSuccessor moves the successor with label to the front of the queue. It reports whether there is one.
func (t *Table) promoteSuccessor(lockIndex lockstore.LockSlot, label string) bool {
	index := t.findNamedSuccessor(lockIndex, label)
	if index != 0 {
		t.QueueList.MoveToFront(&t.EditLock(lockIndex).Waiters, index)
	}
	return index != 0
}

// findNamedSuccessor returns the first eligible single-lock waiter whose session has label, or 0.
func (t *Table) findNamedSuccessor(lockIndex lockstore.LockSlot, label string) lockstore.WaiterSlot {
	for index := range lockstore.IterateQueue(t.Waiters.Pages, t.Locks.Get(lockIndex).Waiters) {
		if t.IsNamedSuccessor(t.Waiters.Get(index), label) {
			return index
		}
	}
	return 0
}

// IsNamedSuccessor reports whether a release to label would accept the waiter.
func (t *Table) IsNamedSuccessor(record *lockstore.Waiter, label string) bool {
	owner := t.Sessions.Get(record.Session)
	return record.AllNames == 0 && owner.IsEligible() && !t.isSkippedAsAbandoned(record) && lockstore.EqualsBytes(t.Cells.Pages, owner.Label, label)
}
