package lockstate

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// command is a request and its response, with no more context than the log and the
// replicated state provide.
type command struct {
	identity protocol.IdentityID
	request  *meridianv1.Request
	response meridianv1.Response
	// maxTTLMilliseconds is the applied delegation duration.
	maxTTLMilliseconds uint32
	// version is the format version of the state.
	version uint32
	// isRemote is Batch.is_remote.
	isRemote bool
	// names and lockSlots are reused across requests.
	names     []string
	lockSlots []lockSlot
}

func (c *command) reject(status meridianv1.Status, format string, values ...any) {
	c.response = meridianv1.Response{Id: c.request.Id, Status: status, Message: fmt.Sprintf(format, values...)}
}

func (c *command) rejectExpired() {
	c.reject(meridianv1.Status_STATUS_SESSION_EXPIRED, "session %016x has ended in namespace %s", c.request.SessionId, c.request.Namespace)
}

func (c *command) rejectForeignSession(sessionID uint64) {
	c.reject(meridianv1.Status_STATUS_PERMISSION_DENIED, "session %016x was opened by another identity", sessionID)
}

func (c *command) listNames() []string {
	c.names = append(append(c.names[:0], c.request.Name), c.request.AdditionalNames...)
	return c.names
}

func (c *command) getToken() protocol.Token { return protocol.Token(c.request.Token) }

func (c *command) getAcquireID() uint64 { return cmp.Or(c.request.AcquireId, c.request.Id) }

// admitCommand returns the command's session, or 0 after rejecting the command.
func (t *rules) admitCommand(c *command, connection protocol.ConnectionID) (index sessionSlot, isNew bool) {
	if index = t.resolveSession(c); index == 0 {
		return 0, false
	}
	request, owner := c.request, t.sessions.edit(index)
	if request.Id <= owner.lastRequestID {
		c.reject(meridianv1.Status_STATUS_RETRY, "request id %d does not exceed the session's last, %d", request.Id, owner.lastRequestID)
		c.response.LastRequestId = owner.lastRequestID
		return 0, false
	}
	isNew, owner.lastRequestID = owner.lastRequestID == 0, request.Id
	owner.connection, owner.isDisconnected, owner.isUnresponsive = connection, false, false
	if owner.isStale {
		t.withdrawAbandonedGrants(index, request.AcquireId)
		t.finalizeTentativeGrants(index)
	}
	if request.Incarnation == 0 {
		c.response.Incarnation = owner.incarnation
	}
	return index, isNew
}

