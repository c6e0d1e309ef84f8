package lockstate

// No response to a local session of a fast namespace is valid for longer than the fast lease, whatever its TTL. So such
// a holder or waiter expires after that lease's duration, unless it may have a deadline from an earlier owner.
// A remote session outlasts the lease by the namespace's overrun, and keeps its whole TTL. So does a local one just before a move to another region.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// LocalOverrunVersion is the first format version in which no later leader expires such a local session early.
const LocalOverrunVersion = 7

func isFast(namespace *meridianv1.Namespace) bool {
	return namespace.GetPolicy() == meridianv1.Policy_POLICY_FAST
}

// outlastsFastLease reports whether the session of a fast namespace gets the overrun.
func (t *Table) outlastsFastLease(index lockstore.SessionSlot) bool {
	return t.Namespace.LeaseOverrunMs != 0 && isFast(t.Namespace) && t.IsRemote(index)
}

func (t *Table) extendsLocalSessions() bool {
	return t.Namespace.Move != nil && t.Version() >= LocalOverrunVersion && directory.ExtendsLocalSessions(t.shared.view, t.Namespace)
}

// HasLocalHolders reports whether a local session has a grant or a waiter. It may visit every session.
func (t *Table) HasLocalHolders() bool {
	for index, record := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		if !record.HasEnded && record.LockCount+record.WaiterCount > 0 && !t.IsRemote(index) {
			return true
		}
	}
	return false
}

// getSessionValidity returns the milliseconds for which c may renew the session, if its TTL allows that.
func (t *Table) getSessionValidity(index lockstore.SessionSlot, c *call) uint32 {
	if !t.outlastsFastLease(index) && !t.extendsLocalSessions() || c.leaseMilliseconds == 0 || t.IsFrozen() {
		return c.leaseMilliseconds
	}
	limit := directory.GetValidityLimit(c.view, t.Namespace, min(t.shared.fastTiming.Duration, protocol.MaxValidity)) // A recovery waits no longer.
	return min(c.leaseMilliseconds+t.Namespace.LeaseOverrunMs, clock.ToMilliseconds(limit))
}

// getLeastTTL is at most getExpiryTTL, now and after the residual validity has ended. Guard SHORT_VALIDATION.
func (t *Table) getLeastTTL(index lockstore.SessionSlot) time.Duration {
	if !isFast(t.Namespace) || t.outlastsFastLease(index) {
		return t.getTTL(index)
	}
	return min(t.getTTL(index), t.shared.fastTiming.Duration)
}

// getExpiryTTL keeps the whole TTL for an idle session, which its client uses again without a renewal.
func (t *Table) getExpiryTTL(index lockstore.SessionSlot) time.Duration {
	if t.outlastsFastLease(index) || t.extendsLocalSessions() { // Guards REMOTE_FULL_TTL and MOVE_FULL_TTL.
		return t.getTTL(index)
	}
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
