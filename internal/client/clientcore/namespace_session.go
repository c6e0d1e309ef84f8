package clientcore

import (
	"cmp"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// expiryMargin is how long before its deadline a namespace session is due to end, to
// absorb timer latency. It may end up to twice as early, so that nearby deadlines
// share one pass over the namespace sessions.
const expiryMargin = 10 * time.Millisecond

// namespaceSession is a session's state in one namespace.
type namespaceSession struct {
	session   *Session
	shard     *namespaceSessionShard
	namespace string
	id        uint64
	ttl       time.Duration
	// attach is sent until a response confirms the namespace session with an incarnation.
	attach      *meridianv1.Attach
	incarnation uint64
	// binding is the original attach, unless the session outlives its process.
	binding *meridianv1.Attach
	// lastUnconfirmedID is the last request ID before the confirmation.
	lastUnconfirmedID uint64
	// deadline is the latest send time plus validity over all responses. Before
	// confirmation it is one TTL after the first send, and covers no grant.
	deadline clock.Instant
	renewAt  clock.Instant
	// extendedAt is the latest send time of a request that got a validity, or the time of creation.
	extendedAt        clock.Instant
	notificationCount uint64
	// gapRepair is nil unless the session is repeating its waiters.
	gapRepair *gapRepair

	// commands has the unfinished session commands, queued acquisitions included.
	commands callList
	grants   callList
	// retryingCleanup is the one cleanup that retries while the others are parked.
	retryingCleanup     *Acquisition
	hasRejectedCleanups bool
	throttle            throttle
	// closure is set once the session is closed.
	closure *closure
	isEnded bool
	// hasLostLocks says that it ended with a grant, or with a command other than a waiting acquisition.
	hasLostLocks bool
	// hasLocalOwner is set by a round trip below minRemoteRoundTrip. It stays set, so that an overload causes no more renewals.
	hasLocalOwner bool
}

// sessionCommand is an operation that belongs to a namespace session.
type sessionCommand interface {
	// handleNamespaceSessionEnd must remove the call from the namespace session's lists.
	handleNamespaceSessionEnd(cause error)
}

func (a *namespaceSession) isConfirmed() bool { return a.incarnation != 0 }

// isIdle reports that a neither holds nor awaits a lock, and so needs no renewal.
func (a *namespaceSession) isIdle() bool { return a.commands.length+a.grants.length == 0 }

func (c *Core) newNamespaceSession(session *Session, namespace string) *namespaceSession {
	ttl := cmp.Or(session.reducedTTL, session.ttl)
	a := &namespaceSession{
		ttl:        ttl,
		session:    session,
		namespace:  namespace,
		attach:     &meridianv1.Attach{Nonce: c.random.Uint64(), TtlMs: clock.ToMilliseconds(ttl), Label: session.label},
		deadline:   clock.Never,
		renewAt:    clock.Never,
		extendedAt: c.now,
		commands:   callList{linkIndex: namespaceSessionLink},
		grants:     callList{linkIndex: namespaceSessionLink},
	}
	if !session.OutlivesProcess {
		a.binding = a.attach
	}
	for a.id == 0 || c.namespaceSessionsByID[a.id] != nil {
		a.id = c.random.Uint64()
	}
	c.addToShard(a)
	c.namespaceSessionsByID[a.id] = a
	return a
}

// addressRequest sets the session fields of a command that is being sent.
func (c *Core) addressRequest(request *meridianv1.Request, a *namespaceSession) {
	request.SessionId, request.Incarnation = a.id, a.incarnation
	if a.attach != nil {
		c.attach = meridianv1.Attach{Nonce: a.attach.Nonce, TtlMs: a.attach.TtlMs, Label: a.attach.Label}
		c.directoryPosition.CopyTo(&c.attach)
		request.Attach = &c.attach
	}
	c.lastCommandAt = c.now
	if a.deadline == clock.Never {
		a.deadline = c.now.Add(a.ttl)
		c.scheduleMaintenance(a)
		c.sendBinding(a)
	}
}

// updateNamespaceSession applies the response to a session command to its namespace session.
// It returns false if it has disposed of call, by a retry or by ending the namespace session.
func (c *Core) updateNamespaceSession(call *call, response *meridianv1.Response) bool {
	a := call.namespaceSession
	isExpired := response.Status == meridianv1.Status_STATUS_SESSION_EXPIRED || isForeignSession(response)
	switch {
	case call.id <= a.lastUnconfirmedID && (isExpired || response.Incarnation != 0 && response.Incarnation < a.incarnation):
		// The request named no incarnation, so the response may be about an earlier one.
		c.transmit(call)
		return false
	case isExpired:
		c.endNamespaceSession(a, errSessionExpired)
	case a.isConfirmed() && response.Incarnation != 0 && response.Incarnation != a.incarnation:
		c.endNamespaceSession(a, errIncarnationChanged)
	case a.canReduceTTL(response):
		c.reduceTTL(a, clock.FromMilliseconds(response.MaxTtlMs))
	case !hasValidity(response.Status) || a.closure != nil:
	case a.isConfirmed():
		c.extendDeadline(a, call.sentAt, response.ValidityMs)
	case response.Incarnation == 0:
		c.endNamespaceSession(a, errIncarnationChanged)
	default:
		a.session.mayReduceTTL = true
		// The provisional deadline ignored the delegation lease, so it is dropped.
		a.incarnation, a.attach, a.deadline, a.lastUnconfirmedID = response.Incarnation, nil, 0, c.lastRequestID
		c.extendDeadline(a, call.sentAt, response.ValidityMs)
		// The validity has run since the request, whose response may have waited for a secondary. Guard FIRST_RENEWAL.
		c.scheduleRenewal(a, min(c.getNextRenewalTime(a), max(call.sentAt.Add(a.getRenewalInterval()), c.now)))
	}
	return !a.isEnded
}

// isForeignSession reports that the connection's identity has changed since the namespace session was opened.
func isForeignSession(response *meridianv1.Response) bool {
	return getErrorReason(response) == meridianv1.ErrorReason_ERROR_REASON_FOREIGN_SESSION
}

// canReduceTTL reports that the delegation duration may have fallen below the TTL of a running session.
func (a *namespaceSession) canReduceTTL(response *meridianv1.Response) bool {
	return getErrorReason(response) == meridianv1.ErrorReason_ERROR_REASON_TTL_TOO_LONG &&
		a.session.mayReduceTTL && !a.isConfirmed() && a.ttl > protocol.MinSessionTTL
}

// reduceTTL restarts a's acquisitions on a namespace session with maxTTL.
// Release 0.7.0 reports 0, and gets four fifths of the rejected TTL.
func (c *Core) reduceTTL(a *namespaceSession, maxTTL time.Duration) {
	if maxTTL == 0 || maxTTL >= a.ttl {
		maxTTL = (a.ttl * 4 / 5).Truncate(time.Millisecond)
	}
	a.session.reducedTTL = max(maxTTL, protocol.MinSessionTTL)
	c.endNamespaceSession(a, errSessionExpired)
	a.session.reducedTTL = 0
}

func hasValidity(status meridianv1.Status) bool {
	return status == meridianv1.Status_STATUS_OK || status == meridianv1.Status_STATUS_QUEUED ||
		status == meridianv1.Status_STATUS_LOCKED || status == meridianv1.Status_STATUS_NOT_HELD
}

// extendDeadline counts validityMs from sentAt, and ends a if no time is left.
func (c *Core) extendDeadline(a *namespaceSession, sentAt clock.Instant, validityMs uint32) {
	a.extendedAt, a.hasLocalOwner = max(a.extendedAt, sentAt), a.hasLocalOwner || c.now.Sub(sentAt) < minRemoteRoundTrip
	a.deadline = max(a.deadline, sentAt.Add(min(clock.FromMilliseconds(validityMs), a.ttl)))
	if a.deadline <= c.now.Add(expiryMargin) {
		c.endNamespaceSession(a, errDeadlinePassed)
	}
}

// isNearlyExpired reports that so little of validityMs is left that a new grant might end before its first renewal.
func (a *namespaceSession) isNearlyExpired(validityMs uint32) bool {
	return a.deadline.Sub(a.session.core.now) < min(clock.FromMilliseconds(validityMs), a.ttl)/protocol.RenewalsPerTTL
}

// endNamespaceSession ends a's grants with cause, and restarts its acquisitions on a
// new namespace session. It does not close a: the application may rely on the old
// deadline while it stops.
func (c *Core) endNamespaceSession(a *namespaceSession, cause error) {
	a.isEnded = true
	a.hasLostLocks = a.isConfirmed() && (a.grants.length > 0 || slices.ContainsFunc(a.commands.collect(), func(command *call) bool {
		acquisition, _ := command.operation.(*Acquisition)
		return acquisition == nil || !acquisition.Wait || acquisition.phase != phaseAcquiring
	}))
	c.sendBinding(a)
	if a.isConfirmed() && !a.isIdle() && a.deadline <= c.now.Add(protocol.MaxAbandonmentLead) {
		// Renewals whose responses have not arrived must not prolong its locks. Without this request, they only expire later.
		c.request = meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ABANDON_SESSION, Namespace: a.namespace, SessionId: a.id, Incarnation: a.incarnation}
		c.sendRequest(&c.request)
	}
	delete(c.namespaceSessionsByID, a.id)
	a.session.removeNamespaceSession(a.namespace)
	for _, list := range []*callList{&a.grants, &a.commands} {
		for list.head != nil {
			list.head.operation.(sessionCommand).handleNamespaceSessionEnd(cause)
		}
	}
}