func (t *rules) executeCommand(c *command, index sessionSlot) {
	switch c.request.Operation {
	case meridianv1.Operation_OPERATION_ACQUIRE:
		if t.acquireLocks(c, index); c.response.Status == meridianv1.Status_STATUS_QUEUED {
			t.recordOpenCall(c, index)
		}
	case meridianv1.Operation_OPERATION_RELEASE:
		t.releaseLocks(c, index)
		c.response.Redundant = len(t.pendingLocks) == 0
	case meridianv1.Operation_OPERATION_CANCEL:
		t.cancelAcquisition(c, index)
		c.response.Redundant = len(t.pendingLocks) == 0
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
func (t *rules) resolveSession(c *command) sessionSlot {
	request := c.request
	isAttaching := request.Incarnation == 0 && request.Attach != nil
	index := t.findSession(request.SessionId)
	if index == 0 {
		if isAttaching && !t.tombstones.containsKey(getTombstoneKey(request.SessionId, request.Attach.Nonce)) {
			return t.attachSession(c)
		}
		c.rejectExpired()
		return 0
	}
	record := t.sessions.get(index)
	isSameNamespaceSession := record.incarnation == request.Incarnation || isAttaching && record.nonce == request.Attach.Nonce
	if request.Incarnation == protocol.AnyIncarnation && request.Operation == meridianv1.Operation_OPERATION_CANCEL && request.ExistingOnly {
		isSameNamespaceSession = c.version >= anyIncarnationVersion
	}
	switch {
	case record.identity != c.identity:
		c.rejectForeignSession(request.SessionId)
	case !isSameNamespaceSession || record.hasEnded || record.isRevoked && request.Operation != meridianv1.Operation_OPERATION_CLOSE_SESSION:
		c.rejectExpired()
	default:
		return index
	}
	return 0
}

func (t *rules) attachSession(c *command) sessionSlot {
	attach := c.request.Attach
	if attach.TtlMs > c.maxTTLMilliseconds {
		c.reject(meridianv1.Status_STATUS_INVALID_ARGUMENT, "session TTL (%s) exceeds the delegation duration (%s) of namespace %s",
			clock.FromMilliseconds(attach.TtlMs), clock.FromMilliseconds(c.maxTTLMilliseconds), c.request.Namespace)
		return 0
	}
	if !t.checkCapacity(c) {
		return 0
	}
	index := t.createSession(c.request.SessionId, c.identity, attach.Label)
	record := t.sessions.edit(index)
	record.nonce, record.ttlMilliseconds = attach.Nonce, attach.TtlMs
	record.incarnation = uint64(t.advanceRevision())
	return index
}

func (t *rules) acquireLocks(c *command, sessionIndex sessionSlot) {
	names, acquireID := c.listNames(), c.getAcquireID()
	if t.hasEndedSessions() {
		t.reclaimNames(names)
	}

	var token protocol.Token
	var grantedCount, queuedCount, freeCount int
	c.lockSlots = c.lockSlots[:0]
	for _, name := range names {
		index := t.findLock(name)
		c.lockSlots = append(c.lockSlots, index)
		switch {
		case index == 0:
			freeCount++
		case t.skipIneligibleReservation(index):
			t.acquireLocks(c, sessionIndex)
			return
		case t.isGrantedTo(waiterKey{sessionIndex, index, acquireID}):
			grantedCount, token = grantedCount+1, t.locks.get(index).token
		case t.findWaiter(waiterKey{sessionIndex, index, acquireID}) != 0:
			queuedCount++
		}
	}

	owner, isFree := t.sessions.get(sessionIndex), freeCount == len(names)
	switch {
	case grantedCount == len(names):
		c.response.Token = int64(token)
	case queuedCount == len(names):
		c.response.Status = meridianv1.Status_STATUS_QUEUED
	case grantedCount+queuedCount > 0:
		c.reject(meridianv1.Status_STATUS_INVALID_ARGUMENT, "acquire_id %d is in use for a different set of locks", acquireID)
	case c.request.ExistingOnly, c.request.SingleUse && t.isUsedID(sessionIndex, acquireID):
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
	case !isFree && !c.request.Wait && slices.ContainsFunc(c.lockSlots, t.isTentative):
		c.rejectTentative()
	case !isFree && !c.request.Wait:
		c.response.Status = meridianv1.Status_STATUS_LOCKED
		t.recordTriedReservations(c.lockSlots)
		if c.request.SingleUse && c.version >= lockedEndsIDVersion && t.checkCapacity(c) {
			t.recordUsedID(sessionIndex, acquireID) // LOCKED is final, so a delayed copy must not get the lock.
		}
	case int(owner.lockCount+owner.waiterCount)+len(names) > protocol.MaxLocksPerSession,
		!isFree && int(owner.waiterCount)+len(names) > protocol.MaxWaitersPerSession:
		c.reject(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "the session holds %d locks (limit %d) and waits for %d (limit %d) in namespace %s",
			owner.lockCount, protocol.MaxLocksPerSession, owner.waiterCount, protocol.MaxWaitersPerSession, c.request.Namespace)
	case t.checkCapacity(c):
		t.startAcquisition(c, sessionIndex, isFree)
	}
}

// startAcquisition grants c.names if they are free, and queues for them if not.
func (t *rules) startAcquisition(c *command, sessionIndex sessionSlot, isFree bool) {
	if c.request.SingleUse {
		t.recordUsedID(sessionIndex, c.getAcquireID())
	}
	revision, allNames := t.advanceRevision(), ""
	if isFree {
		c.response.Token = int64(revision)
	} else {
		c.response.Status = meridianv1.Status_STATUS_QUEUED
		if len(c.names) > 1 {
			allNames = strings.Join(c.names, nameSeparator)
		}
	}
	for i, name := range c.names {
		key := waiterKey{sessionIndex, c.lockSlots[i], c.getAcquireID()}
		if key.lock == 0 {
			key.lock = t.createLock(name)
		}
		if isFree {
			t.grantLock(key, storeBytes(&t.cells, c.request.Value))
		} else {
			t.createWaiter(key, revision, c.request.Value, allNames)
			t.markUrgent(key.lock)
			t.restoreMissedTurn(c, key)
			t.recordReservation(key.lock)
		}
	}
}

func (t *rules) isGrantedTo(key waiterKey) bool {
	return key.lock != 0 && t.locks.get(key.lock).holder == key.session && t.locks.get(key.lock).acquireID == key.acquireID
}

// findHeldLock returns the lock name if a live session holds it, under token
// unless that is 0.
func (t *rules) findHeldLock(name string, token protocol.Token) lockSlot {
	index := t.findLock(name)
	if index == 0 {
		return 0
	}
	if record := t.locks.get(index); record.holder == 0 || token != 0 && token != record.token || t.sessions.get(record.holder).hasEnded {
		return 0
	}
	return index
}

// findOwnLock returns the lock name if the session holds it under token.
func (t *rules) findOwnLock(sessionIndex sessionSlot, name string, token protocol.Token) lockSlot {
	if index := t.findLock(name); index != 0 && t.locks.get(index).holder == sessionIndex && t.locks.get(index).token == token {
		return index
	}
	return 0
}

func (t *rules) releaseLocks(c *command, sessionIndex sessionSlot) {
	for _, name := range c.listNames() {
		index := t.findOwnLock(sessionIndex, name, c.getToken())
		if index == 0 {
			continue
		}
		if c.request.Successor != "" && !t.admitHandover(c, index) {
			return
		}
		t.releaseOwnGrant(index)
	}
}

// admitHandover promotes the successor of a RELEASE, or rejects the request. The holder may use its grant
// after a rejection, so that is final for every copy with the same ValueSequence, unless this is 0.
func (t *rules) admitHandover(c *command, index lockSlot) bool {
	var sequence uint32
	if c.version >= rejectedReleaseVersion {
		sequence = uint32(min(c.request.ValueSequence, math.MaxUint32))
	}
	switch {
	case sequence != 0 && sequence <= t.locks.get(index).rejectedReleaseSequence:
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"a release of %q with this sequence or a higher one was rejected, and the call may be a delayed copy; increase sequence to try again", c.request.Name)
	case t.promoteSuccessor(index, c.request.Successor):
		return true
	default:
		if sequence != 0 {
			t.editLock(index).rejectedReleaseSequence = sequence
		}
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "no connected session with label %q waits for %q", c.request.Successor, c.request.Name)
	}
	return false
}

