package lockstate

import (
	"hash/maphash"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
)

// hashSeed is random, so clients cannot choose colliding names. No result
// depends on it.
var hashSeed = maphash.MakeSeed()

// session is the attachment of a client's session to one namespace.
type session struct {
	id, nonce, incarnation uint64
	identity               protocol.IdentityID
	// connection sent the last command.
	connection        protocol.ConnectionID
	lastRequestID     uint64
	notificationCount uint64
	ttlMilliseconds   uint32
	label             cellSlot
	usedAcquireIDs    cellSlot
	// urgentLocks are released before otherLocks once the session has ended.
	urgentLocks, otherLocks lockSlot
	waiters                 waiterSlot
	lockCount, waiterCount  uint32
	// An ended session holds nothing, though its records may not be reclaimed yet.
	hasEnded, isRevoked, isDisconnected bool
}

// lock exists while it has a holder or waiters.
//
// Invariant between commands: if holder is 0, the first waiter is part of a
// multi-lock acquisition that waits for another of its locks.
type lock struct {
	name        lockName
	token       protocol.Token
	acquireID   uint64
	holder      sessionSlot
	holderLinks links[lock]
	value       cellSlot
	waiters     waiterSlot
	waiterCount uint32
	// version changes with the value and the waiters, so that two captures of
	// an equal record describe the same state.
	version uint32
	// isUrgent is set once the current grant has had a value or a waiter.
	isUrgent bool
}

// waiter is the position of one acquisition in the queue of one lock.
type waiter struct {
	waiterKey
	revision                 protocol.Token
	queueLinks, sessionLinks links[waiter]
	value                    cellSlot
	// allNames is 0 unless the acquisition has several locks.
	allNames cellSlot
}

type waiterKey struct {
	session   sessionSlot
	lock      lockSlot
	acquireID uint64
}

// Table holds the sessions, locks and queues of one namespace.
type Table struct {
	namespace *meridianv1.Namespace
	freezeState
	// revision is the source of tokens and incarnations. It never decreases, and
	// is at least the token floor of the namespace's epoch.
	revision protocol.Token

	sessions     slab[session]
	locks        slab[lock]
	waiters      slab[waiter]
	cells        slab[cell]
	sessionIndex hashIndex[session]
	lockIndex    hashIndex[lock]
	waiterIndex  hashIndex[waiter]
	// Each ended session passes through urgentSessions, then remainingSessions.
	urgentSessions, remainingSessions []sessionSlot

	// size is the sum of sizesByIdentity, and is included in capacity.size.
	size            int
	sizesByIdentity map[protocol.IdentityID]int
	capacity        *groupCapacity

	// The fields below are local to this replica.

	holderList                   listEditor[lock]
	queueList, sessionWaiterList listEditor[waiter]
	lockVersion                  uint32
	// presences and checkTimes are indexed by session slot.
	presences  []presence
	checkTimes []clock.Instant
	// Invariant: nextScanTime <= every element of checkTimes.
	nextScanTime clock.Instant
	watchers     *watchers

	// worklist is nil until the state has listed the table, at heapIndex in its scans.
	worklist  *worklist
	heapIndex int
	// scanPhase spreads the scans of a group's tables evenly over scanInterval.
	scanPhase time.Duration

	// These are empty between commands.
	unsettledLocks []lockSlot
	grantEvents    []grantEvent
	changedNames   []string
	nameBuffer     []byte
	idRangeBuffer  []byte
}

func newTable() *Table {
	t := &Table{sizesByIdentity: map[protocol.IdentityID]int{}, capacity: &groupCapacity{}}
	t.holderList = func(index lockSlot) *links[lock] { return &t.locks.edit(index).holderLinks }
	t.queueList = func(index waiterSlot) *links[waiter] { return &t.waiters.edit(index).queueLinks }
	t.sessionWaiterList = func(index waiterSlot) *links[waiter] { return &t.waiters.edit(index).sessionLinks }
	return t
}

// Namespace returns the table's entry in the adopted directory.
func (t *Table) Namespace() *meridianv1.Namespace { return t.namespace }

// Size returns the bytes that the table counts against its group's capacity.
func (t *Table) Size() int { return t.size }

// LockCount returns the number of locks that have a holder or waiters.
func (t *Table) LockCount() int { return t.locks.getCount() }

func (t *Table) advanceRevision() protocol.Token {
	if t.revision++; t.revision <= 0 || t.IsFrozen() {
		invariant.Failf("namespace %s reached revision %d, which must be positive, with frozen move %d, which must be 0",
			t.namespace.GetName(), t.revision, t.frozenMoveID)
	}
	return t.revision
}

func hashKey[T comparable](key T) uint32 { return uint32(maphash.Comparable(hashSeed, key)) }

func (t *Table) findSession(id uint64) sessionSlot {
	return t.sessionIndex.find(hashKey(id), func(index sessionSlot) bool { return t.sessions.get(index).id == id })
}

// findLiveSession returns 0 if that incarnation has ended.
func (t *Table) findLiveSession(id, incarnation uint64) sessionSlot {
	index := t.findSession(id)
	if index == 0 || t.sessions.get(index).incarnation != incarnation || t.sessions.get(index).hasEnded {
		return 0
	}
	return index
}

func (t *Table) createSession(id uint64, identity protocol.IdentityID, label string, firstCheckTime clock.Instant) sessionSlot {
	index, record := t.sessions.allocate()
	record.id, record.identity, record.label = id, identity, storeBytes(&t.cells, label)
	t.addSize(index, t.getSessionSize(record))
	t.sessionIndex.insert(hashKey(id), index)
	t.resetPresence(index, firstCheckTime)
	return index
}

