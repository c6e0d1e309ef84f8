package lockstate

// No response for a fast namespace is valid for longer than the fast lease, whatever the session's TTL. So a
// holder or waiter expires after that lease's duration, unless it may have a deadline from an earlier owner.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func isFast(namespace *meridianv1.Namespace) bool {
	return namespace.GetPolicy() == meridianv1.Policy_POLICY_FAST
}

// getLeastTTL is at most getExpiryTTL, now and after the residual validity has ended. Guard SHORT_VALIDATION.
func (t *Table) getLeastTTL(index lockstore.SessionSlot) time.Duration {
	if !isFast(t.Namespace) {
		return t.getTTL(index)
	}
	return min(t.getTTL(index), t.shared.fastTiming.Duration)
}

// getExpiryTTL keeps the whole TTL for an idle session, which its client uses again without a renewal.
func (t *Table) getExpiryTTL(index lockstore.SessionSlot) time.Duration {
	record := t.Sessions.Get(index)
	if !isFast(t.Namespace) || record.LockCount+record.WaiterCount == 0 || t.Namespace.ResidualValidity != nil { // Guard SHORT_EXPIRY_CLEARED.
		return t.getTTL(index)
	}
	return min(t.getTTL(index), t.shared.fastTiming.LongestDuration)
}

// rescheduleShortExpiries follows a directory that may have shortened the TTLs of a table that it has kept.
func (t *Table) rescheduleShortExpiries(previous *meridianv1.Namespace, previousTiming directory.LeaseTiming) {
	hasCleared := previous.ResidualValidity != nil && t.Namespace.ResidualValidity == nil
	if isFast(t.Namespace) && (hasCleared || !isFast(previous) || previousTiming != t.shared.fastTiming) {
		for index := range t.checkTimes {
			t.scheduleCheck(lockstore.SessionSlot(index), 0)
		}
	}
}
