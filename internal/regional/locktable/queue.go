package locktable

import (
	"slices"

	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// A queue has its promoted waiters first, and then the others in the order of their revisions. Only an acquisition
// of one lock is promoted, so two acquisitions have the same order in every queue that they share. The oldest
// is first in all of its queues, and waits only for holders: there is no cycle.

// advanceQueues ends every command. It restores the invariant that the first waiter of a free lock is
// offered, or is part of a multi-lock acquisition that waits for another lock.
func (t *Table) advanceQueues() {
	for i := 0; i < len(t.changedLocks); i++ { //nolint:intrange // The loop appends to the slice.
		index := t.changedLocks[i]
		switch record := t.Locks.Get(index); {
		case record.Name.Size == 0 || record.State != lockstore.StateNone:
			// The lock was deleted or granted since it changed.
		case record.WaiterCount == 0:
			t.DeleteLock(index)
		case record.Waiters != 0:
			t.advanceWaiter(record.Waiters)
		}
	}
	t.changedLocks = t.changedLocks[:0]
}

// advanceWaiter takes the next step for the first waiter of a free lock.
func (t *Table) advanceWaiter(index lockstore.WaiterSlot) {
	a, record := t.GetAcquisition(index), t.Waiters.Get(index)
	switch owner := t.Sessions.Get(record.Session); {
	case owner.HasEnded || owner.IsRevoked:
		t.remove(a)
	case !t.IsResponsive(index):
		t.suspend(a)
	case !t.hasTurn(a): // Guard FIRST_IN_ALL.
		if t.IsBlocking(index) {
			t.reportBlocking(index)
		}
	case record.Revision == t.claimantRevision:
		t.grant(a)
	case record.State == lockstore.StateOffered: // Guard OWN_ACQUIRE.
	case t.NeedsOffer(index):
		t.offer(a)
	default:
		t.grant(a)
	}
}

// NeedsOffer reports whether the waiter must show that it is alive before it gets a token. A native client answers
// for all of its acquisitions, so any recent request shows that. A gRPC or HTTP call can end at any time.
func (t *Table) NeedsOffer(index lockstore.WaiterSlot) bool {
	record := t.Waiters.Get(index)
	return record.IsSingleUse || t.Sessions.Get(record.Session).IsStale
}

// IsResponsive reports whether the waiter is in its queue, and would get its turn.
// The connection of a single-use acquisition is not its caller's, so its loss shows nothing.
func (t *Table) IsResponsive(index lockstore.WaiterSlot) bool {
	record := t.Waiters.Get(index)
	owner := t.Sessions.Get(record.Session)
	return record.State != lockstore.StateSuspended && !owner.HasEnded && !owner.IsRevoked &&
		(record.IsSingleUse || !owner.IsDisconnected)
}

// hasTurn reports whether an acquisition is first for each of its locks, and they are all free.
func (t *Table) hasTurn(a Acquisition) bool {
	return !slices.ContainsFunc(a, func(sibling lockstore.WaiterSlot) bool { return !t.isFirstForFreeLock(sibling) })
}

func (t *Table) isFirstForFreeLock(index lockstore.WaiterSlot) bool {
	awaited := t.Locks.Get(t.Waiters.Get(index).Lock)
	return awaited.State == lockstore.StateNone && awaited.Waiters == index
}

// IsBlocking reports whether a queued waiter reserves a free lock for which another one is queued.
func (t *Table) IsBlocking(index lockstore.WaiterSlot) bool {
	record := t.Waiters.Get(index)
	return record.State == lockstore.StateQueued && record.QueueLinks.Next != index && t.isFirstForFreeLock(index)
}

func (t *Table) reportBlocking(index lockstore.WaiterSlot) {
	t.events = append(t.events, Event{Kind: EventBlocking, Key: t.Waiters.Get(t.GetFirstWaiter(index)).WaiterKey})
}

// FindOffer returns the offered waiter of a lock, or 0.
func (t *Table) FindOffer(index lockstore.LockSlot) lockstore.WaiterSlot {
	if first := t.Locks.Get(index).Waiters; first != 0 && t.Waiters.Get(first).State == lockstore.StateOffered {
		return first
	}
	return 0
}

// insertInOrder puts a waiter that is in no list into its queue. Such a waiter
// is promoted or has had its turn, so the search from the front is short.
func (t *Table) insertInOrder(index lockstore.WaiterSlot) {
	record := *t.Waiters.Get(index)
	var successor lockstore.WaiterSlot
	for other := range t.IterateLockQueue(record.Lock) {
		queued := t.Waiters.Get(other)
		if !queued.IsPromoted &&
			(record.IsPromoted || queued.Revision > record.Revision) {
			successor = other
			break
		}
	}
	if successor != 0 && successor == t.FindOffer(record.Lock) {
		// An offer has no token, so it can be withdrawn. Guard DISPLACE_OFFER.
		t.setState(t.GetAcquisition(successor), lockstore.StateQueued)
	}
	if queue := &t.EditLock(record.Lock).Waiters; successor == 0 {
		t.QueueList.PushBack(queue, index)
	} else {
		t.QueueList.InsertBefore(queue, index, successor)
	}
	t.MarkUrgent(record.Lock)
	t.changedLocks = append(t.changedLocks, record.Lock)
}

// FindSuccessor returns the first waiter that a release to label would accept, or 0.
func (t *Table) FindSuccessor(lockIndex lockstore.LockSlot, label string) lockstore.WaiterSlot {
	for index := range t.IterateLockQueue(lockIndex) {
		record := t.Waiters.Get(index)
		if record.AllNames == 0 && t.IsResponsive(index) &&
			lockstore.EqualsBytes(t.Cells.Pages, t.Sessions.Get(record.Session).Label, label) {
			return index
		}
	}
	return 0
}

// SuspendCommand names an acquisition that has not answered.
type SuspendCommand struct {
	SessionID, AcquireID uint64
	Name                 string
	// LastRequestID is that of the last ACQUIRE that the leader had applied.
	LastRequestID uint64
}

// SuspendAcquisitions suspends all that have not answered meanwhile, before it offers their locks to others.
func (t *Table) SuspendAcquisitions(commands []SuspendCommand) {
	for _, command := range commands {
		index := t.FindWaiter(
			lockstore.WaiterKey{
				Session:   t.FindSession(command.SessionID),
				Lock:      t.FindLock(command.Name),
				AcquireID: command.AcquireID,
			},
		)
		if index == 0 || t.Waiters.Get(index).State == lockstore.StateSuspended {
			continue
		}
		if t.Waiters.Get(index).LastRequestID == command.LastRequestID { // Guard SUSPEND_UNANSWERED.
			t.suspend(t.GetAcquisition(index))
		}
	}
	t.advanceQueues()
}
