package locktable

// A short command can change thousands of records that earlier ones have created, and an entry can have thousands of
// such commands. These limits keep its apply far below the election timeout. They are part of the rules for applying an entry.

import (
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// maxEntryWork is the number of further changes that the commands of one entry may cause, as when a release admits
	// readers or passes dead waiters, a waiter withdraws offers, or a session closes. A command with up to maxUnchargedWork of them counts as none.
	maxEntryWork     = 1 << 14
	maxUnchargedWork = 8
	// maxWithdrawnWaiters is low, because a client can repeat a withdrawal and the offers that follow it.
	maxWithdrawnWaiters = 128
)

// EntryWork counts the further changes of the entry that is being applied. The caller sets it to zero before each.
type EntryWork struct{ changeCount int }

func (w *EntryWork) isUsedUp() bool { return w.changeCount >= maxEntryWork }

func (w *EntryWork) getCommandLimit() int { return max(maxEntryWork-w.changeCount, maxUnchargedWork) }

func (w *EntryWork) addCommand(changeCount int) {
	if changeCount > maxUnchargedWork {
		w.changeCount += changeCount
	}
}

// displacesManyOffers reports whether a position by revision in the queues of a would withdraw more than
// maxWithdrawnWaiters offers, including those that withdrawOffers reaches through other locks. Offers of permits do not
// count while they fit in the entry's work: a busy semaphore always has many, so a returning waiter would starve.
func (t *Table) displacesManyOffers(a Acquisition, revision protocol.Token) bool {
	if *t.version < boundedWithdrawalVersion {
		return false
	}
	var pending []lockstore.WaiterSlot
	remainingWork := t.work.getCommandLimit()
	for _, index := range a {
		lockIndex := t.Waiters.Get(index).Lock
		switch offerCount, last := t.GetOffers(lockIndex); {
		case offerCount == 0:
		case t.Waiters.Get(last).Mode.GetPermitCount() != 0 && offerCount <= remainingWork:
			remainingWork -= offerCount
		default:
			pending = append(pending, t.FindLaterWaiter(lockIndex, revision))
		}
	}
	isWithdrawn := map[lockstore.WaiterSlot]bool{}
	for ; len(pending) > 0 && len(isWithdrawn) <= maxWithdrawnWaiters; pending = pending[1:] {
		if pending[0] == 0 || isWithdrawn[pending[0]] || t.Waiters.Get(pending[0]).State != lockstore.StateOffered {
			continue
		}
		for _, index := range t.GetAcquisition(pending[0]) {
			record := t.Waiters.Get(index)
			if isWithdrawn[index] = true; record.QueueLinks.Next != t.Locks.Get(record.Lock).Waiters {
				pending = append(pending, record.QueueLinks.Next)
			}
		}
	}
	return len(isWithdrawn) > maxWithdrawnWaiters
}
