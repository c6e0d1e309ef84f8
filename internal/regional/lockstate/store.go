package lockstate

import (
	"iter"

	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
)

// session is the state of a client's session in one namespace.
type session struct {
	id, nonce, incarnation uint64
	identity               protocol.IdentityID
	// connection sent the last command.
	connection        protocol.ConnectionID
	lastRequestID     uint64
	notificationCount uint64
	// firstTentativeToken is 0 unless the session has tentative grants (tentative.go).
	firstTentativeToken protocol.Token
	// promotedAcquireID is the last acquisition that used missedLockChecksum (missedturn.go).
	promotedAcquireID  uint64
	missedLockChecksum uint32
	ttlMilliseconds    uint32
	label              cellSlot
	usedAcquireIDs     cellSlot
	skippedTurns       cellSlot
	// urgentLocks are released before otherLocks once the session has ended.
	urgentLocks, otherLocks lockSlot
	waiters                 waiterSlot
	lockCount, waiterCount  uint32
	// An ended session holds nothing, though its records may not be reclaimed yet.
	hasEnded, isRevoked, isDisconnected, isStale bool
	// isUnresponsive implies isDisconnected, after a timeout and not only a closed connection (reservations.go).
	isUnresponsive bool
}

// lock exists while it has a holder or waiters.
//
// Invariant between commands: if holder is 0, the first waiter is part of a
// multi-lock acquisition that waits for another of its locks.
type lock struct {
	name      lockName
	token     protocol.Token
	acquireID uint64
	// valueSequence is the current grant's highest Request.ValueSequence.
	valueSequence uint64
	holder        sessionSlot
	holderLinks   links[lock]
	value         cellSlot
	waiters       waiterSlot
	waiterCount   uint32
	// version changes with the value and the waiters, so that two captures of
	// an equal record describe the same state.
	version  uint32
	nameHash uint32
	// rejectedReleaseSequence is the highest Request.ValueSequence of the current grant's rejected releases.
	rejectedReleaseSequence uint32
	// isUrgent is set once the current grant has had a value or a waiter.
	isUrgent bool
	// isRevoked is set once an operator has revoked the current grant alone (election_move.go).
	isRevoked bool
	// isAbandoned is set while an abandoned waiter has a tentative grant (abandoned_waiters.go).
	isAbandoned bool
	// remoteTurnCount missed turns may be taken by acquisitions from other regions (missedturn.go).
	remoteTurnCount uint8
}

// waiter is the position of one acquisition in the queue of one lock.
type waiter struct {
	waiterKey
	revision                 protocol.Token
	queueLinks, sessionLinks links[waiter]
	value                    cellSlot
	// allNames is 0 unless the acquisition has several locks.
	allNames cellSlot
	callState
}

// callState is zero unless the acquisition is single-use (abandoned_waiters.go).
type callState struct {
	// lastRequestID is that of the acquisition's last ACQUIRE.
	lastRequestID uint64
	isAbandoned   bool
}

type waiterKey struct {
	session   sessionSlot
	lock      lockSlot
	acquireID uint64
}

// store holds the records of one namespace, and keeps their indexes, lists and sizes
// consistent. It decides nothing.
type store struct {
	sessions     slab[session]
	locks        slab[lock]
	waiters      slab[waiter]
	cells        slab[cell]
	sessionIndex hashIndex[session]
	lockIndex    hashIndex[lock]
	waiterIndex  hashIndex[waiter]
	grantIndex   grantIndex
	// requestName is the lock name of the request in progress.
	requestName hashedName
	// revokedLockCount counts the locks with isRevoked.
	revokedLockCount int

	// size is the sum of sizesByIdentity and the tombstones, and is included in capacity.size.
	size            int
	sizesByIdentity identitySizes
	capacity        *groupCapacity

	holderList                   listEditor[lock]
	queueList, sessionWaiterList listEditor[waiter]
	lockVersion                  uint32
	nameBuffer, idRangeBuffer    []byte
	skippedTurnBuffer            []byte
	// onLockChange is called when the holder or the value of a lock changes.
	onLockChange func(lockSlot)
}

