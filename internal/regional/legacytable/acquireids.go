package legacytable

import (
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// lockedEndsIDVersion is the first format version in which an ACQUIRE that gets
// LOCKED also uses its ID.
const lockedEndsIDVersion = 3

// joinedIDRangesVersion is the first format version in which a used ID never becomes unused.
const joinedIDRangesVersion = 5

// recordCancellation completes a CANCEL with single_use. It counts as a
// notification, so that another sender that awaits the acquisition asks again.
func (t *Table) recordCancellation(c *Command, sessionIndex lockstore.SessionSlot) {
	t.Sessions.Edit(sessionIndex).NotificationCount++
	if t.IsUsedID(sessionIndex, c.getAcquireID()) || t.checkCapacity(c) {
		t.useAcquireID(sessionIndex, c.getAcquireID())
	}
}

// useAcquireID evicts the least recent range, before joinedIDRangesVersion, instead of joining two.
func (t *Table) useAcquireID(sessionIndex lockstore.SessionSlot, acquireID uint64) {
	if *t.version >= joinedIDRangesVersion {
		t.RecordUsedID(sessionIndex, acquireID)
	} else {
		t.RecordUsedIDWithEviction(sessionIndex, acquireID)
	}
}
