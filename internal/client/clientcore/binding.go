package clientcore

// A binding tells a host agent to close a namespace session once the client's process has exited.
// The agent keeps bindings per connection, so each new connection repeats them.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// SetProcess precedes SetConnected. process is nil unless that connection is to a host agent.
func (c *Core) SetProcess(process *meridianv1.ProcessName) {
	if c.process = process.CloneVT(); c.process != nil {
		c.process.IsSoleWorker = true // A session with OutlivesProcess is never bound.
	}
}

func (c *Core) rebindNamespaceSessions() {
	for _, a := range c.listNamespaceSessions() {
		if !a.isEnded {
			c.sendBinding(a)
		}
	}
}

// sendBinding binds a ahead of its first command, and unbinds it once it has ended. The
// response is ignored: a namespace session that is not bound only waits for its TTL.
func (c *Core) sendBinding(a *namespaceSession) {
	if c.process == nil || a.binding == nil || a.deadline == clock.Never {
		return
	}
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_BIND_SESSION, Namespace: a.namespace, SessionId: a.id}
	if !a.isEnded {
		request.Attach, request.Process = a.binding, c.process
	}
	c.sendRequest(request)
}
