package locktable

import (
	"slices"

	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// nextStates lists the states that may follow each state of an acquisition. StateNone precedes and follows it.
var nextStates = [...][]lockstore.State{
	lockstore.StateNone: {lockstore.StateHeld, lockstore.StateQueued, lockstore.StateSuspended},
	lockstore.StateQueued: {
		lockstore.StateHeld,
		lockstore.StateOffered,
		lockstore.StateSuspended,
		lockstore.StateNone,
	},
	lockstore.StateOffered: {
		lockstore.StateHeld,
		lockstore.StateQueued,
		lockstore.StateSuspended,
		lockstore.StateNone,
	},
	lockstore.StateSuspended: {lockstore.StateQueued, lockstore.StateNone},
	lockstore.StateHeld:      {lockstore.StateRevoked, lockstore.StateRetained, lockstore.StateNone},
	lockstore.StateRevoked:   {lockstore.StateRetained, lockstore.StateNone},
	lockstore.StateRetained:  {lockstore.StateNone},
}

// assertTransition stops the replica unless an acquisition of the lock may go from previous to next.
func (t *Table) assertTransition(index lockstore.LockSlot, previous, next lockstore.State) {
	if !slices.Contains(nextStates[previous], next) {
		invariant.Failf("an acquisition of lock %q goes from the state %s to %s", t.GetLockName(index), previous, next)
	}
}

// Acquisition has the waiters of one acquisition, one for each lock, in the order of its names.
type Acquisition []lockstore.WaiterSlot

// GetAcquisition returns the acquisition that a waiter is part of.
func (t *Table) GetAcquisition(index lockstore.WaiterSlot) Acquisition {
	return t.AppendAcquisition(make([]lockstore.WaiterSlot, 0, 1), index)
}

// GetFirstWaiter returns the waiter that stands for the whole acquisition of the waiter index.
func (t *Table) GetFirstWaiter(index lockstore.WaiterSlot) lockstore.WaiterSlot {
	return t.GetAcquisition(index)[0]
}

// setState changes only the state. The caller keeps the waiters in the list for it.
func (t *Table) setState(a Acquisition, next lockstore.State) {
	for _, index := range a {
		record := t.EditWaiter(index)
		t.assertTransition(record.Lock, record.State, next)
		record.State = next
	}
}

// offer makes the leader ask for the acquisition's own ACQUIRE. Guard OFFER_WITHOUT_TOKEN.
func (t *Table) offer(a Acquisition) {
	t.setState(a, lockstore.StateOffered)
	t.notifyClient(EventOffered, t.Waiters.Get(a[0]), 0)
}

// suspend takes an acquisition out of its queues, but keeps it. Guard SUSPEND_KEEPS.
func (t *Table) suspend(a Acquisition) {
	t.setState(a, lockstore.StateSuspended)
	for _, index := range a {
		record := t.EditWaiter(index)
		awaited := t.EditLock(record.Lock)
		t.QueueList.Remove(&awaited.Waiters, index)
		t.QueueList.PushBack(&awaited.Suspended, index)
		record.IsPromoted, t.changedLocks = false, append(t.changedLocks, record.Lock)
	}
	t.notifyClient(EventSuspended, t.Waiters.Get(a[0]), 0) // Guard SUSPEND_NOTIFIES.
}

// resume returns a suspended acquisition to its queues, by its original revision. Guard RESUME_IN_ORDER.
func (t *Table) resume(a Acquisition) {
	t.setState(a, lockstore.StateQueued)
	for _, index := range a {
		t.QueueList.Remove(&t.EditLock(t.Waiters.Get(index).Lock).Suspended, index)
		t.insertInOrder(index)
	}
}

// remove ends a waiting acquisition.
func (t *Table) remove(a Acquisition) {
	for _, index := range a {
		record := t.Waiters.Get(index)
		t.assertTransition(record.Lock, record.State, lockstore.StateNone)
		t.changedLocks = append(t.changedLocks, record.Lock)
		t.DeleteWaiter(index)
	}
}

// grant gives a waiting acquisition its locks, which must be free, under the next token.
func (t *Table) grant(a Acquisition) {
	first, token := *t.Waiters.Get(a[0]), t.AdvanceRevision()
	t.assertTransition(first.Lock, first.State, lockstore.StateHeld)
	for _, index := range a {
		key := t.Waiters.Get(index).WaiterKey
		t.startGrant(key, t.TakeWaiter(index), first.MinHoldMilliseconds)
	}
	if first.Revision != t.claimantRevision {
		t.notifyClient(eventGranted, &first, token)
	}
}

// startGrant grants key.lock under the current revision, which the caller advances once for all locks of the
// acquisition.
func (t *Table) startGrant(key lockstore.WaiterKey, value lockstore.CellSlot, minHoldMilliseconds uint32) {
	if holder := t.Sessions.Get(key.Session); holder.HasEnded || holder.IsRevoked {
		invariant.Failf(
			"lock %q is granted to session %016x, which has ended or is revoked",
			t.GetLockName(key.Lock),
			holder.ID,
		)
	}
	t.SetHolder(key, t.Revision, value)
	t.PrioritizeElection(key.Lock)
	t.startMinimumHold(key.Lock, minHoldMilliseconds)
}

// endCause is why a holder leaves its grant.
type endCause uint8

const (
	// causeReleased is the holder's own command.
	causeReleased endCause = iota
	// causeUnused is the cancellation of a grant that no application has seen.
	causeUnused
	// causeSessionEnded follows every deadline that was given for the session, unless the session was closed.
	causeSessionEnded
)

// endGrant frees a lock, or retains its grant while its minimum hold or a validity of its revoked token may last.
func (t *Table) endGrant(index lockstore.LockSlot, cause endCause) {
	record := t.Locks.Get(index)
	previous, token, key := record.State, record.Token, lockstore.WaiterKey{
		Session:   record.Holder,
		Lock:      index,
		AcquireID: record.AcquireID,
	}
	if record.Holder == 0 || token > t.Revision {
		// The next token of the lock would not exceed this one.
		invariant.Failf(
			"released lock %q has token %d, which must be from 1 to the revision %d",
			t.GetLockName(index),
			token,
			t.Revision,
		)
	}
	terms := lockstore.Hold{Lock: index}
	if record.Hold != 0 && cause != causeUnused && t.GetHold(index).EndAge > t.Age { // Guard HOLD_RETAINS.
		terms.EndAge = t.GetHold(index).EndAge
	}
	if previous == lockstore.StateRevoked && cause != causeSessionEnded { // Guard REVOCATION_RETAINS_GRANT.
		terms.ValidityMilliseconds = t.Sessions.Get(key.Session).TTLMilliseconds
		terms.ValidityEndAge = t.GetHold(index).ValidityEndAge
	}
	t.AdvanceRevision()
	t.ClearHolder(index)
	if terms.EndAge == 0 && terms.ValidityMilliseconds == 0 {
		t.changedLocks = append(t.changedLocks, index)
		return
	}
	t.assertTransition(index, previous, lockstore.StateRetained)
	terms.Identity, terms.Region = t.Sessions.Get(key.Session).Identity, t.Sessions.Get(key.Session).Region
	t.SetRetained(token, terms)
	t.events = append(t.events, Event{Kind: EventRetained, Key: key, Token: token})
}

// RevokeGrant ends the validations of one grant, and leaves its session alive.
func (t *Table) RevokeGrant(index lockstore.LockSlot) {
	t.assertTransition(index, t.Locks.Get(index).State, lockstore.StateRevoked)
	t.MarkRevoked(index)
}

// freeRetained ends a retained grant.
func (t *Table) freeRetained(index lockstore.LockSlot) {
	t.assertTransition(index, t.Locks.Get(index).State, lockstore.StateNone)
	t.AdvanceRevision()
	t.ClearRetained(index)
	t.changedLocks = append(t.changedLocks, index)
	t.advanceQueues()
}
