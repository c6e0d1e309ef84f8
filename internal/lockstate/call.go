package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/electionset"
)

// call is one request in progress, with this replica's local knowledge.
type call struct {
	command
	*Context
	route Route
	// leaseMilliseconds is how long the namespace's lease covers a client.
	leaseMilliseconds uint32
	logsRenewals      bool
	electionSets      *electionset.Registry
}

// applyRequest executes a logged request. Its effect on the replicated state
// depends only on that state and on the log entry, never on the Context.
func (t *Table) applyRequest(c *call) {
	switch c.request.Operation {
	case meridianv1.Operation_OPERATION_RENEW:
		t.renewSessions(c)
	case meridianv1.Operation_OPERATION_FORCE_RELEASE:
		if t.revokeHolder(&c.command) {
			c.response.State = t.describeLock(c.request.Name, c.Region)
		}
	case meridianv1.Operation_OPERATION_DISCONNECT:
		if index := t.findSession(c.request.SessionId); index != 0 && t.sessions.get(index).connection == c.route.Connection {
			t.markDisconnected(index)
		}
	default:
		t.applySessionCommand(c)
	}
}

func (t *Table) applySessionCommand(c *call) {
	index, isNew := t.admitCommand(&c.command, c.route.Connection)
	if index == 0 {
		return
	}
	if isNew {
		t.resetPresence(index, t.getFirstCheckTime(c.Now, t.getTTL(index)))
	}
	c.response.ValidityMs = min(t.sessions.get(index).ttlMilliseconds, c.leaseMilliseconds)
	isRenewed := t.renewPresence(index, c)
	// isRenewed is local knowledge, so it replaces only the response.
	t.executeCommand(&c.command, index)
	if !isRenewed {
		c.refuseExpired()
	}
}
