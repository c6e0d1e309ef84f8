package lockstate

// Probes belong to a session, so they miss a gRPC or HTTP acquisition without an open call if the session has
// another call. The gateway therefore reports each acquisition whose call was not repeated. Its waiters keep
// their positions, but are skipped at their turn unless a later ACQUIRE arrives first. No final grant is affected.

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

// Before abandonedWaiterVersion, such a report has no effect, because it names no existing incarnation.
const abandonedWaiterVersion = 5

// isAbandonment reports whether the request is such a report. Its ValueSequence is the ID of the call's last request.
func (c *command) isAbandonment() bool {
	request := c.request
	return request.Operation == meridianv1.Operation_OPERATION_ACQUIRE && request.ValueSequence != 0 && request.SingleUse && request.ExistingOnly &&
		c.version >= abandonedWaiterVersion
}

// markAbandoned is no session command: it neither renews the session nor answers a probe.
func (t *rules) markAbandoned(c *command) {
	sessionIndex := t.findSession(c.request.SessionId)
	index := t.findWaiter(waiterKey{sessionIndex, t.findLock(c.request.Name), c.getAcquireID()})
	if index == 0 || t.sessions.get(sessionIndex).hasEnded || t.sessions.get(sessionIndex).identity != c.identity || t.waiters.get(index).lastRequestID > c.request.ValueSequence {
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
		return
	}
	t.sessions.edit(sessionIndex).notificationCount++ // An earlier call that is open at another gateway sends its ACQUIRE again.
	c.response.NotificationCount = t.sessions.get(sessionIndex).notificationCount
	if c.request.Wait { // The report is the second of two, and no such call has answered the first.
		t.setCallState(index, callState{c.request.ValueSequence, true})
	}
}

// recordOpenCall follows an ACQUIRE that is answered with QUEUED.
func (t *rules) recordOpenCall(c *command, sessionIndex sessionSlot) {
	if c.request.SingleUse && c.version >= abandonedWaiterVersion {
		t.setCallState(t.findWaiter(waiterKey{sessionIndex, t.findLock(c.request.Name), c.getAcquireID()}), callState{lastRequestID: c.request.Id})
	}
}

func (t *rules) setCallState(index waiterSlot, state callState) {
	for _, sibling := range t.appendAcquisition(make([]waiterSlot, 0, 1), index) {
		record := t.waiters.edit(sibling)
		record.callState = state
		t.editLock(record.lock)
	}
}

// isSkippedAsAbandoned spares the only acquisition of a stale session. Its grant is tentative, so its caller has a probeTimeout to return.
// A multi-lock acquisition is skipped only instead of its grant. A reservation can last for long, so any delayed repetition would end it.
func (t *rules) isSkippedAsAbandoned(record *waiter) bool {
	if !record.isAbandoned {
		return false
	}
	owner, siblings := t.sessions.get(record.session), t.appendAcquisition(nil, t.findWaiter(record.waiterKey))
	return (!owner.isStale || int(owner.waiterCount) > len(siblings)) && (len(siblings) == 1 || t.isGrantable(siblings))
}

// withdrawAbandonedGrants precedes finalizeTentativeGrants. claimedID is the command's acquire ID, or 0.
func (t *rules) withdrawAbandonedGrants(sessionIndex sessionSlot, claimedID uint64) {
	for _, index := range t.listTentativeGrants(sessionIndex) {
		switch record := t.locks.get(index); {
		case !record.isAbandoned:
		case record.acquireID == claimedID:
			t.editLock(index).isAbandoned = false
		default:
			t.recordSkippedTurn(waiterKey{sessionIndex, index, record.acquireID})
			t.releaseLock(index)
		}
	}
	t.grantNextWaiters()
}

// isAbandoned accepts the key of a waiter or of a tentative grant.
func (t *rules) isAbandoned(key waiterKey) bool {
	return t.locks.get(key.lock).isAbandoned || t.waiters.getOrZero(t.findWaiter(key)).isAbandoned
}
