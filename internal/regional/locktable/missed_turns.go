package locktable

// In an oversubscribed queue, a waiter's turn comes just before its timeout. A remote caller has by then given up,
// and its CANCEL crosses the grant or offer, while a local one succeeds. So a session whose CANCEL gives up its turn
// for a contended lock is promoted if it next queues for that lock. Neither that acquisition nor one with a lower ID
// can keep its turn, so a session that always cancels gets at most two turns for each of its positions in the queue.
//
// A caller may retry in a new session, as each run of a command does. So the lock also counts the turns that
// remote callers have missed, and the next remote acquisitions take them. The other waiters lose nothing by that,
// because those turns were ahead of them.

import (
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// keepMissedTurn follows the end of the grant or offer key by command.
// A reader misses nothing that another has got, and must not pass a writer.
func (t *Table) keepMissedTurn(key lockstore.WaiterKey, mode protocol.Mode, command *CancelCommand) {
	owner := t.Sessions.Edit(key.Session)
	if mode.IsShared() || t.Locks.Get(key.Lock).Waiters == 0 || key.AcquireID <= owner.PromotedAcquireID {
		return
	}
	if !command.IsSingleUse { // A single-use acquisition stays queued when its call times out.
		name := command.Names[0]
		if *t.version >= contendedTurnVersion {
			name = string(t.GetLockName(key.Lock))
		}
		owner.MissedLockChecksum = lockstore.ChecksumName(name)
	}
	if command.IsRemote {
		record := t.EditLock(key.Lock)
		record.RemoteTurnCount = min(record.RemoteTurnCount+1, lockstore.MaxRemoteTurns)
	}
}

// takeMissedTurn promotes a new waiter, if its session or its lock has a missed turn for it.
func (t *Table) takeMissedTurn(index lockstore.WaiterSlot, command *AcquireCommand) {
	key := t.Waiters.Get(index).WaiterKey
	owner, awaited := t.Sessions.Edit(key.Session), t.EditLock(key.Lock)
	hasOwnTurn := owner.MissedLockChecksum != 0 && owner.MissedLockChecksum == lockstore.ChecksumName(command.Names[0])
	takesRemoteTurn := command.IsRemote && awaited.RemoteTurnCount > 0
	owner.MissedLockChecksum = 0
	isReserved := t.getOccupancy(key.Lock).count == 0
	if !hasOwnTurn && !takesRemoteTurn || len(command.Names) > 1 || isReserved || command.Mode.IsShared() || t.displacesManyOffers(Acquisition{index}, 0) {
		return
	}
	if takesRemoteTurn {
		awaited.RemoteTurnCount--
	}
	t.RemoveFromQueue(index)
	owner.PromotedAcquireID, t.EditWaiter(index).IsPromoted = max(owner.PromotedAcquireID, key.AcquireID), true
	t.insertInOrder(index)
}