// deleteSession requires that the session has no locks and no waiters.
func (t *Table) deleteSession(index sessionSlot) {
	t.storeUsedIDs(index, nil)
	record := t.sessions.get(index)
	if record.lockCount+record.waiterCount != 0 {
		invariant.Failf("session %016x is deleted with %d locks and %d waiters", record.id, record.lockCount, record.waiterCount)
	}
	t.sessionIndex.remove(hashKey(record.id), index)
	if t.addSize(index, -t.getSessionSize(record)); t.sizesByIdentity[record.identity] == 0 {
		delete(t.sizesByIdentity, record.identity)
	}
	freeBytes(&t.cells, record.label)
	t.sessions.free(index)
}

func hashName(name string) uint32 { return uint32(maphash.String(hashSeed, name)) }

func hashNameBytes(name []byte) uint32 { return uint32(maphash.Bytes(hashSeed, name)) }

func (t *Table) findLock(name string) lockSlot {
	return t.lockIndex.find(hashName(name), func(index lockSlot) bool { return t.locks.get(index).name.equals(t.cells.pages, name) })
}

func (t *Table) createLock(name string) lockSlot {
	index, record := t.locks.allocate()
	record.name.store(&t.cells, name)
	t.lockIndex.insert(hashName(name), index)
	return index
}

// deleteLock requires that the lock has no holder and no waiters.
func (t *Table) deleteLock(index lockSlot) {
	if record := t.locks.get(index); record.holder != 0 || record.waiters != 0 {
		invariant.Failf("lock %q is deleted with token %d and %d waiters", t.getLockName(index), record.token, record.waiterCount)
	}
	t.lockIndex.remove(hashNameBytes(t.getLockName(index)), index)
	freeBytes(&t.cells, t.locks.get(index).name.overflow)
	t.locks.free(index)
}

// getLockName returns bytes that the next call overwrites.
func (t *Table) getLockName(index lockSlot) []byte {
	t.nameBuffer = t.locks.get(index).name.appendTo(t.nameBuffer[:0], t.cells.pages)
	return t.nameBuffer
}

func (t *Table) editLock(index lockSlot) *lock {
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

// grantLock makes a new grant of key.lock, whose token is the current revision.
// The caller advances the revision once for all locks of the acquisition.
func (t *Table) grantLock(key waiterKey, value cellSlot) {
	if holder := t.sessions.get(key.session); holder.hasEnded || holder.isRevoked {
		invariant.Failf("lock %q is granted to session %016x, which has ended or is revoked", t.getLockName(key.lock), holder.id)
	}
	t.setHolder(key, t.revision, value)
	t.prioritizeElection(key.lock)
}

// setHolder records a new or restored grant of key.lock, which takes ownership of value.
func (t *Table) setHolder(key waiterKey, token protocol.Token, value cellSlot) {
	record, holder := t.editLock(key.lock), t.sessions.edit(key.session)
	if record.holder != 0 {
		invariant.Failf("lock %q is granted with token %d while token %d holds it", t.getLockName(key.lock), token, record.token)
	}
	record.holder, record.acquireID, record.token, record.value = key.session, key.acquireID, token, value
	record.isUrgent = value != 0 || record.waiters != 0
	t.holderList.pushBack(holder.getLockList(record.isUrgent), key.lock)
	holder.lockCount++
	t.addSize(key.session, t.getGrantSize(record))
	t.recordChange(key.lock)
}

func (t *Table) clearHolder(index lockSlot) {
	record := t.editLock(index)
	holder := t.sessions.edit(record.holder)
	t.holderList.remove(holder.getLockList(record.isUrgent), index)
	holder.lockCount--
	t.addSize(record.holder, -t.getGrantSize(record))
	freeBytes(&t.cells, record.value)
	record.holder, record.acquireID, record.token, record.value, record.isUrgent = 0, 0, 0, 0, false
	t.recordChange(index)
}

func (t *Table) markUrgent(index lockSlot) {
	if record := t.editLock(index); record.holder != 0 && !record.isUrgent {
		holder := t.sessions.edit(record.holder)
		t.holderList.remove(&holder.otherLocks, index)
		t.holderList.pushBack(&holder.urgentLocks, index)
		record.isUrgent = true
	}
}

func (t *Table) findWaiter(key waiterKey) waiterSlot {
	if key.lock == 0 || t.locks.get(key.lock).waiters == 0 {
		return 0
	}
	return t.waiterIndex.find(hashKey(key), func(index waiterSlot) bool { return t.waiters.get(index).waiterKey == key })
}

func (t *Table) createWaiter(key waiterKey, revision protocol.Token, value []byte, allNames string) {
	index, record := t.waiters.allocate()
	*record = waiter{waiterKey: key, revision: revision, value: storeBytes(&t.cells, value), allNames: storeBytes(&t.cells, allNames)}
	t.waiterIndex.insert(hashKey(key), index)
	awaited, owner := t.editLock(key.lock), t.sessions.edit(key.session)
	t.queueList.pushBack(&awaited.waiters, index)
	t.sessionWaiterList.pushBack(&owner.waiters, index)
	awaited.waiterCount++
	owner.waiterCount++
	t.addSize(key.session, t.getWaiterSize(record))
}

func (t *Table) deleteWaiter(index waiterSlot) {
	record := *t.waiters.get(index)
	t.waiterIndex.remove(hashKey(record.waiterKey), index)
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
