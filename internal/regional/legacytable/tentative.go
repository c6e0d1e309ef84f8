package legacytable

// A grant to a frozen or dead waiter would block its lock for a TTL. So the leader logs
// that a waiting session is stale once it has been unresponsive for a moment, and a grant to a
// stale session is tentative: the session holds the lock, but its client is not given the
// token. It is asked to send the acquisition again. Any command of the session makes its
// grants final. If the session is disconnected first, they are withdrawn.
//
// A withdrawal needs no expiry wait, because no client relies on a tentative grant:
//
//   - No event has its token. Guard TENTATIVE_UNRESPONSIVE.
//   - A command makes the grants final before it is answered. Guard COMMAND_FINALIZES.
//   - Tokens rise, and a stale session gets no final grant, so the tentative grants are exactly
//     those from FirstTentativeToken on. Guard WITHDRAW_TENTATIVE.
//   - Nobody else sees it either, so it takes effect only when it becomes final. A watch
//     skips it, and a get or a try is answered with RETRY. Guard TENTATIVE_HIDDEN.
//     Listings and counts show it as a waiter (tentative_waiters.go).

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const tentativeGrantVersion = 3

// IsTentative accepts the slot 0.
func (t *Table) IsTentative(index lockstore.LockSlot) bool {
	if index == 0 || t.Locks.Get(index).Holder == 0 {
		return false
	}
	record := t.Locks.Get(index)
	holder := t.Sessions.Get(record.Holder)
	return holder.FirstTentativeToken != 0 && record.Token >= holder.FirstTentativeToken && !holder.HasEnded
}

// ListTentativeGrants returns the locks that a session holds tentatively.
func (t *Table) ListTentativeGrants(sessionIndex lockstore.SessionSlot) (indexes []lockstore.LockSlot) {
	holder := t.Sessions.Get(sessionIndex)
	if holder.FirstTentativeToken == 0 {
		return nil
	}
	for _, first := range [...]lockstore.LockSlot{holder.UrgentLocks, holder.OtherLocks} {
		for index := range t.IterateHeldLocks(first) {
			if t.IsTentative(index) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// takeTentativeGrants returns a session's tentative grants, which are final unless the caller releases them.
func (t *Table) takeTentativeGrants(sessionIndex lockstore.SessionSlot) []lockstore.LockSlot {
	indexes := t.ListTentativeGrants(sessionIndex)
	for _, index := range indexes {
		t.removeTentativeWaiter(index)
	}
	t.Sessions.Edit(sessionIndex).FirstTentativeToken = 0
	return indexes
}

// finalizeTentativeGrants gives each acquisition a new token. A token is the revision at
// which its grant took effect, and a reader may have seen these locks as free until now.
func (t *Table) finalizeTentativeGrants(sessionIndex lockstore.SessionSlot) {
	t.Sessions.Edit(sessionIndex).IsStale = false
	finalTokens := map[protocol.Token]protocol.Token{}
	for _, index := range t.takeTentativeGrants(sessionIndex) {
		record := t.EditLock(index)
		if finalTokens[record.Token] == 0 {
			finalTokens[record.Token] = t.AdvanceRevision()
		}
		record.Token = finalTokens[record.Token]
		t.OnLockChange(index)
	}
}

func (t *Table) withdrawTentativeGrants(sessionIndex lockstore.SessionSlot) {
	for _, index := range t.takeTentativeGrants(sessionIndex) {
		t.recordSkippedTurn(lockstore.WaiterKey{Session: sessionIndex, Lock: index, AcquireID: t.Locks.Get(index).AcquireID})
		t.releaseLock(index)
	}
	t.grantNextWaiters()
}

func (c *Command) rejectTentative() {
	c.reject(meridianv1.Status_STATUS_RETRY, "the lock is being granted to a waiter")
}
