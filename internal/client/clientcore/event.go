package clientcore

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func (c *Core) handleEvent(event *meridianv1.Response) {
	switch event.Event {
	case meridianv1.Event_EVENT_GRANTED:
		c.handleWaiterEvent(event)
	case meridianv1.Event_EVENT_RESYNC:
		if event.AcquireId != 0 {
			c.handleWaiterEvent(event)
			return
		}
		for _, a := range c.listNamespaceSessions() {
			if a.commands.length > 0 {
				c.scheduleRenewal(a, c.now)
			}
		}
		for _, elector := range c.electors {
			elector.poll.sendWithin(0)
		}
	case meridianv1.Event_EVENT_ASSIGNMENT_CHANGED:
		for _, elector := range c.electors {
			if elector.poll.memberID == event.SessionId {
				elector.poll.sendWithin(0)
			}
		}
	case meridianv1.Event_EVENT_AVAILABLE:
		c.resumeCalls(event.Namespace)
	case meridianv1.Event_EVENT_REDIRECT:
		c.redirectAddress, c.isRedirected = event.GatewayAddress, !c.hasOperatorCall()
	default: // Events of later protocol revisions are ignored.
	}
}

// TakeRedirect returns the gateway's advice to move, once. An empty address stands for any other gateway.
func (c *Core) TakeRedirect() (address string, isRedirected bool) {
	isRedirected, c.isRedirected = c.isRedirected, false
	return c.redirectAddress, isRedirected
}

// hasOperatorCall reports whether a call is unanswered whose repetition could get another answer.
func (c *Core) hasOperatorCall() bool {
	for call := c.awaiting.head; call != nil; call = call.links[coreLink].next {
		if query, ok := call.operation.(*Query); ok && protocol.DescribeOperation(query.Request.Operation).Right == protocol.RightAdmin {
			return true
		}
	}
	return false
}

// handleWaiterEvent takes a grant, or answers a probe.
func (c *Core) handleWaiterEvent(event *meridianv1.Response) {
	a := c.namespaceSessionsByID[event.SessionId]
	if a == nil {
		return
	}
	acquisition := c.waiters[event.AcquireId]
	isWaiting := acquisition != nil && acquisition.namespaceSession == a
	switch {
	case !a.isConfirmed():
		// An event carries no validity, and a has none yet. A response has both.
		if isWaiting {
			c.transmit(&acquisition.call)
		}
	case event.Incarnation < a.incarnation:
		// A delayed event for an incarnation that has ended.
	case event.Incarnation > a.incarnation:
		c.endNamespaceSession(a, errIncarnationChanged)
	default:
		c.recordNotifications(a, event.NotificationCount, 1)
		if isWaiting && event.Event == meridianv1.Event_EVENT_GRANTED {
			acquisition.acceptGrant(event)
		} else if isWaiting {
			c.transmit(&acquisition.call)
		}
	}
}

// recordNotifications takes the server's notificationCount, from a message that
// itself delivers deliveredCount notifications. If any other is missing, every
// waiter is sent again. That includes those in flight, whose QUEUED response may
// predate the missing notification.
func (c *Core) recordNotifications(a *namespaceSession, notificationCount, deliveredCount uint64) {
	if notificationCount > a.notificationCount+deliveredCount {
		c.recordGap(a)
	}
	a.notificationCount = max(a.notificationCount, notificationCount)
}
