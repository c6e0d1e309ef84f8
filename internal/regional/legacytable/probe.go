package legacytable

// A probe asks a waiter to send its acquisition again. A session that stays unresponsive is
// disconnected: it is skipped, and queues again if it is alive. The leader probes
//   - the waiter that gets a tentative grant (tentative.go);
//   - the waiters behind it, so that the dead ones time out together;
//   - the waiters of a holder that is about to expire, since they often fail with it.

import (
	"cmp"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// WithdrawalTimeout limits how long renewals can keep a grant tentative. It covers the two
// round trips of a client that answers a probe with a renewal first.
const WithdrawalTimeout = 2 * protocol.ProbeTimeout

// sessionProbe is what a leader knows about the probes of one session. It is not replicated.
type sessionProbe struct {
	// deadline is 0 unless the session has an unanswered probe.
	deadline clock.Instant
	// withdrawalTime is 0 until a check finds a tentative grant, and again after the session's next command.
	withdrawalTime clock.Instant
	// retestDeadline is clock.Never from a missed probe until the client queues again.
	retestDeadline  clock.Instant
	retestAcquireID uint64
	// mayBeSlow is set while the client may be too slow for probes.
	mayBeSlow bool
	// skipsMultiLockProbes lasts from a multi-lock acquisition's return after a missed probe until the session has no
	// waiter. A multi-lock acquisition keeps no turn, so recurring delay spikes would starve it.
	skipsMultiLockProbes bool
	// awaitsMultiLockReturn lasts from a timeout of a session with a multi-lock waiter until it queues such an
	// acquisition again.
	awaitsMultiLockReturn bool
}

func (t *Table) getProbe(index lockstore.SessionSlot) *sessionProbe {
	for int(index) >= len(t.probes) {
		t.probes = append(t.probes, sessionProbe{})
	}
	return &t.probes[index]
}

// RecordCommand precedes the execution of an admitted command.
func (t *Table) RecordCommand(index lockstore.SessionSlot, isNew bool) {
	probe := t.getProbe(index)
	if isNew {
		*probe = sessionProbe{}
	}
	probe.withdrawalTime = 0
	probe.skipsMultiLockProbes = probe.skipsMultiLockProbes && t.Sessions.Get(index).WaiterCount > 0
}

// AnswerProbe follows a renewal of the session.
func (t *Table) AnswerProbe(index lockstore.SessionSlot) { t.getProbe(index).deadline = 0 }

// StopProbeTimeouts is for a replica whose probes may have been lost.
func (t *Table) StopProbeTimeouts() {
	for i := range t.probes {
		t.probes[i].deadline, t.probes[i].withdrawalTime = 0, 0
	}
}

// MayBecomeStale is false for a client that would starve if it had to answer probes.
func (t *Table) MayBecomeStale(index lockstore.SessionSlot) bool {
	return *t.version >= tentativeGrantVersion && !t.getProbe(index).mayBeSlow
}

// CheckProbe returns when the session times out unless it answers, or clock.Never.
func (t *Table) CheckProbe(index lockstore.SessionSlot, now clock.Instant) clock.Instant {
	probe := t.getProbe(index)
	if t.Sessions.Get(index).FirstTentativeToken != 0 {
		t.startProbeTimeout(index, now) // A renewal or a new term has stopped it.
		probe.withdrawalTime = cmp.Or(probe.withdrawalTime, now.Add(WithdrawalTimeout))
	}
	if t.AwaitsReconnection(index) {
		t.startProbeTimeout(index, now)
	}
	return min(cmp.Or(probe.deadline, clock.Never), cmp.Or(probe.withdrawalTime, clock.Never))
}

// NeedsDisconnection reports whether a timeout of the session has any effect.
func (t *Table) NeedsDisconnection(index lockstore.SessionSlot) bool {
	record := t.Sessions.Get(index)
	return (record.WaiterCount > 0 || record.FirstTentativeToken != 0) &&
		(!record.IsDisconnected || t.AwaitsReconnection(index))
}

// SendEvents reports the effects of the last command, or only discards them unless isServing.
func (t *Table) SendEvents(now clock.Instant, isServing bool) {
	grants, reservations := t.grantEvents, t.reservationEvents
	if t.grantEvents, t.reservationEvents = grants[:0], reservations[:0]; !isServing {
		return
	}
	for _, event := range grants {
		if event.isTentative {
			t.sendProbe(event.WaiterKey, event.notificationCount, now)
			t.probeNextWaiters(event.Lock, now)
			continue
		}
		t.host.SendEvent(event.Session, &meridianv1.Response{
			Event:             meridianv1.Event_EVENT_GRANTED,
			AcquireId:         event.AcquireID,
			Token:             int64(event.token),
			NotificationCount: event.notificationCount,
		})
	}
	for _, key := range reservations {
		t.probeReservation(key, now)
	}
}

// sendProbe takes the NotificationCount 0 unless the waiter has a tentative grant.
func (t *Table) sendProbe(key lockstore.WaiterKey, notificationCount uint64, now clock.Instant) {
	t.startProbeTimeout(key.Session, now)
	t.host.SendEvent(
		key.Session,
		&meridianv1.Response{
			Event:             meridianv1.Event_EVENT_RESYNC,
			AcquireId:         key.AcquireID,
			NotificationCount: notificationCount,
		},
	)
}

func (t *Table) startProbeTimeout(index lockstore.SessionSlot, now clock.Instant) {
	if probe := t.getProbe(index); probe.deadline == 0 {
		probe.deadline = now.Add(protocol.ProbeTimeout)
		t.host.ScheduleCheck(index, probe.deadline)
	}
}

// ProbeWaiter also probes a session that has no route, as after a move. Its gateway has asked
// for a renewal, which answers the probe, so a client that stays unresponsive is not alive.
func (t *Table) ProbeWaiter(waiterIndex lockstore.WaiterSlot, now clock.Instant) {
	record := t.Waiters.Get(waiterIndex)
	probe := t.getProbe(record.Session)
	if probe.deadline == 0 && (record.AllNames == 0 || !probe.skipsMultiLockProbes) &&
		t.IsEligible(waiterIndex) {
		t.sendProbe(record.WaiterKey, 0, now)
	}
}

func (t *Table) probeNextWaiters(lockIndex lockstore.LockSlot, now clock.Instant) {
	depth := 0
	for waiterIndex := range t.IterateLockQueue(lockIndex) {
		if depth++; depth > protocol.ProbeDepth {
			return
		}
		if t.Sessions.Get(t.Waiters.Get(waiterIndex).Session).IsStale {
			t.ProbeWaiter(waiterIndex, now)
		}
	}
}

// DisconnectUnresponsiveSession also asks for a renewal, whose answer tells a client that
// was only slow to send its acquisitions again.
func (t *Table) DisconnectUnresponsiveSession(index lockstore.SessionSlot) {
	probe := t.getProbe(index)
	if probe.deadline != 0 && !t.Sessions.Get(index).IsDisconnected {
		probe.mayBeSlow, probe.retestDeadline = true, clock.Never
	}
	if t.HasSessionWaiter(
		index,
		func(queued lockstore.WaiterSlot) bool { return t.Waiters.Get(queued).AllNames != 0 },
	) {
		probe.awaitsMultiLockReturn = true
	}
	t.MarkDisconnected(index)
	t.markUnresponsive(index)
	t.host.SendEvent(index, &meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC})
}

// RetestClient probes a client that is back after a missed probe, to distinguish a pause from a round trip
// above protocol.ProbeTimeout. With such a round trip it would starve, so its session never becomes stale.
func (t *Table) RetestClient(index lockstore.SessionSlot, c *Command, now clock.Instant) {
	probe := t.getProbe(index)
	if (probe.awaitsMultiLockReturn || now < probe.retestDeadline) && len(c.Request.AdditionalNames) > 0 {
		probe.skipsMultiLockProbes, probe.awaitsMultiLockReturn = true, false
	}
	switch {
	case probe.retestDeadline == clock.Never:
		probe.retestDeadline, probe.retestAcquireID = now.Add(protocol.ProbeTimeout), c.getAcquireID()
		t.host.SendEvent(
			index,
			&meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC, AcquireId: probe.retestAcquireID},
		)
	case now < probe.retestDeadline && c.getAcquireID() == probe.retestAcquireID:
		probe.mayBeSlow = false
	}
}
