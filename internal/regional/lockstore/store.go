package lockstore

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Store holds the records of one namespace, and keeps their indexes, lists and sizes
// consistent. It decides nothing.
type Store struct {
	Namespace *meridianv1.Namespace
	TableHeader
	FreezeState
	// Revision is the source of tokens and incarnations. It never decreases, and
	// is at least the token floor of the namespace's epoch.
	Revision protocol.Token
	// Each ended session passes through UrgentSessions, then RemainingSessions.
	UrgentSessions, RemainingSessions []SessionSlot
	Tombstones                        TombstoneSet
	electionSets                      electionSets
	// Gateways only grows, so a capture can share it. Its order differs between replicas.
	Gateways []string

	Holds        slab[Hold]
	Sessions     slab[Session]
	Locks        slab[Lock]
	Waiters      slab[Waiter]
	Cells        slab[cell]
	idRanges     slab[idRange]
	SessionIndex hashIndex[Session]
	LockIndex    hashIndex[Lock]
	waiterIndex  hashIndex[Waiter]
	grantIndex   grantIndex
	sharingIndex
	// siblings is indexed by waiter slot.
	siblings     []siblingLinks
	queueIndexes map[LockSlot]*queueIndex
	// RequestName is the lock name of the request in progress.
	RequestName HashedName
	// LikelySession and LikelyLock are guesses for that request, or 0. A lookup tries them before the index.
	LikelySession SessionSlot
	LikelyLock    LockSlot
	// RevokedLockCount counts the locks in StateRevoked.
	RevokedLockCount int

	// Size is the sum of SizesByIdentity and the tombstones, and is included in capacity.size.
	Size            int
	SizesByIdentity IdentitySizes
	Capacity        *GroupCapacity

	holderList                   listEditor[Lock]
	QueueList, sessionWaiterList listEditor[Waiter]
	idRangeList                  listEditor[idRange]
	lockVersion                  uint32
	nameBuffer, labelBuffer      []byte
	// OnLockChange is called when the holder or the value of a lock changes.
	OnLockChange func(LockSlot)
	OnSessionEnd func(SessionSlot)
	// Region is that of the owner. Observer is nil unless the table has a secondary.
	Region   protocol.RegionID
	Observer RemoteObserver
}

// New returns an empty store.
func New() *Store {
	t := &Store{
		Gateways: []string{""}, Capacity: &GroupCapacity{}, grantIndex: grantIndex{},
		OnLockChange: func(LockSlot) {}, OnSessionEnd: func(SessionSlot) {},
	}
	t.holderList = func(index LockSlot) *Links[Lock] { return &t.Locks.Edit(index).HolderLinks }
	t.QueueList = func(index WaiterSlot) *Links[Waiter] { return &t.Waiters.Edit(index).QueueLinks }
	t.sessionWaiterList = func(index WaiterSlot) *Links[Waiter] { return &t.Waiters.Edit(index).sessionLinks }
	t.idRangeList = func(index idRangeSlot) *Links[idRange] { return &t.idRanges.Edit(index).links }
	return t
}

// AdvanceRevision returns the next revision. The table must not be frozen.
func (t *Store) AdvanceRevision() protocol.Token {
	if t.Revision++; t.Revision <= 0 || t.IsFrozen() {
		invariant.Failf(
			"namespace %s reached revision %d, which must be positive, with frozen move %d, which must be 0",
			t.Namespace.GetName(),
			t.Revision,
			t.FrozenMoveID,
		)
	}
	return t.Revision
}

// isOutOfTokens reports whether only the reserve of the epoch's range is left.
func (t *Store) isOutOfTokens() bool {
	floor, limit := directory.GetTokenRange(t.Namespace)
	return t.Revision > limit-min(SequenceReserve, (limit-floor)/8)
}

// LacksTokensForRecords reports whether the end of every record could leave less than a sixteenth of the range.
// A waiter may still be granted, released and freed after a retention, and none of those steps can be rejected.
// The tokens above the range belong to other namespaces.
func (t *Store) LacksTokensForRecords() bool {
	floor, limit := directory.GetTokenRange(t.Namespace)
	revisionCount := 3*t.Waiters.GetCount() + 2*t.Locks.GetCount() + t.Sessions.GetCount()
	return t.Revision+protocol.Token(revisionCount) > limit-min(SequenceReserve/2, (limit-floor)/16)
}

// FindLock returns the head of the lock name, or 0 if it has no record.
func (t *Store) FindLock(name string) LockSlot {
	if t.LikelyLock != 0 && name != "" {
		// The slot may since have been reused for an additional grant of the same lock.
		if record := t.Locks.Get(t.LikelyLock); !record.IsAdditional() && record.Name.equals(t.Cells.Pages, name) {
			return t.LikelyLock
		}
	}
	return t.LockIndex.find(
		t.RequestName.getHash(name),
		func(index LockSlot) bool { return t.Locks.Get(index).Name.equals(t.Cells.Pages, name) },
	)
}

// CreateLock requires that name has no record.
func (t *Store) CreateLock(name string) LockSlot {
	index, record := t.Locks.Allocate()
	record.Name.store(&t.Cells, name)
	record.hash = t.RequestName.getHash(name)
	t.LockIndex.insert(record.hash, index)
	return index
}

// DeleteLock requires that the lock has no grant and no waiters.
func (t *Store) DeleteLock(index LockSlot) {
	record := t.Locks.Get(index)
	if !t.IsUnused(record) {
		invariant.Failf(
			"lock %q is deleted with token %d and %d waiters",
			t.GetLockName(index),
			record.Token,
			record.WaiterCount,
		)
	}
	if record.sharing != 0 {
		t.freeSharings = append(t.freeSharings, record.sharing) // All of its counts are 0.
	}
	t.LockIndex.remove(record.hash, index)
	freeBytes(&t.Cells, record.Name.overflow)
	t.Locks.Free(index)
}

// GetLockName returns bytes that the next call overwrites.
func (t *Store) GetLockName(index LockSlot) []byte {
	t.nameBuffer = t.Locks.Get(index).Name.appendTo(t.nameBuffer[:0], t.Cells.Pages)
	return t.nameBuffer
}

// EditLock returns a lock for writing, and marks it as changed for the second part of a move.
func (t *Store) EditLock(index LockSlot) *Lock {
	record := t.Locks.Edit(index)
	t.lockVersion++
	record.version = t.lockVersion
	return record
}
