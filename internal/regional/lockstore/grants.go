package lockstore

import (
	"hash/crc32"
	"iter"
	"slices"
	"unsafe"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
)

// GetLockList returns the head of the session's urgent locks, or of its others.
func (s *Session) GetLockList(isUrgent bool) *LockSlot {
	if isUrgent {
		return &s.UrgentLocks
	}
	return &s.OtherLocks
}

// IterateHeldLocks yields one list of a session's locks.
func (t *Store) IterateHeldLocks(first LockSlot) iter.Seq[LockSlot] {
	return IterateList(first, func(index LockSlot) LockSlot { return t.Locks.Get(index).HolderLinks.Next })
}

// PrefetchHolderLinks starts loading what an insertion or a removal next to a lock changes.
func (t *Store) PrefetchHolderLinks(index LockSlot) {
	// Selecting the field would check the record for nil by loading from it.
	cpucache.Prefetch((*Links[Lock])(unsafe.Add(unsafe.Pointer(t.Locks.Get(index)), unsafe.Offsetof(Lock{}.HolderLinks))))
}

// SetHolder records a new or restored grant in the record key.Lock, which takes ownership of value.
func (t *Store) SetHolder(key WaiterKey, token protocol.Token, value CellSlot) {
	record, holder := t.EditLock(key.Lock), t.Sessions.Edit(key.Session)
	if record.State != StateNone {
		invariant.Failf(
			"lock %q is granted with token %d while token %d holds it",
			t.GetLockName(key.Lock),
			token,
			record.Token,
		)
	}
	record.Holder, record.AcquireID, record.Token, record.Value = key.Session, key.AcquireID, token, value
	record.State, record.isUrgent = StateHeld, value != 0 || record.Waiters != 0
	if record.IsAdditional() {
		record.isUrgent = true
		t.countAdditionalHolder(key.Lock, 1)
	}
	t.holderList.PushBack(holder.GetLockList(record.isUrgent), key.Lock)
	t.grantIndex.addGrant(key)
	holder.LockCount++
	t.addSize(key.Session, t.getGrantSize(record))
	t.reportGrantChange(key.Lock, key.Session)
	t.OnLockChange(key.Lock)
}

// ClearHolder ends the grant of a lock that has a holder, with its value and its hold.
func (t *Store) ClearHolder(index LockSlot) {
	record := t.EditLock(index)
	t.reportGrantChange(index, record.Holder)
	if record.IsAdditional() {
		t.countAdditionalHolder(index, -1)
	}
	holder := t.Sessions.Edit(record.Holder)
	t.holderList.Remove(holder.GetLockList(record.isUrgent), index)
	t.grantIndex.removeGrant(WaiterKey{record.Holder, index, record.AcquireID})
	holder.LockCount--
	t.addSize(record.Holder, -t.getGrantSize(record))
	freeBytes(&t.Cells, record.Value)
	record.Holder, record.AcquireID, record.Token = 0, 0, 0
	record.Value, record.isUrgent = 0, false
	if record.State == StateRevoked {
		t.RevokedLockCount--
	}
	if record.Hold != 0 {
		t.Holds.Free(record.Hold)
	}
	record.State, record.Hold, record.IsAbandoned = StateNone, 0, false
	t.OnLockChange(index)
}

// ReplaceHolder moves a grant to another session of the same identity.
func (t *Store) ReplaceHolder(index LockSlot, sessionIndex SessionSlot) {
	record := t.EditLock(index)
	previous, next := t.Sessions.Edit(record.Holder), t.Sessions.Edit(sessionIndex)
	t.holderList.Remove(previous.GetLockList(record.isUrgent), index)
	t.holderList.PushBack(next.GetLockList(record.isUrgent), index)
	t.grantIndex.removeGrant(WaiterKey{record.Holder, index, record.AcquireID})
	t.grantIndex.addGrant(WaiterKey{sessionIndex, index, record.AcquireID})
	previous.LockCount--
	next.LockCount++
	record.Holder = sessionIndex
	t.OnLockChange(index)
}

// MarkUrgent makes a held lock one that is handed on first when its session ends.
func (t *Store) MarkUrgent(index LockSlot) {
	if record := t.EditLock(index); record.Holder != 0 && !record.isUrgent {
		holder := t.Sessions.Edit(record.Holder)
		t.holderList.Remove(&holder.OtherLocks, index)
		t.holderList.PushBack(&holder.UrgentLocks, index)
		record.isUrgent = true
	}
}

// PrioritizeElection makes a held lock that has a value the first to be reclaimed.
// It is not part of SetHolder, because loading a snapshot must keep the order.
func (t *Store) PrioritizeElection(index LockSlot) {
	if record := t.Locks.Get(index); record.Value != 0 {
		t.holderList.MoveToFront(&t.Sessions.Edit(record.Holder).UrgentLocks, index)
	}
}

