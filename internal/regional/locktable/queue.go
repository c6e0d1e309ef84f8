package locktable

import (
	"slices"

	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// A queue has its promoted waiters first, and then the others in the order of their revisions. Only an acquisition
// of one lock is promoted, so two acquisitions have the same order in every queue that they share. The oldest
// is first in all of its queues, and waits only for holders: there is no cycle.

// advanceQueues ends every command. It restores the invariant that a waiter is offered exactly if it has its turn,
// unless that takes too long.
func (t *Table) advanceQueues() {
	initialCount := len(t.changedLocks)
	cascadeEnd := initialCount + t.work.getCommandLimit()
	for i := 0; i < len(t.changedLocks); i++ { //nolint:intrange // The loop appends to the slice.
		index := t.changedLocks[i]
		switch record := t.Locks.Get(index); {
		case record.Name.Size == 0 || record.IsAdditional():
			// The lock was deleted since it changed.
		case t.IsUnused(record):
			t.DeleteLock(index)
		case record.Waiters == 0:
		case t.FindOffer(index) != 0 && !t.IsResponsive(record.Waiters):
			t.advanceWaiter(record.Waiters)
		case t.FindNextWaiter(index) != 0 && t.getOccupancy(index).isOpen():
			if next := t.FindNextWaiter(index); i < cascadeEnd || !t.interruptCascade(next) {
				t.advanceWaiter(next)
			}
		}
	}
	t.work.addCommand(len(t.changedLocks) - initialCount)
	t.changedLocks, t.blockedRevision = t.changedLocks[:0], 0
}

// interruptCascade reports whether it has left the next waiter of a lock that has room in its queue. Every leader probes
// a waiter that blocks another, and its answer or its suspension continues the cascade.
func (t *Table) interruptCascade(index lockstore.WaiterSlot) bool {
	record := t.Waiters.Get(index)
	if *t.version < boundedCascadeVersion || record.Revision == t.claimantRevision || !t.IsBlocking(index) {
		return false
	}
	t.recordFrontWaiter(record.Session, index)
	t.events = append(t.events, Event{Kind: EventInterrupted, Key: record.WaiterKey})
	return true
}

// advanceWaiter takes the next step for a waiter that is unresponsive, or is the next of a lock that has room.
func (t *Table) advanceWaiter(index lockstore.WaiterSlot) {
	record := t.Waiters.Get(index)
	if t.recordFrontWaiter(record.Session, index); record.Revision == t.blockedRevision {
		t.reportIfBlocking(index)
		return
	}
	a := t.GetAcquisition(index)
	t.blockedRevision = 0
	switch owner := t.Sessions.Get(record.Session); {
	case owner.HasEnded || owner.IsRevoked:
		t.remove(a)
	case !t.IsResponsive(index):
		t.suspend(a)
	case !t.hasTurn(a): // Guard FIRST_IN_ALL.
		t.blockedRevision = record.Revision
		t.reportIfBlocking(index)
	case record.Revision == t.claimantRevision:
		t.grant(a)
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

// hasTurn reports whether a queued acquisition is next for each of its locks, and they all have room for it.
func (t *Table) hasTurn(a Acquisition) bool {
	return !slices.ContainsFunc(a, func(index lockstore.WaiterSlot) bool {
		record := t.Waiters.Get(index)
		return t.FindNextWaiter(record.Lock) != index || !t.getOccupancy(record.Lock).admitsMode(record.Mode)
	})
}

// IsBlocking reports whether a queued waiter keeps the room of a lock from those behind it. It is then a multi-lock
// acquisition that waits for another lock, or has another mode than the holders.
func (t *Table) IsBlocking(index lockstore.WaiterSlot) bool {
	record := t.Waiters.Get(index)
	// Most waiters are last in their queues, and the order of the conditions spares those the cache misses.
	next := record.QueueLinks.Next
	return next != index && next != t.Locks.Get(record.Lock).Waiters && t.FindNextWaiter(record.Lock) == index &&
		t.getOccupancy(record.Lock).isOpen()
}

func (t *Table) reportIfBlocking(index lockstore.WaiterSlot) {
	if t.IsBlocking(index) {
		t.reportBlocking(index)
	}
}

func (t *Table) reportBlocking(index lockstore.WaiterSlot) {
	t.events = append(t.events, Event{Kind: EventBlocking, Key: t.Waiters.Get(t.GetFirstWaiter(index)).WaiterKey})
}

// FindOffer returns the first offered waiter of a lock, or 0.
func (t *Table) FindOffer(index lockstore.LockSlot) lockstore.WaiterSlot {
	if first := t.Locks.Get(index).Waiters; first != 0 && t.Waiters.Get(first).State == lockstore.StateOffered {
		return first
	}
	return 0
}

// insertInOrder puts a waiter that is in no list into its queue.
func (t *Table) insertInOrder(index lockstore.WaiterSlot) {
	record := t.Waiters.Get(index)
	revision := record.Revision
	if record.IsPromoted {
		revision = 0
	}
	successor := t.FindLaterWaiter(record.Lock, revision)
	if successor != 0 && t.Waiters.Get(successor).State == lockstore.StateOffered {
		previousCount, _ := t.GetOffers(record.Lock)
		t.withdrawOffers(successor)
		offerCount, _ := t.GetOffers(record.Lock)
		t.work.addCommand(previousCount - offerCount)
	}
	t.insertBefore(index, successor)
}

// precedesWaiter reports whether record belongs ahead of a waiter that is in the queue.
func (t *Table) precedesWaiter(record *lockstore.Waiter, other lockstore.WaiterSlot) bool {
	queued := t.Waiters.Get(other)
	return !queued.IsPromoted && (record.IsPromoted || queued.Revision > record.Revision)
}

// insertBefore puts a waiter that is in no list ahead of successor, or at the end of its queue if that is 0.
func (t *Table) insertBefore(index, successor lockstore.WaiterSlot) {
	lockIndex := t.Waiters.Get(index).Lock
	t.InsertIntoQueue(index, successor)
	t.MarkUrgent(lockIndex)
	t.changedLocks = append(t.changedLocks, lockIndex)
}

// FindSuccessor returns the first waiter that a release to label would accept, or 0.
// skippedCount unresponsive waiters with that label precede it.
func (t *Table) FindSuccessor(lockIndex lockstore.LockSlot, label string) (successor lockstore.WaiterSlot, skippedCount int) {
	for index := range t.IterateLabeledWaiters(lockIndex, label) {
		if t.IsResponsive(index) {
			return index, skippedCount
		}
		skippedCount++
	}
	return 0, skippedCount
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
