package lockstate

import (
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

// watcher is a gateway's subscription to one lock.
type watcher struct {
	gateway   GatewayID
	expiresAt clock.Instant
}

func (t *Table) addWatcher(name string, gateway GatewayID, now clock.Instant) {
	if t.watchers == nil {
		t.watchers = map[string][]watcher{}
	}
	others := slices.DeleteFunc(t.watchers[name], func(w watcher) bool { return w.gateway == gateway })
	t.watchers[strings.Clone(name)] = append(others, watcher{gateway, now.Add(protocol.WatchSubscriptionTTL)})
}

// ExpireWatchers drops the subscriptions that were not refreshed in time.
func (t *Table) ExpireWatchers(now clock.Instant) {
	for name, watchers := range t.watchers {
		t.watchers[name] = slices.DeleteFunc(watchers, func(w watcher) bool { return now >= w.expiresAt })
		if len(t.watchers[name]) == 0 {
			delete(t.watchers, name)
		}
	}
}

func (t *Table) recordChange(lockIndex lockSlot) {
	if len(t.watchers) == 0 {
		return
	}
	if name := t.getLockName(lockIndex); t.watchers[string(name)] != nil {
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
		for _, name := range slices.Compact(t.changedNames) {
			change := &peerpb.LockChange{Namespace: t.namespace.Name, State: t.describeLock(name, context.Region)}
			for _, subscription := range t.watchers[name] {
				context.Output.SendChange(subscription.gateway, change)
			}
		}
	}
	t.grantEvents, t.changedNames = t.grantEvents[:0], t.changedNames[:0]
}