func (t *rules) cancelAcquisition(c *command, sessionIndex sessionSlot) {
	// A CANCEL that names no lock of the grant may follow an ACQUIRE that was rejected for reusing its ID.
	hasReleased := t.cancelNames(c, sessionIndex, c.listNames())
	if hasReleased && c.request.SingleUse && c.version >= wholeCancellationVersion {
		t.cancelNames(c, sessionIndex, t.listGrantedNames(sessionIndex, c.getAcquireID()))
	}
	if c.request.SingleUse {
		t.recordCancellation(c, sessionIndex)
	}
}

func (t *rules) cancelNames(c *command, sessionIndex sessionSlot, names []string) (hasReleased bool) {
	for _, name := range names {
		key := waiterKey{sessionIndex, t.findLock(name), c.getAcquireID()}
		if t.isGrantedTo(key) {
			t.recordMissedTurn(c, key)
			t.releaseOwnGrant(key.lock)
			hasReleased = true
		} else if index := t.findWaiter(key); index != 0 {
			t.dropAcquisition(index)
		}
	}
	return hasReleased
}

func (t *rules) replaceValue(c *command, sessionIndex sessionSlot) {
	index := t.findOwnLock(sessionIndex, c.request.Name, c.getToken())
	if index == 0 {
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
		return
	}
	if t.answerSuperseded(c, t.locks.get(index)) || !t.checkCapacity(c) {
		return
	}
	t.advanceRevision()
	record := t.editLock(index)
	record.valueSequence = max(record.valueSequence, c.request.ValueSequence)
	t.addSize(sessionIndex, len(c.request.Value)-countBytes(t.cells.pages, record.value))
	freeBytes(&t.cells, record.value)
	record.value = storeBytes(&t.cells, c.request.Value)
	t.markUrgent(index)
	t.prioritizeElection(index)
	t.onLockChange(index)
}

// answerSuperseded handles a PROCLAIM that may be a delayed copy. It succeeds if held
// has its value, so that a caller can repeat a call whose response was lost.
func (t *rules) answerSuperseded(c *command, held *lock) (isSuperseded bool) {
	request := c.request
	if request.ValueSequence == 0 || request.ValueSequence > held.valueSequence {
		return false
	}
	if !bytes.Equal(appendBytes(nil, t.cells.pages, held.value), request.Value) {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"the call may be a delayed copy: its sequence (%d) must exceed the grant's last, %d", request.ValueSequence, held.valueSequence)
	}
	return true
}

// markDisconnected counts as a notification, so that a client that is still
// alive sends its acquisitions again, which clears the mark.
func (t *rules) markDisconnected(index sessionSlot) {
	record := t.sessions.edit(index)
	record.isDisconnected = true
	record.notificationCount++
	t.withdrawTentativeGrants(index)
}

// revokeHolder stops the renewals of a lock's holder. The holder may not hear of
// it, so the lock stays held until the session expires.
func (t *rules) revokeHolder(c *command) (isHeld bool) {
	index := t.findHeldLock(c.request.Name, c.getToken())
	if index == 0 || t.isTentative(index) || t.isRetained(index) {
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
		return false
	}
	holder := t.locks.get(index).holder
	t.sessions.edit(holder).isRevoked = true
	t.skipReservations(holder)
	return true
}
