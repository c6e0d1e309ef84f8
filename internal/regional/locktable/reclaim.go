package locktable

// Ending a session only marks it, which frees its locks for every reader and acquirer. Its records are reclaimed
// later, in slices, so that a wave of expiries does not delay other commands. A first pass over the ended sessions
// hands on each one's elections and then its contended locks; a second deletes the other locks.

import (
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// closeRecordBudget bounds the work that closing a session does in its own command.
const closeRecordBudget = 1024

// Close ends a session at its client's request, and hands its contended locks on in the same command unless earlier ones were costly.
func (t *Table) Close(sessionIndex lockstore.SessionSlot) *lockstore.Rejection {
	if t.mayBeRenewedElsewhere(t.Sessions.Get(sessionIndex)) {
		return rejectionInherited
	}
	if t.RevokedLockCount > 0 {
		for _, index := range t.ListHeldLocks(sessionIndex) {
			if t.Locks.Get(index).State == lockstore.StateRevoked {
				t.endGrant(index, causeReleased)
			}
		}
	}
	t.Sessions.Edit(sessionIndex).IsClosed = t.Namespace.GetHistory() != nil
	t.EndSession(sessionIndex)
	record := t.Sessions.Get(sessionIndex)
	if *t.version < boundedCloseVersion || !t.work.isUsedUp() || record.WaiterCount+record.LockCount <= maxUnchargedWork {
		t.work.addCommand(closeRecordBudget - t.reclaimRecords(sessionIndex, true, closeRecordBudget))
	}
	return nil
}

// Reclaim makes one of the two passes over the ended sessions, and returns what is left of budget.
func (t *Table) Reclaim(isUrgent bool, budget int) int {
	queue := &t.RemainingSessions
	if isUrgent {
		queue = &t.UrgentSessions
	}
	for len(*queue) > 0 && budget > 0 {
		index := (*queue)[0]
		budget = t.reclaimRecords(index, isUrgent, budget)
		if !isUrgent && t.Sessions.Get(index).UrgentLocks != 0 {
			// In format 6, an ACQUIRE with some of a suspended acquisition's names queues for the others behind ended holders.
			budget = t.reclaimRecords(index, true, budget)
		}
		if budget <= 0 {
			break
		}
		*queue, budget = (*queue)[1:], budget-1
		if isUrgent {
			t.RemainingSessions = append(t.RemainingSessions, index)
			continue
		}
		record := t.Sessions.Get(index)
		t.AppendTombstone(lockstore.GetTombstoneKey(record.ID, record.Nonce), record.Identity)
		delete(t.frontWaiters, index)
		t.DeleteSession(index)
	}
	return budget
}

// reclaimRecords removes all waiters of an ended session and ends one list of its grants. It returns what is left of
// budget.
func (t *Table) reclaimRecords(sessionIndex lockstore.SessionSlot, isUrgent bool, budget int) int {
	budget -= t.removeWaiters(sessionIndex)
	for list := t.Sessions.Edit(sessionIndex).GetLockList(isUrgent); *list != 0 && budget > 0; budget-- {
		t.endGrant(*list, causeSessionEnded)
		t.advanceQueues()
	}
	return budget
}

// removeWaiters ends the waiting acquisitions of a session, and returns the number of their waiters.
func (t *Table) removeWaiters(sessionIndex lockstore.SessionSlot) int {
	count := int(t.Sessions.Get(sessionIndex).WaiterCount)
	if count > 0 {
		for _, a := range t.listAcquisitions(sessionIndex) {
			t.remove(a)
		}
		t.advanceQueues()
	}
	return count
}
