package legacytable

// Probes belong to a session, so they miss a gRPC or HTTP acquisition without an open call if the session has
// another call. The gateway therefore reports each acquisition whose call was not repeated. Its waiters keep
// their positions, but are skipped at their turn unless a later ACQUIRE arrives first. No final grant is affected.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// AbandonedWaiterVersion is the first format version in which such a report has an effect.
const AbandonedWaiterVersion = 5

// isAbandonment reports whether the request is such a report. Its ValueSequence is the ID of the call's last request.
func (c *Command) isAbandonment() bool {
	request := c.Request
	return request.Operation == meridianv1.Operation_OPERATION_ACQUIRE && request.ValueSequence != 0 && request.SingleUse && request.ExistingOnly &&
		c.Version >= AbandonedWaiterVersion
}

// markAbandoned is no session command: it neither renews the session nor answers a probe.
func (t *Table) markAbandoned(c *Command) {
	sessionIndex := t.FindSession(c.Request.SessionId)
	index := t.FindWaiter(lockstore.WaiterKey{Session: sessionIndex, Lock: t.FindLock(c.Request.Name), AcquireID: c.getAcquireID()})
	if index == 0 || t.Sessions.Get(sessionIndex).HasEnded || t.Sessions.Get(sessionIndex).Identity != c.Identity || t.Waiters.Get(index).LastRequestID > c.Request.ValueSequence {
		c.Response.Status = meridianv1.Status_STATUS_NOT_HELD
		return
	}
	t.Sessions.Edit(sessionIndex).NotificationCount++ // An earlier call that is open at another gateway sends its ACQUIRE again.
	c.Response.NotificationCount = t.Sessions.Get(sessionIndex).NotificationCount
	if c.Request.Wait { // The report is the second of two, and no such call has answered the first.
		t.setCallState(index, c.Request.ValueSequence, true)
	}
}

// recordOpenCall follows an ACQUIRE that is answered with QUEUED.
func (t *Table) recordOpenCall(c *Command, sessionIndex lockstore.SessionSlot) {
	if c.Request.SingleUse && c.Version >= AbandonedWaiterVersion {
		t.setCallState(t.FindWaiter(lockstore.WaiterKey{Session: sessionIndex, Lock: t.FindLock(c.Request.Name), AcquireID: c.getAcquireID()}), c.Request.Id, false)
	}
}

func (t *Table) setCallState(index lockstore.WaiterSlot, lastRequestID uint64, isAbandoned bool) {
	for _, sibling := range t.AppendAcquisition(make([]lockstore.WaiterSlot, 0, 1), index) {
		record := t.EditWaiter(sibling)
		record.LastRequestID, record.IsAbandoned = lastRequestID, isAbandoned
	}
}

// isSkippedAsAbandoned spares the only acquisition of a stale session. Its grant is tentative, so its caller has a probeTimeout to return.
// A multi-lock acquisition is skipped only instead of its grant. A reservation can last for long, so any delayed repetition would end it.
func (t *Table) isSkippedAsAbandoned(record *lockstore.Waiter) bool {
	if !record.IsAbandoned {
		return false
	}
	owner, siblings := t.Sessions.Get(record.Session), t.AppendAcquisition(nil, t.FindWaiter(record.WaiterKey))
	return (!owner.IsStale || int(owner.WaiterCount) > len(siblings)) && (len(siblings) == 1 || t.isGrantable(siblings))
}

// withdrawAbandonedGrants precedes finalizeTentativeGrants. claimedID is the command's acquire ID, or 0.
func (t *Table) withdrawAbandonedGrants(sessionIndex lockstore.SessionSlot, claimedID uint64) {
	for _, index := range t.ListTentativeGrants(sessionIndex) {
		switch record := t.Locks.Get(index); {
		case !record.IsAbandoned:
		case record.AcquireID == claimedID:
			t.EditLock(index).IsAbandoned = false
		default:
			t.recordSkippedTurn(lockstore.WaiterKey{Session: sessionIndex, Lock: index, AcquireID: record.AcquireID})
			t.releaseLock(index)
		}
	}
	t.grantNextWaiters()
}

// IsAbandoned accepts the key of a waiter or of a tentative grant.
func (t *Table) isAbandoned(key lockstore.WaiterKey) bool {
	return t.Locks.Get(key.Lock).IsAbandoned || t.Waiters.GetOrZero(t.FindWaiter(key)).IsAbandoned
}