func (t *store) initialize(onLockChange func(lockSlot)) {
	t.capacity, t.grantIndex, t.onLockChange = &groupCapacity{}, grantIndex{}, onLockChange
	t.holderList = func(index lockSlot) *links[lock] { return &t.locks.edit(index).holderLinks }
	t.queueList = func(index waiterSlot) *links[waiter] { return &t.waiters.edit(index).queueLinks }
	t.sessionWaiterList = func(index waiterSlot) *links[waiter] { return &t.waiters.edit(index).sessionLinks }
}

func (t *store) findSession(id uint64) sessionSlot {
	return t.sessionIndex.find(hashSessionID(id), func(index sessionSlot) bool { return t.sessions.get(index).id == id })
}

// findLiveSession returns 0 if that incarnation has ended.
func (t *store) findLiveSession(id, incarnation uint64) sessionSlot {
	index := t.findSession(id)
	if index == 0 || t.sessions.get(index).incarnation != incarnation || t.sessions.get(index).hasEnded {
		return 0
	}
	return index
}

func (t *store) createSession(id uint64, identity protocol.IdentityID, label string) sessionSlot {
	index, record := t.sessions.allocate()
	record.id, record.identity, record.label = id, identity, storeBytes(&t.cells, label)
	t.addSize(index, t.getSessionSize(record))
	t.sessionIndex.insert(hashSessionID(id), index)
	return index
}

// deleteSession requires that the session has no locks and no waiters.
func (t *store) deleteSession(index sessionSlot) {
	t.storeUsedIDs(index, nil)
	t.storeSkippedTurns(index, nil)
	record := t.sessions.get(index)
	if record.lockCount+record.waiterCount != 0 {
		invariant.Failf("session %016x is deleted with %d locks and %d waiters", record.id, record.lockCount, record.waiterCount)
	}
	delete(t.grantIndex, index)
	t.sessionIndex.remove(hashSessionID(record.id), index)
	t.addSize(index, -t.getSessionSize(record))
	freeBytes(&t.cells, record.label)
	t.sessions.free(index)
}

// replaceSessionBytes stores data in field, which is part of the session's record.
func (t *store) replaceSessionBytes(index sessionSlot, field *cellSlot, data []byte) {
	t.addSize(index, len(data)-countBytes(t.cells.pages, *field))
	freeBytes(&t.cells, *field)
	*field = storeBytes(&t.cells, data)
}

func (t *store) findLock(name string) lockSlot {
	return t.lockIndex.find(t.requestName.getHash(name), func(index lockSlot) bool { return t.locks.get(index).name.equals(t.cells.pages, name) })
}

func (t *store) createLock(name string) lockSlot {
	index, record := t.locks.allocate()
	record.name.store(&t.cells, name)
	record.nameHash = t.requestName.getHash(name)
	t.lockIndex.insert(record.nameHash, index)
	return index
}

// deleteLock requires that the lock has no holder and no waiters.
func (t *store) deleteLock(index lockSlot) {
	if record := t.locks.get(index); record.holder != 0 || record.waiters != 0 {
		invariant.Failf("lock %q is deleted with token %d and %d waiters", t.getLockName(index), record.token, record.waiterCount)
	}
	t.lockIndex.remove(t.locks.get(index).nameHash, index)
	freeBytes(&t.cells, t.locks.get(index).name.overflow)
	t.locks.free(index)
}

// getLockName returns bytes that the next call overwrites.
func (t *store) getLockName(index lockSlot) []byte {
	t.nameBuffer = t.locks.get(index).name.appendTo(t.nameBuffer[:0], t.cells.pages)
	return t.nameBuffer
}

func (t *store) editLock(index lockSlot) *lock {
	record := t.locks.edit(index)
	t.lockVersion++
	record.version = t.lockVersion
	return record
}

func (s *session) getLockList(isUrgent bool) *lockSlot {
	if isUrgent {
		return &s.urgentLocks
	}
	return &s.otherLocks
}

func (t *store) iterateHeldLocks(first lockSlot) iter.Seq[lockSlot] {
	return iterateList(first, func(index lockSlot) lockSlot { return t.locks.get(index).holderLinks.next })
}

