package legacytable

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

import (
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// These are the first format versions with each kind of turn.
const (
	MissedTurnVersion  = 3
	RemoteTurnVersion  = 4
	SkippedTurnVersion = 4
)

func (t *Table) checksumLock(index lockstore.LockSlot) uint32 {
	return lockstore.ChecksumName(string(t.GetLockName(index)))
}

func (t *Table) mayKeepTurn(key lockstore.WaiterKey) bool {
	return key.AcquireID != t.Sessions.Get(key.Session).PromotedAcquireID && !t.hasUsedSkippedTurn(key)
}

// recordMissedTurn precedes the release of a grant by a CANCEL. A single-use
// acquisition stays queued when its call times out, so it misses no turn.
func (t *Table) recordMissedTurn(c *Command, key lockstore.WaiterKey) {
	owner := t.Sessions.Edit(key.Session)
	isMissed := t.Locks.Get(key.Lock).Waiters != 0 && t.mayKeepTurn(key)
	if c.Version >= MissedTurnVersion && !c.Request.SingleUse && isMissed {
		owner.MissedLockChecksum = lockstore.ChecksumName(c.Request.Name)
	}
	if c.Version >= RemoteTurnVersion && c.IsRemote && isMissed {
		record := t.EditLock(key.Lock)
		record.RemoteTurnCount = min(record.RemoteTurnCount+1, lockstore.MaxRemoteTurns)
	}
}

// recordSkippedTurn precedes the removal of a waiter, or of a tentative grant, whose turn has come.
func (t *Table) recordSkippedTurn(key lockstore.WaiterKey) {
	switch {
	case !t.Sessions.Get(key.Session).IsDisconnected && !t.isAbandoned(key) || !t.mayKeepTurn(key):
	case *t.version >= SkippedTurnListVersion:
		t.AddSkippedTurn(key)
	case *t.version >= SkippedTurnVersion:
		t.Sessions.Edit(key.Session).MissedLockChecksum = t.checksumLock(key.Lock)
	}
}

// restoreMissedTurn follows the creation of a waiter. Multi-lock acquisitions must keep
// their order in every queue, and a free lock is reserved for one of them.
func (t *Table) restoreMissedTurn(c *Command, key lockstore.WaiterKey) {
	owner := t.Sessions.Edit(key.Session)
	hasOwnTurn := t.useSkippedTurn(key) || owner.MissedLockChecksum != 0 && owner.MissedLockChecksum == lockstore.ChecksumName(c.Request.Name)
	takesRemoteTurn := c.IsRemote && t.Locks.Get(key.Lock).RemoteTurnCount > 0
	if (hasOwnTurn || takesRemoteTurn) && len(c.names) == 1 && t.Locks.Get(key.Lock).Holder != 0 {
		record := t.EditLock(key.Lock)
		if takesRemoteTurn {
			record.RemoteTurnCount--
		}
		t.QueueList.MoveToFront(&record.Waiters, t.FindWaiter(key))
		owner.PromotedAcquireID = key.AcquireID
	}
	owner.MissedLockChecksum = 0
}
