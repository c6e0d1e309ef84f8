package lockstate

// An acquisition enters the queues of all its locks in one command, so any two
// acquisitions have the same order in every queue that they share. The oldest is
// first in all of its queues and waits only for holders: there is no cycle.

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
)

// nameSeparator joins the names of an acquisition. No valid name contains it.
const nameSeparator = "\x00"

// grantEvent is a grant from a queue that its session has yet to be told about.
type grantEvent struct {
	waiterKey
	notificationCount uint64
	token             protocol.Token
	isTentative       bool
}

func iterateQueue(waiters pages[waiter], first waiterSlot) iter.Seq[waiterSlot] {
	return iterateList(first, func(index waiterSlot) waiterSlot { return waiters.get(index).queueLinks.next })
}

// releaseLock must be followed by grantNextWaiters.
func (t *rules) releaseLock(index lockSlot) {
	if record := t.locks.get(index); record.holder == 0 || record.token > t.revision {
		// The next token of the lock would not exceed this one.
		invariant.Failf("released lock %q has token %d, which must be from 1 to the revision %d", t.getLockName(index), record.token, t.revision)
	}
	t.advanceRevision()
	t.removeTentativeWaiter(index)
	t.clearHolder(index)
	t.pendingLocks = append(t.pendingLocks, index)
}

// appendAcquisition appends every waiter of the acquisition that index is part of.
func (t *rules) appendAcquisition(waiters []waiterSlot, index waiterSlot) []waiterSlot {
	record := t.waiters.get(index)
	if record.allNames == 0 {
		return append(waiters, index)
	}
	for name := range strings.SplitSeq(string(appendBytes(nil, t.cells.pages, record.allNames)), nameSeparator) {
		if sibling := t.findWaiter(waiterKey{record.session, t.findLock(name), record.acquireID}); sibling != 0 {
			waiters = append(waiters, sibling)
		}
	}
	return waiters
}

// dropAcquisition removes the acquisition that the waiter index is part of. It
// must be followed by grantNextWaiters.
func (t *rules) dropAcquisition(index waiterSlot) {
	for _, sibling := range t.appendAcquisition(make([]waiterSlot, 0, 1), index) {
		t.pendingLocks = append(t.pendingLocks, t.waiters.get(sibling).lock)
		t.deleteWaiter(sibling)
	}
}

// grantNextWaiters restores the invariant of each lock that lost a holder or waiter.
func (t *rules) grantNextWaiters() {
	for i := 0; i < len(t.pendingLocks); i++ { //nolint:intrange // The loop appends to the slice.
		index := t.pendingLocks[i]
		switch record := t.locks.get(index); {
		case record.name.size == 0 || record.holder != 0:
			// Deleted or granted since it was queued here.
		case record.waiters == 0:
			t.deleteLock(index)
		case !t.isEligible(record.waiters):
			t.sessions.edit(t.waiters.get(record.waiters).session).notificationCount++
			t.recordSkippedTurn(t.waiters.get(record.waiters).waiterKey)
			t.dropAcquisition(record.waiters)
		default:
			t.grantIfFirst(record.waiters)
		}
	}
	t.pendingLocks = t.pendingLocks[:0]
}

func (t *rules) isEligible(waiterIndex waiterSlot) bool {
	record := t.waiters.get(waiterIndex)
	return t.sessions.get(record.session).isEligible() && !t.isSkippedAsAbandoned(record)
}

func (s *session) isEligible() bool { return !s.hasEnded && !s.isRevoked && !s.isDisconnected }

// isGrantable reports whether each waiter of an acquisition is first for a free lock.
func (t *rules) isGrantable(siblings []waiterSlot) bool {
	return !slices.ContainsFunc(siblings, func(sibling waiterSlot) bool { return !t.isReservation(sibling) })
}

// grantIfFirst grants an acquisition that is first for each of its locks, if
// they are all free.
func (t *rules) grantIfFirst(waiterIndex waiterSlot) {
	siblings := t.appendAcquisition(make([]waiterSlot, 0, 1), waiterIndex)
	if !t.isGrantable(siblings) {
		t.recordReservation(t.waiters.get(waiterIndex).lock)
		return
	}
	token := t.advanceRevision()
	var key waiterKey
	for _, sibling := range siblings {
		record := t.waiters.edit(sibling)
		value, revision, isAbandoned := record.value, record.revision, record.isAbandoned
		key, record.value = record.waiterKey, 0
		t.addSize(key.session, -countBytes(t.cells.pages, value))
		t.deleteWaiter(sibling)
		if t.sessions.get(key.session).isStale {
			t.addTentativeWaiter(&waiter{waiterKey: key, revision: revision})
		}
		t.grantLock(key, value)
		t.locks.edit(key.lock).isAbandoned = isAbandoned
	}
	owner := t.sessions.edit(key.session)
	owner.notificationCount++
	if owner.isStale {
		owner.firstTentativeToken = cmp.Or(owner.firstTentativeToken, token)
	}
	t.grantEvents = append(t.grantEvents, grantEvent{key, owner.notificationCount, token, owner.isStale})
}

// promoteSuccessor moves the successor with label to the front of the queue. It reports whether there is one.
func (t *rules) promoteSuccessor(lockIndex lockSlot, label string) bool {
	index := t.findNamedSuccessor(lockIndex, label)
	if index != 0 {
		t.queueList.moveToFront(&t.editLock(lockIndex).waiters, index)
	}
	return index != 0
}

// findNamedSuccessor returns the first eligible single-lock waiter whose session has label, or 0.
func (t *rules) findNamedSuccessor(lockIndex lockSlot, label string) waiterSlot {
	for index := range iterateQueue(t.waiters.pages, t.locks.get(lockIndex).waiters) {
		if t.isNamedSuccessor(t.waiters.get(index), label) {
			return index
		}
	}
	return 0
}

func (t *rules) isNamedSuccessor(record *waiter, label string) bool {
	owner := t.sessions.get(record.session)
	return record.allNames == 0 && owner.isEligible() && !t.isSkippedAsAbandoned(record) && equalsBytes(t.cells.pages, owner.label, label)
}
