package legacytable

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// Command is a request and its response, with no more context than the log and the
// replicated state provide.
type Command struct {
	Identity protocol.IdentityID
	Request  *meridianv1.Request
	Response *meridianv1.Response
	// MaxTTLMilliseconds is the applied delegation duration.
	MaxTTLMilliseconds uint32
	// Version is the format version of the state.
	Version uint32
	// IsRemote is Batch.is_remote.
	IsRemote bool
	// names and lockSlots are reused across requests.
	names     []string
	lockSlots []lockstore.LockSlot
}

func (c *Command) reject(status meridianv1.Status, format string, values ...any) {
	*c.Response = meridianv1.Response{Id: c.Request.Id, Status: status, Message: fmt.Sprintf(format, values...)}
}

func (c *Command) rejectExpired() {
	c.reject(meridianv1.Status_STATUS_SESSION_EXPIRED, "session %016x has ended in namespace %s", c.Request.SessionId, c.Request.Namespace)
}

func (c *Command) setRejection(failure *lockstore.Rejection) {
	*c.Response = meridianv1.Response{Id: c.Request.Id, Status: failure.Status, Message: failure.Message, Reason: failure.Reason}
}

func (c *Command) listNames() []string {
	c.names = append(append(c.names[:0], c.Request.Name), c.Request.AdditionalNames...)
	return c.names
}

func (c *Command) getToken() protocol.Token { return protocol.Token(c.Request.Token) }

func (c *Command) getAcquireID() uint64 { return cmp.Or(c.Request.AcquireId, c.Request.Id) }

// AdmitCommand returns the command's session, or 0 after answering the command.
func (t *Table) AdmitCommand(c *Command, connection protocol.ConnectionID) (index lockstore.SessionSlot, isNew bool) {
	if c.isAbandonment() {
		t.markAbandoned(c)
		return 0, false
	}
	if index = t.resolveSession(c); index == 0 {
		return 0, false
	}
	request, owner := c.Request, t.Sessions.Edit(index)
	if request.Id <= owner.LastRequestID {
		c.reject(meridianv1.Status_STATUS_RETRY, "request id %d does not exceed the session's last, %d", request.Id, owner.LastRequestID)
		c.Response.LastRequestId = owner.LastRequestID
		return 0, false
	}
	isNew, owner.LastRequestID = owner.LastRequestID == 0, request.Id
	owner.Connection, owner.IsDisconnected, owner.IsUnresponsive = connection, false, false
	if owner.IsStale {
		t.withdrawAbandonedGrants(index, request.AcquireId)
		t.finalizeTentativeGrants(index)
	}
	if request.Incarnation == 0 {
		c.Response.Incarnation = owner.Incarnation
	}
	return index, isNew
}

// ExecuteCommand executes a command that AdmitCommand has admitted.
func (t *Table) ExecuteCommand(c *Command, index lockstore.SessionSlot) {
	switch c.Request.Operation {
	case meridianv1.Operation_OPERATION_ACQUIRE:
		if t.acquireLocks(c, index); c.Response.Status == meridianv1.Status_STATUS_QUEUED {
			t.recordOpenCall(c, index)
		}
	case meridianv1.Operation_OPERATION_RELEASE:
		t.releaseLocks(c, index)
		c.Response.Redundant = len(t.pendingLocks) == 0
	case meridianv1.Operation_OPERATION_CANCEL:
		t.cancelAcquisition(c, index)
		c.Response.Redundant = len(t.pendingLocks) == 0
	case meridianv1.Operation_OPERATION_PROCLAIM:
		t.replaceValue(c, index)
	case meridianv1.Operation_OPERATION_CLOSE_SESSION:
		t.retainRevokedGrants(index)
		t.closeSession(index)
	}
	t.grantNextWaiters()
}

// resolveSession finds or attaches the request's session. It returns 0 after
// rejecting the request.
func (t *Table) resolveSession(c *Command) lockstore.SessionSlot {
	request := c.Request
	isAttaching := request.Incarnation == 0 && request.Attach != nil
	index := t.FindSession(request.SessionId)
	if index == 0 {
		if isAttaching && !t.Tombstones.ContainsKeyBeforeFormat7(lockstore.GetTombstoneKey(request.SessionId, request.Attach.Nonce)) {
			return t.attachSession(c)
		}
		c.rejectExpired()
		return 0
	}
	record := t.Sessions.Get(index)
	isSameNamespaceSession := record.Incarnation == request.Incarnation || isAttaching && record.Nonce == request.Attach.Nonce
	if request.Incarnation == protocol.AnyIncarnation && request.Operation == meridianv1.Operation_OPERATION_CANCEL && request.ExistingOnly {
		isSameNamespaceSession = c.Version >= anyIncarnationVersion
	}
	switch {
	case record.Identity != c.Identity:
		c.setRejection(lockstore.NewForeignSessionRejection(request.SessionId))
	case !isSameNamespaceSession || record.HasEnded || record.IsRevoked && request.Operation != meridianv1.Operation_OPERATION_CLOSE_SESSION:
		c.rejectExpired()
	default:
		return index
	}
	return 0
}

