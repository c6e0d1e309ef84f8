package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/electionset"
)

// call is one request in progress, with this replica's local knowledge.
type call struct {
	command
	*Context
	route Route
	// leaseMilliseconds is how long the namespace's lease covers a client.
	leaseMilliseconds uint32
	electionSets      *electionset.Registry
	// prefixTables includes the tables that have watched prefixes.
	prefixTables []*Table
	// scannedCount sums the slots that the scans of the batch have visited.
	scannedCount int
	// isLogged is set if the request is from a log entry.
	isLogged bool
	// hasMarkedRenewals is Batch.has_marked_renewals.
	hasMarkedRenewals bool
	// deferredSegments has the reads of the batch that must go through the log.
	// isDeferred is set if the request is one of them.
	deferredSegments []byte
	isDeferred       bool
	// The last of deferredSegments starts at lastSegmentOffset, and belongs to lastConnection.
	lastSegmentOffset int
	lastConnection    protocol.ConnectionID
}

// deferToLog leaves a read unanswered until it is applied from the log.
func (c *call) deferToLog() {
	if len(c.deferredSegments) == 0 || c.lastConnection != c.route.Connection {
		c.lastSegmentOffset, c.lastConnection = len(c.deferredSegments), c.route.Connection
		c.deferredSegments = protocol.AppendSegment(c.deferredSegments, protocol.Segment{Connection: c.route.Connection, Identity: c.identity})
	}
	c.deferredSegments, c.isDeferred = protocol.AppendItem(c.deferredSegments, c.request), true
	protocol.ExtendSegment(c.deferredSegments[c.lastSegmentOffset:])
}

// applyRequest executes a logged request. Its effect on the replicated state
// depends only on that state and on the log entry, never on the Context.
func (t *Table) applyRequest(c *call) {
	switch c.request.Operation {
	case meridianv1.Operation_OPERATION_RENEW:
		t.renewSessions(c)
	case meridianv1.Operation_OPERATION_FORCE_RELEASE:
		t.recordRevocation(c)
		if t.revokeHolder(&c.command) {
			c.response.State = t.describeLock(c.request.Name, c.Region)
			t.delayForcedRelease(c)
		}
	case meridianv1.Operation_OPERATION_MOVE_ELECTION:
		t.moveElection(c)
	case meridianv1.Operation_OPERATION_DISCONNECT:
		if index := t.findSession(c.request.SessionId); index != 0 && t.sessions.get(index).connection == c.route.Connection {
			t.markDisconnected(index)
			if t.awaitsReconnection(index) {
				t.scheduleCheck(index, c.Now)
			}
		}
	default:
		t.applySessionCommand(c)
		for _, event := range t.retentionEvents {
			t.startPlaceholderExpiry(event.lock, event.formerHolder, c.Context)
		}
		t.retentionEvents = t.retentionEvents[:0]
	}
}

func (t *Table) applySessionCommand(c *call) {
	if c.isAbandonment() {
		t.markAbandoned(&c.command)
		return
	}
	index, isNew := t.admitCommand(&c.command, c.route.Connection)
	if index == 0 {
		return
	}
	if isNew {
		t.resetLiveness(index, t.getFirstCheckTime(c.Now, t.getTTL(index)))
	}
	t.liveness[index].withdrawalTime = 0
	if t.sessions.get(index).waiterCount == 0 {
		t.liveness[index].skipsMultiLockProbes = false
	}
	if !isNew && c.request.Operation == meridianv1.Operation_OPERATION_CANCEL && c.request.ExistingOnly && c.version >= cancelWithoutRenewalVersion {
		t.executeCommand(&c.command, index) // The client has given up the session's other locks, which a renewal would prolong.
		return
	}
	c.response.ValidityMs = min(t.sessions.get(index).ttlMilliseconds, c.leaseMilliseconds)
	isRenewed := t.renewLiveness(index, c)
	hadLocks := t.sessions.get(index).lockCount > 0
	// isRenewed is local knowledge, so it replaces only the response.
	t.executeCommand(&c.command, index)
	if c.request.Operation == meridianv1.Operation_OPERATION_CLOSE_SESSION {
		c.electionSets.ResolveLedSet(c.Now, t.namespace.Name, c.request.SessionId, hadLocks)
		c.electionSets.RecordSessionEnd(c.Now, t.namespace.Name, c.request.SessionId)
	} else if c.request.Successor != "" && c.response.Status == meridianv1.Status_STATUS_OK && !c.response.Redundant {
		c.electionSets.RecordHandover(c.Now, t.namespace.Name, c.request.Name)
	}
	if t.sessions.get(index).waiterCount > 0 {
		t.scheduleCheck(index, t.roundDownToScan(c.Now.Add(staleTimeout+scanInterval)))
	}
	if c.response.Status == meridianv1.Status_STATUS_QUEUED {
		t.retestClient(index, c)
	}
	t.finishEarlyProbe(index, c)
	if !isRenewed {
		c.rejectExpiring()
	}
}

// rejectExpiring is not final, because a freeze or a leader change can still discard the proposed expiry.
func (c *call) rejectExpiring() {
	c.reject(meridianv1.Status_STATUS_RETRY, "a session is about to expire in namespace %s", c.request.Namespace)
}
