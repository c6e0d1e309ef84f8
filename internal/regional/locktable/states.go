package locktable

import (
	"slices"

	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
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

// setState changes only the state. The caller keeps the waiters in the list for it.
func (t *Table) setState(a Acquisition, next lockstore.State) {
	for _, index := range a {
		record := t.Waiters.Get(index)
		t.assertTransition(record.Lock, record.State, next)
		t.SetWaiterState(index, next)
	}
}

// offer makes the leader ask for the acquisition's own ACQUIRE. Guard OFFER_WITHOUT_TOKEN.
func (t *Table) offer(a Acquisition) {
	t.setState(a, lockstore.StateOffered)
	t.notifyClient(EventOffered, t.Waiters.Get(a[0]), Grant{})
	t.recordRemainingRoom(a)
}

// recordRemainingRoom lets the next waiters follow an acquisition that shares its locks. Guard ENTER_TOGETHER.
func (t *Table) recordRemainingRoom(a Acquisition) {
	for _, index := range a {
		if record := t.Waiters.Get(index); record.Mode != protocol.ModeExclusive {
			t.changedLocks = append(t.changedLocks, record.Lock)
		}
	}
}

// withdrawOffers returns an offered waiter and those behind it to the state queued. An offer has no token, so that is
// safe. An acquisition's offer ends in all of its queues. Guard DISPLACE_OFFER.
func (t *Table) withdrawOffers(first lockstore.WaiterSlot) {
	a := t.GetAcquisition(first)
	for _, index := range a {
		lockIndex := t.Waiters.Get(index).Lock
		for _, last := t.GetOffers(lockIndex); last != index; _, last = t.GetOffers(lockIndex) {
			t.withdrawOffers(last)
		}
	}
	t.setState(a, lockstore.StateQueued)
}

// suspend takes an acquisition out of its queues, but keeps it. Guard SUSPEND_KEEPS.
func (t *Table) suspend(a Acquisition) {
	t.setState(a, lockstore.StateSuspended)
	for _, index := range a {
		record := t.EditWaiter(index)
		t.RemoveFromQueue(index)
		t.QueueList.PushBack(&t.EditLock(record.Lock).Suspended, index)
		record.IsPromoted, t.changedLocks = false, append(t.changedLocks, record.Lock)
	}
	t.notifyClient(EventSuspended, t.Waiters.Get(a[0]), Grant{}) // Guard SUSPEND_NOTIFIES.
}

// resume returns a suspended acquisition to its queues, by its original revision, during its own ACQUIRE.
// If that can grant it beside the offers, it withdraws none. It reports false if it would withdraw too many. Guard RESUME_IN_ORDER.
func (t *Table) resume(a Acquisition) bool {
	fitsBesideOffers := !slices.ContainsFunc(a, func(index lockstore.WaiterSlot) bool {
		record := t.Waiters.Get(index)
		next := t.FindNextWaiter(record.Lock)
		return !t.getOccupancy(record.Lock).admitsMode(record.Mode) || next != 0 && !t.precedesWaiter(record, next)
	})
	if !fitsBesideOffers && t.displacesManyOffers(a, t.Waiters.Get(a[0]).Revision) {
		return false
	}
	t.setState(a, lockstore.StateQueued)
	for _, index := range a {
		lockIndex := t.Waiters.Get(index).Lock
		if t.QueueList.Remove(&t.EditLock(lockIndex).Suspended, index); fitsBesideOffers {
			t.insertBefore(index, t.FindNextWaiter(lockIndex))
		} else {
			t.insertInOrder(index)
		}
	}
	return true
}

// remove ends a waiting acquisition.
func (t *Table) remove(a Acquisition) {
	t.reportWaitEnd(a)
	for _, index := range a {
		record := t.Waiters.Get(index)
		t.assertTransition(record.Lock, record.State, lockstore.StateNone)
		t.changedLocks = append(t.changedLocks, record.Lock)
		t.DeleteWaiter(index)
	}
}

// grant gives a waiting acquisition its locks, which must have room for it, under the next token.
func (t *Table) grant(a Acquisition) {
	first := *t.Waiters.Get(a[0])
	t.AdvanceRevision()
	t.assertTransition(first.Lock, first.State, lockstore.StateHeld)
	t.recordRemainingRoom(a)
	t.reportWaitEnd(a)
	var granted Grant
	for _, index := range a {
		key := t.Waiters.Get(index).WaiterKey
		granted = t.startGrant(key, first.Mode, t.TakeWaiter(index), first.MinHoldMilliseconds)
	}
	if first.Revision != t.claimantRevision {
		t.notifyClient(eventGranted, &first, granted)
	}
}

// startGrant is where every grant starts. It grants key.Lock under the current revision, which the caller advances
// once for all locks of the acquisition.
func (t *Table) startGrant(
	key lockstore.WaiterKey,
	mode protocol.Mode,
	value lockstore.CellSlot,
	minHoldMilliseconds uint32,
) Grant {
	if t.HasGrants(t.Locks.Get(key.Lock)) && !t.getGrantOccupancy(key.Lock).admitsMode(mode) {
		granted := t.getGrantOccupancy(key.Lock)
		invariant.Failf(
			"lock %q is granted in the mode %s while it has %d grants in the mode %s",
			t.GetLockName(key.Lock),
			mode,
			granted.count,
			granted.mode,
		)
	}
	if holder := t.Sessions.Get(key.Session); holder.HasEnded || holder.IsRevoked {
		invariant.Failf(
			"lock %q is granted to session %016x, which has ended or is revoked",
			t.GetLockName(key.Lock),
			holder.ID,
		)
	}
	var slot uint16
	key.Lock, slot = t.AddGrantRecord(key.Lock, mode)
	if t.SetHolder(key, t.Revision, value); value != 0 {
		t.PrioritizeElection(key.Lock)
	}
	if minHoldMilliseconds != 0 {
		t.startMinimumHold(key.Lock, minHoldMilliseconds)
	}
	if t.GrantObserver != nil {
		t.GrantObserver.ObserveStart(key.Lock)
	}
	if t.ContentionObserver != nil {
		t.ContentionObserver.ObserveHoldStart(key.Lock)
	}
	return Grant{t.Revision, slot}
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

// endGrant is where every holder leaves its grant, whose record is at index. It removes the grant, or retains it while
// its minimum hold or a validity of its revoked token may last.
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
	if t.AdvanceRevision(); t.GrantObserver != nil {
		t.GrantObserver.ObserveEnd(index, t.describeEnd(index, cause))
	}
	t.reportHoldEnd(index)
	t.ClearHolder(index)
	if terms.EndAge == 0 && terms.ValidityMilliseconds == 0 {
		t.removeGrant(index, token)
		return
	}
	t.assertTransition(index, previous, lockstore.StateRetained)
	terms.Identity, terms.Region = t.Sessions.Get(key.Session).Identity, t.Sessions.Get(key.Session).Region
	t.SetRetained(token, terms)
	t.events = append(t.events, Event{Kind: EventRetained, Key: key, Grant: Grant{Token: token}})
}

// removeGrant gives the room of a cleared grant to the lock's queue, or deletes a lock that has nothing else.
func (t *Table) removeGrant(index lockstore.LockSlot, token protocol.Token) {
	if record := t.Locks.Get(index); !record.IsAdditional() && t.IsUnused(record) {
		t.DeleteLock(index)
		return
	}
	t.changedLocks = append(t.changedLocks, t.GetHead(index))
	t.RemoveGrantRecord(index, token)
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
	token := t.Locks.Get(index).Token
	t.ClearRetained(index)
	t.removeGrant(index, token)
	t.advanceQueues()
}
