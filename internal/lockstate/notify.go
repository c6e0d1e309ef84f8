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
	if len(t.grantEvents)+len(t.changedNames) == 0 {
		return
	}
	if context.Output != nil && context.getLeaseMilliseconds(t) > 0 {
		for _, event := range t.grantEvents {
			owner := t.sessions.get(event.session)
			context.event = meridianv1.Response{
				Event: meridianv1.Event_EVENT_GRANTED, SessionId: owner.id, Incarnation: owner.incarnation,
				AcquireId: event.acquireID, Token: int64(event.token), NotificationCount: event.notificationCount,
			}
			if route := t.presences[event.session].route; route.Gateway != 0 {
				context.Output.SendResponse(route, &context.event)
			}
		}
	}
	t.changedNames = slices.Compact(t.changedNames)
	for _, name := range t.changedNames {
		t.publishChange(context, name)
	}
	if len(t.changedNames) > 0 {
		t.publishPrefixChanges(context)
	}
	t.grantEvents, t.changedNames = t.grantEvents[:0], t.changedNames[:0]
}
