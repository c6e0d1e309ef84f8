package routing

// A replica's status takes time for every namespace, on the thread that renews sessions, and the
// queries of all gateways add up there. So a gateway spaces its queries to each replica, and one
// reply answers every query that had started before it was requested.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	statusIntervalPerNamespace = 100 * time.Microsecond
	// maxStatusInterval leaves time for several queries within nodeCallTimeout.
	maxStatusInterval = 400 * time.Millisecond
	// pageIntervalPerNamespace is for a query with a page, whose cost is bounded.
	pageIntervalPerNamespace = 10 * time.Microsecond
)

// statusKey has no node for a group's leader. It is zero for a call that is no status query for a replica.
type statusKey struct{ node, group string }

func (c *adminCall) getStatusKey() statusKey {
	if c.request.GetGetNodeStatus() == nil || c.group == "" {
		return statusKey{}
	}
	return statusKey{c.request.Node, c.group}
}

func (c *adminCall) sharesReplyWith(other *adminCall) bool {
	key := c.getStatusKey()
	return key != (statusKey{}) && other.getStatusKey() == key && c.message.Request.NamespacePage.EqualVT(other.message.Request.NamespacePage)
}

// selectMessage returns the message to send for call, or nil if it must wait.
func (a *adminRelay) selectMessage(call *adminCall) (message *peerpb.AdminCall) {
	key, now := call.getStatusKey(), a.router.now
	if key == (statusKey{}) {
		return call.message
	}
	if now < a.nextStatusAt[key] {
		return nil
	}
	namespaceCount := len(a.router.Directory().GetNamespaces())
	interval := min(time.Duration(namespaceCount)*statusIntervalPerNamespace, maxStatusInterval)
	if page := call.message.Request.NamespacePage; page != nil {
		interval = time.Duration(min(namespaceCount, int(page.MaxCount))) * pageIntervalPerNamespace
	}
	a.nextStatusAt[key] = now.Add(interval.Round(actor.TickInterval)) // Only a tick sends a waiting query.
	for _, other := range a.calls {
		if other.sharesReplyWith(call) {
			message, other.sentAt = other.message, now
		}
	}
	return message
}

// finishCall answers the call at index, and the earlier ones that share its response.
func (a *adminRelay) finishCall(index int, response *meridianv1.Response) {
	answered := a.calls[index]
	isEarlier := true
	a.calls = slices.DeleteFunc(a.calls, func(call *adminCall) bool {
		isAnswered := call == answered || isEarlier && call.sharesReplyWith(answered)
		if isEarlier = isEarlier && call != answered; isAnswered {
			call.finish(response)
		}
		return isAnswered
	})
}
