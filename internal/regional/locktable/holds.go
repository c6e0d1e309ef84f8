package locktable

// A minimum hold is measured in the table's age, which advances no faster than real time and travels with the table
// (spec/holds.pml). An operator can end one early.

import (
	"cmp"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// startMinimumHold does nothing if the grant has one already.
func (t *Table) startMinimumHold(index lockstore.LockSlot, minHoldMilliseconds uint32) {
	if minHoldMilliseconds != 0 && t.GetHold(index).EndAge == 0 {
		terms := t.EditHold(index)
		if terms.EndAge = t.Age + clock.FromMilliseconds(minHoldMilliseconds); *t.version >= ExactRepetitionVersion {
			terms.MinHoldMilliseconds = minHoldMilliseconds
		}
	}
}

// getUnknownHold returns how long the table's predecessor may still have a minimum hold of that length, or 0. All hosts
// of a job ask for the same length, so no grant with that hold before then means that the job runs at most once. Guard
// HOLD_AFTER_LOSS.
func (t *Table) getUnknownHold(minHoldMilliseconds uint32) time.Duration {
	if !t.HasPredecessor {
		return 0
	}
	return max(clock.FromMilliseconds(minHoldMilliseconds)-t.Age, 0)
}

// getBlockingHoldEnd returns the age until which minimum holds keep a lock without room from admitting mode, or 0.
// Another mode must outlast every grant, and a permit only one.
func (t *Table) getBlockingHoldEnd(lockIndex lockstore.LockSlot, mode protocol.Mode) time.Duration {
	if t.Holds.GetCount() == 0 {
		return 0
	}
	earliestAge, latestAge := t.GetHoldEnds(lockIndex)
	// Only an exclusive grant is revoked. It stays retained while its token may be valid.
	if terms := t.GetHold(lockIndex); terms.ValidityMilliseconds != 0 && latestAge > t.Age {
		return max(latestAge, cmp.Or(terms.ValidityEndAge, t.Age+clock.FromMilliseconds(terms.ValidityMilliseconds)))
	}
	if _, grantedMode := t.CountGrants(lockIndex); grantedMode == mode {
		return earliestAge
	}
	return latestAge
}

// newHoldRejection takes a difference of ages. The caller of the table converts it to real time, and adds that to the message.
func newHoldRejection(remainder time.Duration, cause string) *lockstore.Rejection {
	failure := lockstore.NewRejection(meridianv1.Status_STATUS_LOCKED, "%s", cause)
	failure.RetryAfter, failure.Reason = remainder, meridianv1.ErrorReason_ERROR_REASON_MINIMUM_HOLD
	return failure
}

// findRetainedGrant returns the record of the lock name's grant under token, if that is retained. The locks
// of an ended session count, although they are not reclaimed yet. It returns 0 otherwise.
func (t *Table) findRetainedGrant(name string, token protocol.Token) lockstore.LockSlot {
	if index := t.FindGrantByToken(name, token); index != 0 && t.IsRetained(index) {
		return index
	}
	return 0
}

// IsRetained reports whether the grant at index has no holder, but still occupies its lock.
func (t *Table) IsRetained(index lockstore.LockSlot) bool {
	record := t.Locks.Get(index)
	return record.State == lockstore.StateRetained ||
		record.Hold != 0 && t.Sessions.Get(record.Holder).HasEnded && t.GetHold(index).EndAge > t.Age
}

// EndRetention frees a retained lock whose minimum hold has passed. The leader proposes
// it only after every validity of a revoked token.
func (t *Table) EndRetention(name string, token protocol.Token) {
	if index := t.findRetainedGrant(name, token); index != 0 && t.GetHold(index).EndAge <= t.Age {
		t.freeRetained(index)
	}
}

// cancelMinimumHold reports whether the lock name was retained under token for a minimum hold. It stays so while a
// revoked token may be valid.
func (t *Table) cancelMinimumHold(name string, token protocol.Token) bool {
	t.findCurrentLocks([]string{name})
	index := t.findRetainedGrant(name, token)
	if index == 0 || t.GetHold(index).EndAge == 0 {
		return false
	}
	if t.GetHold(index).ValidityMilliseconds == 0 {
		t.freeRetained(index)
	} else {
		t.EditHold(index).EndAge = 0
	}
	return true
}

// SetValidityEnd records the age after which no resource relies on the revoked token of the lock name.
// Without it, each new leader or owner would have to wait for a whole TTL.
func (t *Table) SetValidityEnd(name string, token protocol.Token, endAge time.Duration) {
	if index := t.FindRevokedGrant(name, token); index != 0 && t.GetHold(index).ValidityEndAge == 0 {
		t.EditHold(index).ValidityEndAge = endAge
	}
}
