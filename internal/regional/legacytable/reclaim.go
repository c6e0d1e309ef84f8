package legacytable

// Ending a session only marks it, which frees its locks for every reader and
// acquirer. Its records are reclaimed later, in slices, so that a wave of
// expiries does not delay other commands. A first pass over the ended sessions
// hands on each one's elections and then its contended locks; a second deletes
// the other locks.

import (
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// maxTombstoneCount is the number of tombstones above which format 5 drops the oldest.
const maxTombstoneCount = 1 << 21

// closeBudget bounds the work that closing a session does in its own command.
const closeBudget = 1024

// closeSession hands a session's contended locks on in the same command.
func (t *Table) closeSession(index lockstore.SessionSlot) {
	t.EndSession(index)
	t.reclaimLocks(index, true, closeBudget-t.reclaimWaiters(index))
}

// ReclaimSessions returns what is left of budget.
func (t *Table) ReclaimSessions(isUrgent bool, budget int) int {
	queue := &t.RemainingSessions
	if isUrgent {
		queue = &t.UrgentSessions
	}
	for len(*queue) > 0 && budget > 0 {
		index := (*queue)[0]
		if budget = t.reclaimLocks(index, isUrgent, budget-t.reclaimWaiters(index)); budget <= 0 {
			break
		}
		*queue, budget = (*queue)[1:], budget-1
		if isUrgent {
			t.RemainingSessions = append(t.RemainingSessions, index)
			continue
		}
		if record := t.Sessions.Get(index); *t.version >= tombstoneVersion {
			t.AppendTombstone(lockstore.GetTombstoneKey(record.ID, record.Nonce), 0)
			t.DropTombstones(max(t.Tombstones.GetEndIndex(), maxTombstoneCount) - maxTombstoneCount)
		}
		t.DeleteSession(index)
	}
	return budget
}

// reclaimLocks returns what is left of budget.
func (t *Table) reclaimLocks(sessionIndex lockstore.SessionSlot, isUrgent bool, budget int) int {
	for list := t.Sessions.Edit(sessionIndex).GetLockList(isUrgent); *list != 0 && budget > 0; budget-- {
		t.releaseLock(*list)
		t.grantNextWaiters()
	}
	return budget
}

// reclaimWaiters removes all of a session's waiters, and returns their number.
func (t *Table) reclaimWaiters(sessionIndex lockstore.SessionSlot) int {
	if t.Sessions.Get(sessionIndex).Waiters == 0 {
		return 0
	}
	indexes := t.ListSessionWaiters(sessionIndex, func(lockstore.WaiterSlot) bool { return true })
	for _, index := range indexes {
		if t.Waiters.Get(index).Session != 0 {
			t.dropAcquisition(index)
		}
	}
	t.grantNextWaiters()
	return len(indexes)
}

// reclaimNames releases those of the named locks whose holder has ended.
func (t *Table) reclaimNames(names []string) {
	for _, name := range names {
		if index := t.FindLock(name); index != 0 && t.Locks.Get(index).Holder != 0 && t.Sessions.Get(t.Locks.Get(index).Holder).HasEnded {
			t.releaseLock(index)
		}
	}
	t.grantNextWaiters()
}