func (t *Table) attachSession(c *Command) lockstore.SessionSlot {
	attach := c.Request.Attach
	if attach.TtlMs > c.MaxTTLMilliseconds {
		c.setRejection(lockstore.NewLongTTLRejection(attach.TtlMs, c.MaxTTLMilliseconds, c.Request.Namespace))
		return 0
	}
	if !t.checkCapacity(c) {
		return 0
	}
	index := t.CreateSession(c.Request.SessionId, c.Identity, attach.Label)
	record := t.Sessions.Edit(index)
	record.Nonce, record.TTLMilliseconds = attach.Nonce, attach.TtlMs
	record.Incarnation = uint64(t.AdvanceRevision())
	return index
}

func (t *Table) acquireLocks(c *Command, sessionIndex lockstore.SessionSlot) {
	names, acquireID := c.listNames(), c.getAcquireID()
	if t.HasEndedSessions() {
		t.reclaimNames(names)
	}

	var token protocol.Token
	var grantedCount, queuedCount, freeCount int
	c.lockSlots = c.lockSlots[:0]
	for _, name := range names {
		index := t.FindLock(name)
		c.lockSlots = append(c.lockSlots, index)
		switch {
		case index == 0:
			freeCount++
		case t.skipIneligibleReservation(index):
			t.acquireLocks(c, sessionIndex)
			return
		case t.IsGrantedTo(lockstore.WaiterKey{Session: sessionIndex, Lock: index, AcquireID: acquireID}):
			grantedCount, token = grantedCount+1, t.Locks.Get(index).Token
		case t.FindWaiter(lockstore.WaiterKey{Session: sessionIndex, Lock: index, AcquireID: acquireID}) != 0:
			queuedCount++
		}
	}

	owner, isFree := t.Sessions.Get(sessionIndex), freeCount == len(names)
	switch {
	case grantedCount == len(names):
		c.Response.Token = int64(token)
	case queuedCount == len(names):
		c.Response.Status = meridianv1.Status_STATUS_QUEUED
	case grantedCount+queuedCount > 0:
		c.reject(meridianv1.Status_STATUS_INVALID_ARGUMENT, "acquire_id %d is in use for a different set of locks", acquireID)
	case c.Request.ExistingOnly, c.Request.SingleUse && t.IsUsedID(sessionIndex, acquireID):
		c.Response.Status = meridianv1.Status_STATUS_NOT_HELD
	case !isFree && !c.Request.Wait && slices.ContainsFunc(c.lockSlots, t.IsTentative):
		c.rejectTentative()
	case !isFree && !c.Request.Wait:
		c.Response.Status = meridianv1.Status_STATUS_LOCKED
		t.recordTriedReservations(c.lockSlots)
		if c.Request.SingleUse && c.Version >= lockedEndsIDVersion && t.checkCapacity(c) {
			t.useAcquireID(sessionIndex, acquireID) // LOCKED is final, so a delayed copy must not get the lock.
		}
	case int(owner.LockCount+owner.WaiterCount)+len(names) > protocol.MaxLocksPerSession,
		!isFree && int(owner.WaiterCount)+len(names) > protocol.MaxWaitersPerSession:
		c.reject(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "the session holds %d locks (limit %d) and waits for %d (limit %d) in namespace %s",
			owner.LockCount, protocol.MaxLocksPerSession, owner.WaiterCount, protocol.MaxWaitersPerSession, c.Request.Namespace)
	case t.checkCapacity(c):
		t.startAcquisition(c, sessionIndex, isFree)
	}
}

// startAcquisition grants c.names if they are free, and queues for them if not.
func (t *Table) startAcquisition(c *Command, sessionIndex lockstore.SessionSlot, isFree bool) {
	if c.Request.SingleUse {
		t.useAcquireID(sessionIndex, c.getAcquireID())
	}
	revision, allNames := t.AdvanceRevision(), ""
	if isFree {
		c.Response.Token = int64(revision)
	} else {
		c.Response.Status = meridianv1.Status_STATUS_QUEUED
		if len(c.names) > 1 {
			allNames = strings.Join(c.names, lockstore.NameSeparator)
		}
	}
	for i, name := range c.names {
		key := lockstore.WaiterKey{Session: sessionIndex, Lock: c.lockSlots[i], AcquireID: c.getAcquireID()}
		if key.Lock == 0 {
			key.Lock = t.CreateLock(name)
		}
		if isFree {
			t.grantLock(key, lockstore.StoreBytes(&t.Cells, c.Request.Value))
		} else {
			t.CreateWaiter(lockstore.Waiter{WaiterKey: key, Revision: revision, State: lockstore.StateQueued}, c.Request.Value, allNames)
			t.MarkUrgent(key.Lock)
			t.restoreMissedTurn(c, key)
			t.recordReservation(key.Lock)
		}
	}
}