// setHolder records a new or restored grant of key.lock, which takes ownership of value.
func (t *store) setHolder(key waiterKey, token protocol.Token, value cellSlot) {
	record, holder := t.editLock(key.lock), t.sessions.edit(key.session)
	if record.holder != 0 {
		invariant.Failf("lock %q is granted with token %d while token %d holds it", t.getLockName(key.lock), token, record.token)
	}
	record.holder, record.acquireID, record.token, record.value = key.session, key.acquireID, token, value
	record.isUrgent = value != 0 || record.waiters != 0
	t.holderList.pushBack(holder.getLockList(record.isUrgent), key.lock)
	t.grantIndex.addGrant(key)
	holder.lockCount++
	t.addSize(key.session, t.getGrantSize(record))
	t.onLockChange(key.lock)
}

func (t *store) clearHolder(index lockSlot) {
	record := t.editLock(index)
	holder := t.sessions.edit(record.holder)
	t.holderList.remove(holder.getLockList(record.isUrgent), index)
	t.grantIndex.removeGrant(waiterKey{record.holder, index, record.acquireID})
	holder.lockCount--
	t.addSize(record.holder, -t.getGrantSize(record))
	freeBytes(&t.cells, record.value)
	record.holder, record.acquireID, record.token, record.value, record.valueSequence, record.isUrgent = 0, 0, 0, 0, 0, false
	if record.isRevoked {
		t.revokedLockCount--
	}
	record.isRevoked, record.rejectedReleaseSequence = false, 0
	record.isAbandoned = false
	t.onLockChange(index)
}

// replaceHolder moves a grant to another session of the same identity.
func (t *store) replaceHolder(index lockSlot, sessionIndex sessionSlot) {
	record := t.editLock(index)
	previous, next := t.sessions.edit(record.holder), t.sessions.edit(sessionIndex)
	t.holderList.remove(previous.getLockList(record.isUrgent), index)
	t.holderList.pushBack(next.getLockList(record.isUrgent), index)
	t.grantIndex.removeGrant(waiterKey{record.holder, index, record.acquireID})
	t.grantIndex.addGrant(waiterKey{sessionIndex, index, record.acquireID})
	previous.lockCount--
	next.lockCount++
	record.holder = sessionIndex
	t.onLockChange(index)
}

func (t *store) markUrgent(index lockSlot) {
	if record := t.editLock(index); record.holder != 0 && !record.isUrgent {
		holder := t.sessions.edit(record.holder)
		t.holderList.remove(&holder.otherLocks, index)
		t.holderList.pushBack(&holder.urgentLocks, index)
		record.isUrgent = true
	}
}

func (t *store) findWaiter(key waiterKey) waiterSlot {
	if key.lock == 0 || t.locks.get(key.lock).waiters == 0 {
		return 0
	}
	return t.waiterIndex.find(hashWaiterKey(key), func(index waiterSlot) bool { return t.waiters.get(index).waiterKey == key })
}

func (t *store) createWaiter(key waiterKey, revision protocol.Token, value []byte, allNames string) {
	index, record := t.waiters.allocate()
	*record = waiter{waiterKey: key, revision: revision, value: storeBytes(&t.cells, value), allNames: storeBytes(&t.cells, allNames)}
	t.waiterIndex.insert(hashWaiterKey(key), index)
	awaited, owner := t.editLock(key.lock), t.sessions.edit(key.session)
	t.queueList.pushBack(&awaited.waiters, index)
	t.sessionWaiterList.pushBack(&owner.waiters, index)
	awaited.waiterCount++
	owner.waiterCount++
	t.addSize(key.session, t.getWaiterSize(record))
}

func (t *store) deleteWaiter(index waiterSlot) {
	record := *t.waiters.get(index)
	t.waiterIndex.remove(hashWaiterKey(record.waiterKey), index)
	awaited, owner := t.editLock(record.lock), t.sessions.edit(record.session)
	t.queueList.remove(&awaited.waiters, index)
	t.sessionWaiterList.remove(&owner.waiters, index)
	awaited.waiterCount--
	owner.waiterCount--
	t.addSize(record.session, -t.getWaiterSize(&record))
	freeBytes(&t.cells, record.value)
	freeBytes(&t.cells, record.allNames)
	t.waiters.free(index)
}
