package locktable

// Grants and offers occupy a lock. Its occupants have one mode, which also limits their number. A waiter has its
// turn if only offers precede it, and the lock has room for it. So consecutive readers enter together, and a reader
// that arrives after a writer waits for that writer.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// occupancy is the number of some of a lock's occupants, and their mode unless that number is 0.
type occupancy struct {
	count int
	mode  protocol.Mode
}

// admitsMode reports whether one more occupant of mode would conflict with none. Guards SAME_MODE and PERMIT_LIMIT.
func (o occupancy) admitsMode(mode protocol.Mode) bool {
	return o.count == 0 || o.mode == mode && o.count < mode.GetHolderLimit()
}

// isOpen reports whether some mode is admitted.
func (o occupancy) isOpen() bool { return o.admitsMode(o.mode) }

func (t *Table) getGrantOccupancy(index lockstore.LockSlot) occupancy {
	count, mode := t.CountGrants(index)
	return occupancy{count, mode}
}

// getOccupancy counts an offer, which its waiter takes without another check. Guard OFFER_OCCUPIES.
func (t *Table) getOccupancy(index lockstore.LockSlot) occupancy {
	occupants := t.getGrantOccupancy(index)
	if offerCount, lastOffer := t.GetOffers(index); offerCount > 0 {
		occupants = occupancy{occupants.count + offerCount, t.Waiters.Get(lastOffer).Mode}
	}
	return occupants
}

// admitsNewcomer reports whether a new acquisition would get the lock at once. Guard NO_BARGING.
func (t *Table) admitsNewcomer(index lockstore.LockSlot, mode protocol.Mode) bool {
	return t.FindNextWaiter(index) == 0 && t.getOccupancy(index).admitsMode(mode)
}

// checkPermitCount rejects a new acquisition whose number of permits differs from one in use. A resource could not
// tell the valid holders of the higher slots from stale ones.
func (t *Table) checkPermitCount(command *AcquireCommand) *lockstore.Rejection {
	requestedCount, currentCount := command.Mode.GetPermitCount(), t.GetPermitCount(t.lockSlots[0])
	if currentCount == 0 || currentCount == requestedCount {
		return nil
	}
	failure := lockstore.NewRejection(
		meridianv1.Status_STATUS_FAILED_PRECONDITION,
		"permits (%d) must equal the number that lock %q has while it is in use (%d)",
		requestedCount,
		command.Names[0],
		currentCount,
	)
	failure.Reason = meridianv1.ErrorReason_ERROR_REASON_PERMIT_MISMATCH
	return failure
}

// requireExclusive rejects action unless the grant at index is exclusive.
func (t *Table) requireExclusive(index lockstore.LockSlot, action string) *lockstore.Rejection {
	mode := t.Locks.Get(index).Mode
	if mode == protocol.ModeExclusive {
		return nil
	}
	return lockstore.NewRejection(
		meridianv1.Status_STATUS_FAILED_PRECONDITION,
		"%s needs an exclusive grant, but that of lock %q has the mode %s",
		action,
		t.GetLockName(index),
		mode,
	)
}