func (t *Table) releaseLocks(c *Command, sessionIndex lockstore.SessionSlot) {
	for _, name := range c.listNames() {
		index := t.FindOwnLock(sessionIndex, name, c.getToken())
		if index == 0 {
			continue
		}
		if c.Request.Successor != "" && !t.admitHandover(c, index) {
			return
		}
		t.releaseOwnGrant(index)
	}
}

// admitHandover promotes the successor of a RELEASE, or rejects the request. The holder may use its grant
// after a rejection, so that is final for every copy with the same ValueSequence, unless this is 0.
func (t *Table) admitHandover(c *Command, index lockstore.LockSlot) bool {
	var sequence uint32
	if c.Version >= rejectedReleaseVersion {
		sequence = uint32(min(c.Request.ValueSequence, math.MaxUint32))
	}
	switch {
	case sequence != 0 && sequence <= t.GetHold(index).RejectedReleaseSequence:
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"a release of %q with this sequence or a higher one was rejected, and the call may be a delayed copy; increase sequence to try again", c.Request.Name)
	case t.promoteSuccessor(index, c.Request.Successor):
		return true
	default:
		if sequence != 0 {
			t.EditHold(index).RejectedReleaseSequence = sequence
		}
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "no connected session with label %q waits for %q", c.Request.Successor, c.Request.Name)
	}
	return false
}

func (t *Table) cancelAcquisition(c *Command, sessionIndex lockstore.SessionSlot) {
	// A CANCEL that names no lock of the grant may follow an ACQUIRE that was rejected for reusing its ID.
	hasReleased := t.cancelNames(c, sessionIndex, c.listNames())
	if hasReleased && c.Request.SingleUse && c.Version >= WholeCancellationVersion {
		t.cancelNames(c, sessionIndex, t.ListGrantedNames(sessionIndex, c.getAcquireID()))
	}
	if c.Request.SingleUse {
		t.recordCancellation(c, sessionIndex)
	}
}

func (t *Table) cancelNames(c *Command, sessionIndex lockstore.SessionSlot, names []string) (hasReleased bool) {
	for _, name := range names {
		key := lockstore.WaiterKey{Session: sessionIndex, Lock: t.FindLock(name), AcquireID: c.getAcquireID()}
		if t.IsGrantedTo(key) {
			t.recordMissedTurn(c, key)
			t.releaseOwnGrant(key.Lock)
			hasReleased = true
		} else if index := t.FindWaiter(key); index != 0 {
			t.dropAcquisition(index)
		}
	}
	return hasReleased
}

func (t *Table) replaceValue(c *Command, sessionIndex lockstore.SessionSlot) {
	index := t.FindOwnLock(sessionIndex, c.Request.Name, c.getToken())
	if index == 0 {
		c.Response.Status = meridianv1.Status_STATUS_NOT_HELD
		return
	}
	if t.answerSuperseded(c, index) || !t.checkCapacity(c) {
		return
	}
	t.SetValue(index, c.Request.Value, c.Request.ValueSequence)
}

// answerSuperseded handles a PROCLAIM that may be a delayed copy. It succeeds if the lock
// has its value, so that a caller can repeat a call whose response was lost.
func (t *Table) answerSuperseded(c *Command, index lockstore.LockSlot) (isSuperseded bool) {
	request, held := c.Request, t.GetHold(index)
	if request.ValueSequence == 0 || request.ValueSequence > held.ValueSequence {
		return false
	}
	if !t.HasValue(index, request.Value) {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"the call may be a delayed copy: its sequence (%d) must exceed the grant's last, %d", request.ValueSequence, held.ValueSequence)
	}
	return true
}

// MarkDisconnected counts as a notification, so that a client that is still
// alive sends its acquisitions again, which clears the mark.
func (t *Table) MarkDisconnected(index lockstore.SessionSlot) {
	record := t.Sessions.Edit(index)
	record.IsDisconnected = true
	record.NotificationCount++
	t.withdrawTentativeGrants(index)
}

// RevokeHolder stops the renewals of a lock's holder. The holder may not hear of
// it, so the lock stays held until the session expires.
func (t *Table) RevokeHolder(c *Command) (isHeld bool) {
	index := t.FindHeldLock(c.Request.Name, c.getToken())
	if index == 0 || t.IsTentative(index) || t.IsRetained(index) {
		c.Response.Status = meridianv1.Status_STATUS_NOT_HELD
		return false
	}
	holder := t.Locks.Get(index).Holder
	t.Sessions.Edit(holder).IsRevoked = true
	t.skipReservations(holder)
	return true
}

// SkipsRenewal reports whether the client has given up the session's other locks, which a renewal would prolong.
func (c *Command) SkipsRenewal() bool {
	return c.Request.Operation == meridianv1.Operation_OPERATION_CANCEL && c.Request.ExistingOnly && c.Version >= cancelWithoutRenewalVersion
}
