package lockstate

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func (t *Table) recordChange(lockIndex lockstore.LockSlot) {
	if t.watchers == nil {
		return
	}
	if name := t.GetLockName(lockIndex); t.watchers.subscriptions[string(name)] != nil || t.watchers.matchesPrefix(name) {
		t.changedNames = append(t.changedNames, string(name))
	}
}

// sendNotifications reports the effects of the last command. A handoff within
// one command is one change, with no vacancy in between.
func (t *Table) sendNotifications(context *Context) {
	if t.rules.sendEvents(); len(t.changedNames) == 0 {
		return
	}
	if context.Output == nil {
		t.dropWatchers()
	}
	if t.changedNames = slices.Compact(t.changedNames); t.watchers != nil {
		t.publishChanges(context)
	}
	t.changedNames = t.changedNames[:0]
}

// sendEvent addresses event to a session, and sends it if this replica leads and route is known.
func (t *Table) sendEvent(index lockstore.SessionSlot, route Route, event *meridianv1.Response, dependency uint64) {
	if context := t.getContext(); context.Output != nil && route.Gateway != 0 {
		record, sent := t.Sessions.Get(index), &context.event // event stays on its caller's stack.
		*sent = meridianv1.Response{
			Event: event.Event, SessionId: record.ID, Incarnation: record.Incarnation, Stale: event.Stale,
			AcquireId: event.AcquireId, Token: event.Token, Slot: event.Slot, NotificationCount: event.NotificationCount,
		}
		if dependency > t.getReleasedIndex() { // Guard DELAY_EVENTS.
			t.delayNotification(route, sent, dependency)
		} else {
			t.numberNotification(index, sent)
			context.Output.SendResponse(route, sent)
		}
	}
}
