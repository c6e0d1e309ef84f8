package locktable

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// CheckInvariants returns the first invariant that the table violates between two commands. It visits
// every record, so only tests call it. The transitions assert those that cost nothing.
func (t *Table) CheckInvariants() error {
	for index := range t.Locks.Iterate(0, t.Locks.GetCapacity()) {
		if err := cmp.Or(t.checkGrant(index), t.checkOccupants(index), t.checkWaiters(index)); err != nil {
			return fmt.Errorf("lock %q: %w", t.GetLockName(index), err)
		}
	}
	for index, record := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		if t.hasUnlistedFrontWaiter(index) {
			return fmt.Errorf("session %016x has a waiter at the front of a queue that is not in its list", record.ID)
		}
		lockCount, waiterCount := len(t.ListHeldLocks(index)), len(slices.Collect(t.IterateSessionWaiters(index)))
		singleUseCount := len(t.ListSessionWaiters(index, func(waiter lockstore.WaiterSlot) bool { return t.Waiters.Get(waiter).IsSingleUse }))
		if lockCount != int(record.LockCount) || waiterCount != int(record.WaiterCount) || singleUseCount != int(record.SingleUseWaiterCount) ||
			record.LegacySession != (lockstore.LegacySession{}) {
			return fmt.Errorf(
				"session %016x has %d locks and %d waiters, but the record %+v",
				record.ID,
				lockCount,
				waiterCount,
				*record,
			)
		}
	}
	return nil
}

func (t *Table) checkGrant(index lockstore.LockSlot) error {
	switch record := t.Locks.Get(index); {
	case (record.Holder != 0) != (record.State == lockstore.StateHeld || record.State == lockstore.StateRevoked):
		return fmt.Errorf("the state is %s, and the holder's slot is %d", record.State, record.Holder)
	case (record.Token != 0) != (record.State != lockstore.StateNone) || record.Token > t.Revision:
		return fmt.Errorf("the state is %s, and the token is %d at revision %d", record.State, record.Token, t.Revision)
	case record.Hold == 0 && record.State == lockstore.StateRetained,
		record.Hold != 0 && (record.State == lockstore.StateNone || t.GetHold(index).Lock != index):
		return fmt.Errorf("the state is %s, and the hold is %+v", record.State, t.GetHold(index))
	case record.State == lockstore.StateNone && (record.IsAdditional() || t.IsUnused(record)):
		return errors.New("the record has neither a grant nor a waiter")
	default:
		return nil
	}
}

// checkOccupants also compares the store's counts with the records.
func (t *Table) checkOccupants(lockIndex lockstore.LockSlot) error {
	if t.Locks.Get(lockIndex).IsAdditional() {
		if t.FindGrantByToken(string(t.GetLockName(lockIndex)), t.Locks.Get(lockIndex).Token) != lockIndex {
			return fmt.Errorf("the additional grant with token %d is not indexed", t.Locks.Get(lockIndex).Token)
		}
		return nil
	}
	var occupants occupancy
	var counts lockstore.HolderCounts
	var previousToken protocol.Token
	usedSlots := map[uint16]bool{}
	for index := range t.IterateGrants(lockIndex) {
		record := t.Locks.Get(index)
		if !occupants.admitsMode(record.Mode) || record.Token <= previousToken ||
			!record.Mode.IsShared() && (usedSlots[record.Slot] || int(record.Slot) >= record.Mode.GetHolderLimit()) {
			return fmt.Errorf("the grant %+v conflicts with %+v, up to token %d", *record, occupants, previousToken)
		}
		occupants, previousToken, usedSlots[record.Slot] = occupancy{occupants.count + 1, record.Mode}, record.Token, true
		switch {
		case record.Holder == 0:
			counts.Retained++
		case t.HasLiveHolder(index):
			counts.Live++
		default:
			counts.Ended++
		}
	}
	var next lockstore.WaiterSlot
	for index := range t.IterateLockQueue(lockIndex) {
		switch record := t.Waiters.Get(index); {
		case record.State != lockstore.StateOffered:
			next = cmp.Or(next, index)
		case next != 0 || !occupants.admitsMode(record.Mode):
			return fmt.Errorf("acquisition %d is offered behind the waiter %d, or beside %+v", record.AcquireID, next, occupants)
		default:
			occupants = occupancy{occupants.count + 1, record.Mode}
		}
	}
	if occupants != t.getOccupancy(lockIndex) || counts != t.CountHolders(lockIndex) || next != t.FindNextWaiter(lockIndex) {
		return fmt.Errorf("the records have %+v and %+v, and the next waiter %d, unlike their index", occupants, counts, next)
	}
	return nil
}

func (t *Table) checkWaiters(lockIndex lockstore.LockSlot) error {
	record := t.Locks.Get(lockIndex)
	queue, suspended := slices.Collect(
		t.IterateLockQueue(lockIndex),
	), slices.Collect(
		lockstore.IterateQueue(t.Waiters.Pages, record.Suspended),
	)
	if len(queue)+len(suspended) != int(record.WaiterCount) {
		return fmt.Errorf(
			"%d waiters are queued and %d suspended, but the count is %d",
			len(queue),
			len(suspended),
			record.WaiterCount,
		)
	}
	if !t.IsQueueIndexConsistent(lockIndex) {
		return errors.New("the queue differs from its index")
	}
	var previousRevision protocol.Token // 0 while all were promoted.
	for position, index := range slices.Concat(queue, suspended) {
		queued, a := t.Waiters.Get(index), t.GetAcquisition(index)
		hasOtherState := func(sibling lockstore.WaiterSlot) bool { return t.Waiters.Get(sibling).State != queued.State }
		switch {
		case slices.ContainsFunc(a, hasOtherState):
			return fmt.Errorf("the waiters of acquisition %d differ in their state", queued.AcquireID)
		case (queued.State == lockstore.StateSuspended) != (position >= len(queue)),
			queued.IsDeferred && (position < len(queue) || position > len(queue) && !t.Waiters.Get(queued.QueueLinks.Previous).IsDeferred),
			queued.State == lockstore.StateQueued && t.hasTurn(a):
			return fmt.Errorf(
				"acquisition %d is %s at position %d, with %d in the queue",
				queued.AcquireID,
				queued.State,
				position,
				len(queue),
			)
		case queued.State == lockstore.StateSuspended, queued.IsPromoted && previousRevision == 0:
		case queued.IsPromoted || queued.Revision <= previousRevision:
			return fmt.Errorf(
				"acquisition %d with revision %d follows revision %d",
				queued.AcquireID,
				queued.Revision,
				previousRevision,
			)
		default:
			previousRevision = queued.Revision
		}
	}
	return nil
}
