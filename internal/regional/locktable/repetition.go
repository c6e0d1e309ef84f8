package locktable

import (
	"cmp"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// acquisitionTerms is what one lock's grant or waiter says about its acquisition. The zero value stands for none.
type acquisitionTerms struct {
	isGranted bool
	// revision is the token of a grant. No two acquisitions share it.
	revision            protocol.Token
	mode                protocol.Mode
	minHoldMilliseconds uint32
}

// checkRepetition returns a rejection unless command repeats one acquisition, with its names in any order, its mode and
// its minimum hold. The locks of a grant are released one by one, so any of them stand for it. Some lock at t.lockSlots
// must have a grant or a waiter with the command's ID. Guard EXACT_REPETITION.
func (t *Table) checkRepetition(sessionIndex lockstore.SessionSlot, command *AcquireCommand) *lockstore.Rejection {
	key := lockstore.WaiterKey{Session: sessionIndex, Lock: t.lockSlots[0], AcquireID: command.AcquireID}
	isExact, waiterIndex := *t.version >= ExactRepetitionVersion, t.FindWaiter(key)
	hasSameNames := !isExact || waiterIndex == 0 || len(t.GetAcquisition(waiterIndex)) == len(command.Names)
	existing := t.findTerms(key, command)
	for _, key.Lock = range t.lockSlots[1:] {
		next := t.findTerms(key, command)
		// Format 6 compares only the states, and the mode of the last lock.
		hasSameNames = hasSameNames && existing.revision != 0 && next.revision != 0 && next.isGranted == existing.isGranted &&
			(!isExact || next == existing)
		existing = next
	}
	const status = meridianv1.Status_STATUS_INVALID_ARGUMENT
	switch {
	case !hasSameNames:
		return lockstore.NewRejection(status, "acquire_id %d is in use for a different set of locks", command.AcquireID)
	case existing.mode != command.Mode:
		return lockstore.NewRejection(status, "acquire_id %d is in use for the mode %s, not %s", command.AcquireID, existing.mode, command.Mode)
	case isExact && existing.minHoldMilliseconds != command.MinHoldMilliseconds:
		return lockstore.NewRejection(status, "acquire_id %d is in use with a min_hold_ms other than %d", command.AcquireID, command.MinHoldMilliseconds)
	default:
		return nil
	}
}

// findTerms lets any positive length match the minimum hold of a grant from format 6, which has no record of it.
func (t *Table) findTerms(key lockstore.WaiterKey, command *AcquireCommand) acquisitionTerms {
	if index := t.FindGrant(key); index != 0 {
		terms := acquisitionTerms{isGranted: true, revision: t.Locks.Get(index).Token, mode: t.Locks.Get(index).Mode}
		if hold := t.GetHold(index); hold.EndAge != 0 {
			terms.minHoldMilliseconds = cmp.Or(hold.MinHoldMilliseconds, command.MinHoldMilliseconds, 1)
		}
		return terms
	}
	record := t.Waiters.GetOrZero(t.FindWaiter(key))
	return acquisitionTerms{revision: record.Revision, mode: record.Mode, minHoldMilliseconds: record.MinHoldMilliseconds}
}
