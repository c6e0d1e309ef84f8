package lockstate

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func (t *Table) recordChange(lockIndex lockSlot) {
	if t.watchers == nil {
		return
	}
	if name := t.getLockName(lockIndex); t.watchers.subscriptions[string(name)] != nil || t.watchers.matchesPrefix(name) {
		t.changedNames = append(t.changedNames, string(name))
	}
}

// sendNotifications reports the effects of the last command. A handoff within
// one command is one change, with no vacancy in between.
func (t *Table) sendNotifications(context *Context) {
	if len(t.grantEvents)+len(t.reservationEvents)+len(t.changedNames) == 0 {
		return
	}
	if context.Output != nil && context.getLeaseMilliseconds(t) > 0 {
		for _, event := range t.grantEvents {
			if event.isTentative {
				t.probeWaiter(event.waiterKey, event.notificationCount, context)
				t.probeNextWaiters(event.lock, context)
				continue
			}
			context.event = meridianv1.Response{
				Event: meridianv1.Event_EVENT_GRANTED, AcquireId: event.acquireID, Token: int64(event.token), NotificationCount: event.notificationCount,
			}
			t.sendEvent(event.session, context)
		}
		for _, key := range t.reservationEvents {
			t.probeReservation(key, context)
		}
	}
	if context.Output == nil {
		t.watchers = nil
	}
	if t.changedNames = slices.Compact(t.changedNames); t.watchers != nil {
		t.publishChanges(context)
	}
	t.grantEvents, t.reservationEvents, t.changedNames = t.grantEvents[:0], t.reservationEvents[:0], t.changedNames[:0]
}

// sendEvent addresses context.event to a session, and sends it if this replica leads and has a route.
func (t *Table) sendEvent(index sessionSlot, context *Context) {
	if route := t.liveness[index].route; context.Output != nil && route.Gateway != 0 {
		record := t.sessions.get(index)
		context.event.SessionId, context.event.Incarnation = record.id, record.incarnation
		context.Output.SendResponse(route, &context.event)
	}
}