// IsGrantedTo reports whether the acquisition key holds its lock, which may be 0.
func (t *Store) IsGrantedTo(key WaiterKey) bool {
	return key.Lock != 0 && t.Locks.Get(key.Lock).Holder == key.Session &&
		t.Locks.Get(key.Lock).AcquireID == key.AcquireID
}

// FindHeldLock returns the record in which a live session holds the lock name under token, or 0.
// The token 0, which only earlier formats have logged, stands for that of the lock's head.
func (t *Store) FindHeldLock(name string, token protocol.Token) LockSlot {
	index := t.FindGrantByToken(name, token)
	if token == 0 {
		index = t.FindLock(name)
	}
	if index == 0 || !t.HasLiveHolder(index) {
		return 0
	}
	return index
}

// FindOwnLock returns the record in which the session holds the lock name under token, or 0.
func (t *Store) FindOwnLock(sessionIndex SessionSlot, name string, token protocol.Token) LockSlot {
	if index := t.FindGrantByToken(name, token); index != 0 && t.Locks.Get(index).Holder == sessionIndex {
		return index
	}
	return 0
}

// ListHeldLocks returns the locks of a session, the urgent ones first.
func (t *Store) ListHeldLocks(index SessionSlot) []LockSlot {
	holder := t.Sessions.Get(index)
	return slices.AppendSeq(
		slices.Collect(t.IterateHeldLocks(holder.UrgentLocks)),
		t.IterateHeldLocks(holder.OtherLocks),
	)
}

// MarkRevoked requires a lock in StateHeld.
func (t *Store) MarkRevoked(index LockSlot) {
	t.EditLock(index).State = StateRevoked
	t.RevokedLockCount++
	t.reportGrantChange(index, t.Locks.Get(index).Holder)
}

// HasValue reports whether the grant of a lock has value.
func (t *Store) HasValue(index LockSlot, value []byte) bool {
	return EqualsBytes(t.Cells.Pages, t.Locks.Get(index).Value, string(value))
}

// SetValue replaces the value of a held lock, and raises its ValueSequence to sequence.
func (t *Store) SetValue(index LockSlot, value []byte, sequence uint64) {
	t.AdvanceRevision()
	if sequence > t.GetHold(index).ValueSequence {
		t.EditHold(index).ValueSequence = sequence
	}
	record := t.EditLock(index)
	t.addSize(record.Holder, len(value)-countBytes(t.Cells.Pages, record.Value))
	freeBytes(&t.Cells, record.Value)
	record.Value = StoreBytes(&t.Cells, value)
	t.MarkUrgent(index)
	t.PrioritizeElection(index)
	t.reportGrantChange(index, record.Holder)
	t.OnLockChange(index)
}

// GetHold returns the zero value if the lock's grant has no hold.
func (t *Store) GetHold(index LockSlot) Hold { return t.Holds.GetOrZero(t.Locks.Get(index).Hold) }

// SetHold requires a lock whose grant has no hold yet.
func (t *Store) SetHold(terms Hold) {
	index, record := t.Holds.Allocate()
	*record, t.EditLock(terms.Lock).Hold = terms, index
}

// SetRetained records a grant without a holder. terms.lock must have no grant.
func (t *Store) SetRetained(token protocol.Token, terms Hold) {
	record := t.EditLock(terms.Lock)
	record.State, record.Token = StateRetained, token
	t.SetHold(terms)
	t.addIdentitySize(terms.Identity, t.getFreeLockSize(record)+holdSize)
	t.recordLostHolder(terms.Lock)
}

// ClearRetained requires a lock in StateRetained.
func (t *Store) ClearRetained(index LockSlot) {
	t.reportHoldChange(index)
	record := t.EditLock(index)
	t.addIdentitySize(t.Holds.Get(record.Hold).Identity, -t.getFreeLockSize(record)-holdSize)
	t.Holds.Free(record.Hold)
	record.State, record.Token, record.Hold = StateNone, 0, 0
	t.OnLockChange(index)
}

// ChecksumName names the lock of a missed turn. It is replicated, unlike HashName. It is never 0.
func ChecksumName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) | 1 }

// EditHold returns the hold of a lock's grant for writing. It adds an empty one if the grant has none.
func (t *Store) EditHold(index LockSlot) *Hold {
	if t.Locks.Get(index).Hold == 0 {
		t.SetHold(Hold{Lock: index})
	}
	t.reportHoldChange(index)
	return t.Holds.Edit(t.EditLock(index).Hold)
}

// FindRevokedGrant returns the lock name if its grant under token is revoked, or retained after that, and else 0.
func (t *Store) FindRevokedGrant(name string, token protocol.Token) LockSlot {
	index := t.FindLock(name)
	if index == 0 || t.Locks.Get(index).Token != token {
		return 0
	}
	record := t.Locks.Get(index)
	if record.State == StateRevoked && !t.Sessions.Get(record.Holder).HasEnded ||
		t.GetHold(index).ValidityMilliseconds != 0 {
		return index
	}
	return 0
}
