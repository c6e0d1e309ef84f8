package lockstate

// Ending a session only marks it, which frees its locks for every reader and
// acquirer. Its records are reclaimed later, in slices, so that a wave of
// expiries does not delay other commands. A first pass over the ended sessions
// hands on each one's elections and then its contended locks; a second deletes
// the other locks.

import (
	"cmp"
	"iter"
	"slices"
)

// closeBudget bounds the work that closing a session does in its own command.
const closeBudget = 1024

func (t *rules) hasEndedSessions() bool { return len(t.urgentSessions)+len(t.remainingSessions) > 0 }

func (t *rules) endSession(index sessionSlot) {
	t.advanceRevision()
	t.sessions.edit(index).hasEnded = true
	t.urgentSessions = append(t.urgentSessions, index)
	t.onSessionEnd(index)
}

// prioritizeElection makes a held lock that has a value the first to be reclaimed.
// It is not part of setHolder, because loading a snapshot must keep the order.
func (t *rules) prioritizeElection(index lockSlot) {
	if record := t.locks.get(index); record.value != 0 {
		t.holderList.moveToFront(&t.sessions.edit(record.holder).urgentLocks, index)
	}
}

func (t *rules) leadsElection(sessionIndex sessionSlot) bool {
	first := t.sessions.get(sessionIndex).urgentLocks
	return first != 0 && t.locks.get(first).value != 0
}

// closeSession hands a session's contended locks on in the same command.
func (t *rules) closeSession(index sessionSlot) {
	t.endSession(index)
	t.reclaimLocks(index, true, closeBudget-t.reclaimWaiters(index))
}

// reclaimSessions returns what is left of budget.
func (t *rules) reclaimSessions(isUrgent bool, budget int) int {
	queue := &t.remainingSessions
	if isUrgent {
		queue = &t.urgentSessions
	}
	for len(*queue) > 0 && budget > 0 {
		index := (*queue)[0]
		if budget = t.reclaimLocks(index, isUrgent, budget-t.reclaimWaiters(index)); budget <= 0 {
			break
		}
		*queue, budget = (*queue)[1:], budget-1
		if isUrgent {
			t.remainingSessions = append(t.remainingSessions, index)
			continue
		}
		if record := t.sessions.get(index); *t.version >= tombstoneVersion {
			t.appendTombstone(getTombstoneKey(record.id, record.nonce))
		}
		t.deleteSession(index)
	}
	return budget
}

// reclaimLocks returns what is left of budget.
func (t *rules) reclaimLocks(sessionIndex sessionSlot, isUrgent bool, budget int) int {
	for list := t.sessions.edit(sessionIndex).getLockList(isUrgent); *list != 0 && budget > 0; budget-- {
		t.releaseLock(*list)
		t.grantNextWaiters()
	}
	return budget
}

// iterateSessionWaiters has an order that differs between replicas, because a snapshot does not keep it.
func (t *rules) iterateSessionWaiters(sessionIndex sessionSlot) iter.Seq[waiterSlot] {
	return iterateList(t.sessions.get(sessionIndex).waiters, func(index waiterSlot) waiterSlot { return t.waiters.get(index).sessionLinks.next })
}

// listSessionWaiters returns the selected waiters in the order of their revisions.
func (t *rules) listSessionWaiters(sessionIndex sessionSlot, isSelected func(waiterSlot) bool) (indexes []waiterSlot) {
	for index := range t.iterateSessionWaiters(sessionIndex) {
		if isSelected(index) {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(a, b waiterSlot) int { return cmp.Compare(t.waiters.get(a).revision, t.waiters.get(b).revision) })
	return indexes
}

func (t *rules) hasSessionWaiter(sessionIndex sessionSlot, isSelected func(waiterSlot) bool) bool {
	for index := range t.iterateSessionWaiters(sessionIndex) {
		if isSelected(index) {
			return true
		}
	}
	return false
}

// reclaimWaiters removes all of a session's waiters, and returns their number.
func (t *rules) reclaimWaiters(sessionIndex sessionSlot) int {
	if t.sessions.get(sessionIndex).waiters == 0 {
		return 0
	}
	indexes := t.listSessionWaiters(sessionIndex, func(waiterSlot) bool { return true })
	for _, index := range indexes {
		if t.waiters.get(index).session != 0 {
			t.dropAcquisition(index)
		}
	}
	t.grantNextWaiters()
	return len(indexes)
}

// reclaimNames releases those of the named locks whose holder has ended.
func (t *rules) reclaimNames(names []string) {
	for _, name := range names {
		if index := t.findLock(name); index != 0 && t.locks.get(index).holder != 0 && t.sessions.get(t.locks.get(index).holder).hasEnded {
			t.releaseLock(index)
		}
	}
	t.grantNextWaiters()
}
