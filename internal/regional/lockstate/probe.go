package lockstate

// A probe asks a waiter to send its acquisition again. One that stays unresponsive is
// disconnected: it is skipped, and queues again if it is alive. The leader probes
//   - the waiter that gets a tentative grant (tentative.go), if possible beforehand (probe_early.go);
//   - the waiters behind it, so that the dead ones time out together, and a busy queue
//     waits for one round of probes and not for one per grant;
//   - the waiters of a holder that is about to expire, since they often fail with it.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// probeTimeout covers the longest WAN round trip, and the ticks that a renewal
	// waits for at the gateway and the leader.
	probeTimeout = 440 * time.Millisecond
	// withdrawalTimeout limits how long renewals can keep a grant tentative. It covers the two
	// round trips of a client that answers a probe with a renewal first.
	withdrawalTimeout = 2 * probeTimeout
	// probeLeadTime lets a probe time out no later than the holder expires, even if
	// it is sent a few ticks late.
	probeLeadTime = 500 * time.Millisecond
	// staleTimeout is how long a request shows that its client is alive.
	staleTimeout = 250 * time.Millisecond
	// probeDepth is how many waiters behind a tentative grant are probed.
	probeDepth = 64
)

// probeWaiter sends an event that earlier clients answer with a renewal. notificationCount
// is 0 unless the waiter has a tentative grant.
func (t *Table) probeWaiter(key waiterKey, notificationCount uint64, context *Context) {
	if known := &t.liveness[key.session]; known.probeDeadline != 0 && known.earlyAcquireID == key.acquireID {
		known.earlyNotificationCount = notificationCount
		return // Another transmission would supersede the answer that is on its way.
	}
	t.startProbeTimeout(key.session, context.Now)
	context.event = meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC, AcquireId: key.acquireID, NotificationCount: notificationCount}
	t.sendEvent(key.session, context)
}

func (t *Table) startProbeTimeout(index sessionSlot, now clock.Instant) {
	if known := &t.liveness[index]; known.probeDeadline == 0 {
		known.probeDeadline, known.earlyAcquireID, known.earlyNotificationCount = now.Add(probeTimeout), 0, 0
		t.scheduleCheck(index, known.probeDeadline)
	}
}

// canProbe also accepts a session that has no route, as after a move. Its gateway has asked
// for a renewal, which answers the probe, so a client that stays unresponsive is not alive.
func (t *Table) canProbe(waiterIndex waiterSlot) bool {
	record := t.waiters.get(waiterIndex)
	known := &t.liveness[record.session]
	return known.probeDeadline == 0 && (record.allNames == 0 || !known.skipsMultiLockProbes) && t.isEligible(waiterIndex)
}

func (t *Table) probeNextWaiters(lockIndex lockSlot, context *Context) {
	depth := 0
	for waiterIndex := range iterateQueue(t.waiters.pages, t.locks.get(lockIndex).waiters) {
		if depth++; depth > probeDepth {
			return
		}
		if key := t.waiters.get(waiterIndex).waiterKey; t.sessions.get(key.session).isStale && t.canProbe(waiterIndex) {
			t.probeWaiter(key, 0, context)
		}
	}
}

// probeWaiters precedes the expiry of holder. A waiter that answers gets a final grant then.
func (t *Table) probeWaiters(holder sessionSlot, context *Context) {
	for lockIndex := range t.iterateHeldLocks(t.sessions.get(holder).urgentLocks) {
		for waiterIndex := range iterateQueue(t.waiters.pages, t.locks.get(lockIndex).waiters) {
			key := t.waiters.get(waiterIndex).waiterKey
			known := &t.liveness[key.session]
			known.earliestStaleTime = max(known.earliestStaleTime, context.Now.Add(probeLeadTime+staleTimeout))
			if (t.sessions.get(key.session).isStale || context.Now.Sub(known.heardAt) >= staleTimeout) && t.canProbe(waiterIndex) {
				t.probeWaiter(key, 0, context)
			}
		}
	}
}

// checkBecameStale reports whether a waiting session must be logged as stale.
func (t *Table) checkBecameStale(index sessionSlot, now clock.Instant) bool {
	record, known := t.sessions.get(index), &t.liveness[index]
	if record.waiterCount == 0 || record.isStale {
		return false
	}
	t.scheduleCheck(index, t.roundDownToScan(now.Add(scanInterval)))
	return now >= max(known.heardAt.Add(staleTimeout), known.earliestStaleTime)
}

// disconnectUnresponsiveSession also asks for a renewal, whose answer tells a client that
// was only slow to send its acquisitions again.
func (t *Table) disconnectUnresponsiveSession(index sessionSlot, context *Context) {
	if known := &t.liveness[index]; known.probeDeadline != 0 && !t.sessions.get(index).isDisconnected {
		known.earliestStaleTime, known.retestDeadline = clock.Never, clock.Never
	}
	if t.hasSessionWaiter(index, func(queued waiterSlot) bool { return t.waiters.get(queued).allNames != 0 }) {
		t.liveness[index].awaitsMultiLockReturn = true
	}
	t.markDisconnected(index)
	t.markUnresponsive(index)
	context.event = meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC}
	t.sendEvent(index, context)
	t.sendNotifications(context)
}

// retestClient probes a client that
// is back after a missed probe, to distinguish a pause from a round trip above probeTimeout.
// With such a round trip it would starve, so its session never becomes stale.
func (t *Table) retestClient(index sessionSlot, c *call) {
	known := &t.liveness[index]
	if (known.awaitsMultiLockReturn || c.Now < known.retestDeadline) && len(c.request.AdditionalNames) > 0 {
		known.skipsMultiLockProbes, known.awaitsMultiLockReturn = true, false
	}
	switch {
	case known.retestDeadline == clock.Never:
		known.retestDeadline, known.retestAcquireID = c.Now.Add(probeTimeout), c.getAcquireID()
		c.event = meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC, AcquireId: known.retestAcquireID}
		t.sendEvent(index, c.Context)
	case c.Now < known.retestDeadline && c.getAcquireID() == known.retestAcquireID:
		known.earliestStaleTime = 0
	}
}
