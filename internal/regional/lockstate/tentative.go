package lockstate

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
//     those from firstTentativeToken on. Guard WITHDRAW_TENTATIVE.
//   - Nobody else sees it either, so it takes effect only when it becomes final. A watch
//     skips it, and a get or a try is answered with RETRY. Guard TENTATIVE_HIDDEN.
//     Listings and counts show it as a waiter (tentative_waiters.go).

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const tentativeGrantVersion = 3

// isTentative accepts the slot 0.
func (t *rules) isTentative(index lockSlot) bool {
	if index == 0 || t.locks.get(index).holder == 0 {
		return false
	}
	record := t.locks.get(index)
	holder := t.sessions.get(record.holder)
	return holder.firstTentativeToken != 0 && record.token >= holder.firstTentativeToken && !holder.hasEnded
}

func (t *rules) listTentativeGrants(sessionIndex sessionSlot) (indexes []lockSlot) {
	holder := t.sessions.get(sessionIndex)
	if holder.firstTentativeToken == 0 {
		return nil
	}
	for _, first := range [...]lockSlot{holder.urgentLocks, holder.otherLocks} {
		for index := range t.iterateHeldLocks(first) {
			if t.isTentative(index) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// takeTentativeGrants returns a session's tentative grants, which are final unless the caller releases them.
func (t *rules) takeTentativeGrants(sessionIndex sessionSlot) []lockSlot {
	indexes := t.listTentativeGrants(sessionIndex)
	for _, index := range indexes {
		t.removeTentativeWaiter(index)
	}
	t.sessions.edit(sessionIndex).firstTentativeToken = 0
	return indexes
}

// finalizeTentativeGrants gives each acquisition a new token. A token is the revision at
// which its grant took effect, and a reader may have seen these locks as free until now.
func (t *rules) finalizeTentativeGrants(sessionIndex sessionSlot) {
	t.sessions.edit(sessionIndex).isStale = false
	finalTokens := map[protocol.Token]protocol.Token{}
	for _, index := range t.takeTentativeGrants(sessionIndex) {
		record := t.editLock(index)
		if finalTokens[record.token] == 0 {
			finalTokens[record.token] = t.advanceRevision()
		}
		record.token = finalTokens[record.token]
		t.onLockChange(index)
	}
}

func (t *rules) withdrawTentativeGrants(sessionIndex sessionSlot) {
	for _, index := range t.takeTentativeGrants(sessionIndex) {
		t.recordSkippedTurn(waiterKey{sessionIndex, index, t.locks.get(index).acquireID})
		t.releaseLock(index)
	}
	t.grantNextWaiters()
}

func (c *command) rejectTentative() {
	c.reject(meridianv1.Status_STATUS_RETRY, "the lock is being granted to a waiter")
}
