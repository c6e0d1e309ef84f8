package lockstate

// In an oversubscribed queue, a waiter's turn comes just before its timeout. A remote
// caller has by then given up, and its CANCEL crosses the grant, while a local one
// succeeds. So a session whose CANCEL releases a contended lock keeps its turn: if it next
// queues for that lock, it is first. That acquisition cannot keep its turn again, so a
// session that always cancels gets at most two turns for each pass through the queue.
//
// A caller may retry in a new session, as each run of a command does. So the lock also counts the
// turns that remote callers have missed, and the next remote acquisitions take them. The other
// waiters lose nothing by that, because those turns were ahead of them.
//
// A waiter that is skipped because it has missed a probe, or lost its connection, keeps its turn in the same way.

import "hash/crc32"

const (
	missedTurnVersion  = 3
	remoteTurnVersion  = 4
	skippedTurnVersion = 4
	// maxRemoteTurns bounds how many acquisitions in a row pass the queue.
	maxRemoteTurns = 4
)

// checksumName is replicated, unlike hashName. It is never 0.
func checksumName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) | 1 }

func (t *rules) checksumLock(index lockSlot) uint32 {
	return checksumName(string(t.getLockName(index)))
}

func (t *rules) mayKeepTurn(key waiterKey) bool {
	return key.acquireID != t.sessions.get(key.session).promotedAcquireID && !t.hasUsedSkippedTurn(key)
}

// recordMissedTurn precedes the release of a grant by a CANCEL. A single-use
// acquisition stays queued when its call times out, so it misses no turn.
func (t *rules) recordMissedTurn(c *command, key waiterKey) {
	owner := t.sessions.edit(key.session)
	isMissed := t.locks.get(key.lock).waiters != 0 && t.mayKeepTurn(key)
	if c.version >= missedTurnVersion && !c.request.SingleUse && isMissed {
		owner.missedLockChecksum = checksumName(c.request.Name)
	}
	if c.version >= remoteTurnVersion && c.isRemote && isMissed {
		record := t.editLock(key.lock)
		record.remoteTurnCount = min(record.remoteTurnCount+1, maxRemoteTurns)
	}
}

// recordSkippedTurn precedes the removal of a waiter, or of a tentative grant, whose turn has come.
func (t *rules) recordSkippedTurn(key waiterKey) {
	switch {
	case !t.sessions.get(key.session).isDisconnected && !t.isAbandoned(key) || !t.mayKeepTurn(key):
	case *t.version >= skippedTurnListVersion:
		t.addSkippedTurn(key)
	case *t.version >= skippedTurnVersion:
		t.sessions.edit(key.session).missedLockChecksum = t.checksumLock(key.lock)
	}
}

// restoreMissedTurn follows the creation of a waiter. Multi-lock acquisitions must keep
// their order in every queue, and a free lock is reserved for one of them.
func (t *rules) restoreMissedTurn(c *command, key waiterKey) {
	owner := t.sessions.edit(key.session)
	hasOwnTurn := t.useSkippedTurn(key) || owner.missedLockChecksum != 0 && owner.missedLockChecksum == checksumName(c.request.Name)
	takesRemoteTurn := c.isRemote && t.locks.get(key.lock).remoteTurnCount > 0
	if (hasOwnTurn || takesRemoteTurn) && len(c.names) == 1 && t.locks.get(key.lock).holder != 0 {
		record := t.editLock(key.lock)
		if takesRemoteTurn {
			record.remoteTurnCount--
		}
		t.queueList.moveToFront(&record.waiters, t.findWaiter(key))
		owner.promotedAcquireID = key.acquireID
	}
	owner.missedLockChecksum = 0
}
