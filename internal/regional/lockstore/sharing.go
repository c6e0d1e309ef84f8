package lockstore

// A lock's own record, its head, has the queue and room for one grant. So a sole holder costs the same in every mode.
// Each further grant has an additional Lock record, with a copy of the name. Whatever concerns one grant, such as
// its session's lists or its minimum hold, therefore takes the slot of its record, of either kind.

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

// sharing indexes the additional grants of one lock, and counts its waiters that are not exclusive.
// It is derived from the records, and is in no snapshot.
type sharing struct {
	head LockSlot
	// grants is in the order of tokens, unless isUnsorted is set. Its first and last entries have a record.
	grants     []grantEntry
	isUnsorted bool
	// foundPosition is the result of the last search. A release searches for its token twice.
	foundPosition int
	// Of grantCount grants, liveCount have a session that has not ended, and endedCount one that has. The others are retained.
	grantCount, liveCount, endedCount int
	grantMode                         protocol.Mode
	// usedSlots has one bit for each slot of a permit.
	usedSlots []uint64
	// search is nil until the grants are searched (grant_search.go).
	search *grantSearch

	// The offerCount offered waiters are the first of the queue, up to lastOffer.
	offerCount int
	lastOffer  WaiterSlot
	// permitWaiterCount waiters have permitMode.
	permitWaiterCount int
	permitMode        protocol.Mode
}

// grantEntry keeps its token after the end of the grant, when index is 0.
type grantEntry struct {
	token protocol.Token
	index LockSlot
}

// sharingIndex is the part of a Store that only shared locks and permits use. The zero value is empty.
type sharingIndex struct {
	sharings     []sharing
	freeSharings []sharingReference
	// grantsByKey has each additional grant that has a holder, under a WaiterKey with the slot of its head.
	grantsByKey *hashIndex[Lock]
	// AdditionalGrantCount counts the additional records.
	AdditionalGrantCount int
}

// sharingReference is 0 until a lock has had an additional grant or a waiter to count. Otherwise it is the
// position of the lock's sharing, counted from 1, and has additionalFlag unless the record is the head.
type sharingReference uint32

const (
	additionalFlag sharingReference = 1 << 31
	slotsPerWord                    = 64
)

// IsAdditional reports whether the record is one more grant of another record's lock.
func (l *Lock) IsAdditional() bool { return l.sharing&additionalFlag != 0 }

// isImplied reports whether a head has nothing to encode, because it exists only for additional grants.
func (l *Lock) isImplied() bool {
	return l.sharing != 0 && l.State == StateNone && l.WaiterCount == 0 && l.RemoteTurnCount == 0
}

// GetHead returns the record that has the queue for the grant at index.
func (t *Store) GetHead(index LockSlot) LockSlot {
	if record := t.Locks.Get(index); record.IsAdditional() {
		return t.findSharing(record).head
	}
	return index
}

// findSharing returns nil if the lock of a record has none. The result is stale after ensureSharing.
func (t *Store) findSharing(record *Lock) *sharing {
	if record.sharing == 0 {
		return nil
	}
	return &t.sharings[record.sharing&^additionalFlag-1]
}

func (t *Store) ensureSharing(head LockSlot) *sharing {
	if existing := t.findSharing(t.Locks.Get(head)); existing != nil {
		return existing
	}
	if t.grantsByKey == nil {
		t.grantsByKey = &hashIndex[Lock]{}
	}
	record := t.Locks.Edit(head)
	if count := len(t.freeSharings); count > 0 {
		record.sharing, t.freeSharings = t.freeSharings[count-1], t.freeSharings[:count-1]
	} else {
		t.sharings = append(t.sharings, sharing{})
		record.sharing = sharingReference(len(t.sharings))
	}
	added := t.findSharing(record)
	added.head = head
	return added
}

// IsUnused reports whether the lock of a head has neither a grant nor a waiter.
func (t *Store) IsUnused(record *Lock) bool {
	return record.WaiterCount == 0 && !t.HasGrants(record)
}

// HasGrants reports whether the lock of a head has a grant, in any state.
func (t *Store) HasGrants(record *Lock) bool {
	return record.State != StateNone || record.sharing != 0 && t.findSharing(record).grantCount > 0
}

// CountGrants returns the number of a lock's grants, with the retained ones and those of ended sessions, and their mode.
func (t *Store) CountGrants(head LockSlot) (count int, mode protocol.Mode) {
	record := t.Locks.Get(head)
	if record.State != StateNone {
		count, mode = 1, record.Mode
	}
	if shared := t.findSharing(record); shared != nil && shared.grantCount > 0 {
		count, mode = count+shared.grantCount, shared.grantMode
	}
	return count, mode
}

// HolderCounts divides the grants of a lock.
type HolderCounts struct{ Live, Ended, Retained int }

// CountHolders takes constant time.
func (t *Store) CountHolders(head LockSlot) (counts HolderCounts) {
	record := t.Locks.Get(head)
	if shared := t.findSharing(record); shared != nil {
		counts = HolderCounts{shared.liveCount, shared.endedCount, shared.grantCount - shared.liveCount - shared.endedCount}
	}
	switch {
	case record.State == StateNone:
	case record.Holder == 0:
		counts.Retained++
	case t.Sessions.Get(record.Holder).HasEnded:
		counts.Ended++
	default:
		counts.Live++
	}
	return counts
}

// AddGrantRecord returns the record for the lock's next grant, which has the current revision as its token. It has
// the lowest free slot if it is a permit. SetHolder must follow.
func (t *Store) AddGrantRecord(head LockSlot, mode protocol.Mode) (index LockSlot, slot uint16) {
	index = head
	if mode != protocol.ModeExclusive && t.HasGrants(t.Locks.Get(head)) {
		if !mode.IsShared() {
			slot = t.findFreeSlot(head)
		}
		index = t.createAdditionalRecord(head, t.Revision, mode, slot)
	}
	record := t.Locks.Edit(index)
	record.Mode, record.Slot, record.StartAge = mode, slot, ToShortAge(t.Age)
	return index, slot
}

func (t *Store) findFreeSlot(head LockSlot) uint16 {
	words := t.ensureSharing(head).usedSlots
	record := t.Locks.Get(head)
	for i := 0; ; i++ {
		for i < len(words) && words[i] == math.MaxUint64 {
			i++
		}
		var word uint64
		if i < len(words) {
			word = words[i]
		}
		if record.State != StateNone && int(record.Slot/slotsPerWord) == i {
			word |= 1 << (record.Slot % slotsPerWord)
		}
		if offset := bits.TrailingZeros64(^word); offset < slotsPerWord {
			return uint16(i*slotsPerWord + offset)
		}
	}
}

func (t *Store) createAdditionalRecord(head LockSlot, token protocol.Token, mode protocol.Mode, slot uint16) LockSlot {
	shared := t.ensureSharing(head)
	index, record := t.Locks.Allocate()
	if record.Name, record.sharing = t.Locks.Get(head).Name, t.Locks.Get(head).sharing|additionalFlag; record.Name.overflow != 0 {
		t.nameBuffer = AppendBytes(t.nameBuffer[:0], t.Cells.Pages, record.Name.overflow)
		record.Name.overflow = StoreBytes(&t.Cells, t.nameBuffer)
	}
	// A snapshot has the grants in the order of their sessions.
	shared.isUnsorted = shared.isUnsorted || len(shared.grants) > 0 && token < shared.grants[len(shared.grants)-1].token
	shared.grants, shared.grantMode = append(shared.grants, grantEntry{token, index}), mode
	shared.grantCount++
	t.AdditionalGrantCount++
	if !mode.IsShared() {
		for int(slot/slotsPerWord) >= len(shared.usedSlots) {
			shared.usedSlots = append(shared.usedSlots, 0)
		}
		shared.usedSlots[slot/slotsPerWord] |= 1 << (slot % slotsPerWord)
	}
	return index
}

// RemoveGrantRecord follows ClearHolder or ClearRetained for the grant with token. It leaves the lock's head.
func (t *Store) RemoveGrantRecord(index LockSlot, token protocol.Token) {
	record := t.Locks.Edit(index)
	if !record.IsAdditional() {
		record.Mode, record.Slot, record.StartAge = protocol.ModeExclusive, 0, 0
		return
	}
	shared := t.findSharing(record)
	if !record.Mode.IsShared() {
		shared.usedSlots[record.Slot/slotsPerWord] &^= 1 << (record.Slot % slotsPerWord)
	}
	shared.removeEntry(token)
	t.AdditionalGrantCount--
	freeBytes(&t.Cells, record.Name.overflow)
	t.Locks.Free(index)
}

func (s *sharing) getSortedGrants() []grantEntry {
	if s.isUnsorted {
		s.grants = slices.DeleteFunc(s.grants, isRemovedEntry)
		slices.SortFunc(s.grants, func(a, b grantEntry) int { return cmp.Compare(a.token, b.token) })
		s.isUnsorted = false
	}
	return s.grants
}

func isRemovedEntry(entry grantEntry) bool { return entry.index == 0 }

// findEntry returns nil, or an entry whose index may be 0.
func (s *sharing) findEntry(token protocol.Token) *grantEntry {
	grants := s.getSortedGrants()
	if len(grants) == 0 {
		return nil
	}
	if s.foundPosition >= len(grants) || grants[s.foundPosition].token != token {
		// Unlike slices.BinarySearchFunc, this has no branch to mispredict, which makes it three times as fast.
		position := 0
		for count := len(grants); count > 1; count -= count / 2 {
			isAbove := int((token - grants[position+count/2].token) >> 63) // All bits are set if the entry exceeds token.
			position += count / 2 &^ isAbove
		}
		s.foundPosition = position
	}
	if entry := &grants[s.foundPosition]; entry.token == token {
		return entry
	}
	return nil
}

// removeEntry takes constant amortized time, besides the search.
func (s *sharing) removeEntry(token protocol.Token) {
	if s.findEntry(token).index = 0; s.search != nil && s.search.countEntries() >= maxEntriesPerGrant*(s.grantCount-1) {
		s.search = nil
	}
	if s.grantCount--; 2*s.grantCount < len(s.grants) {
		s.grants = slices.DeleteFunc(s.grants, isRemovedEntry)
		return
	}
	for s.grants[0].index == 0 {
		s.grants = s.grants[1:]
	}
	for s.grants[len(s.grants)-1].index == 0 {
		s.grants = s.grants[:len(s.grants)-1]
	}
}

// countAdditionalHolder follows SetHolder with delta 1, and precedes ClearHolder with -1.
func (t *Store) countAdditionalHolder(index LockSlot, delta int) {
	record := t.Locks.Edit(index)
	shared := t.findSharing(record)
	if t.Sessions.Get(record.Holder).HasEnded {
		shared.endedCount += delta
	} else {
		shared.liveCount += delta
	}
	if delta > 0 {
		record.hash = hashWaiterKey(WaiterKey{record.Holder, shared.head, record.AcquireID})
		t.grantsByKey.insert(record.hash, index)
	} else {
		t.grantsByKey.remove(record.hash, index)
	}
}

// markEnded sets HasEnded. Every additional grant is in its session's urgent list.
func (t *Store) markEnded(sessionIndex SessionSlot) {
	session := t.Sessions.Edit(sessionIndex)
	if !session.HasEnded && t.AdditionalGrantCount > 0 {
		for index := range t.IterateHeldLocks(session.UrgentLocks) {
			if record := t.Locks.Get(index); record.IsAdditional() {
				shared := t.findSharing(record)
				shared.liveCount, shared.endedCount = shared.liveCount-1, shared.endedCount+1
				t.recordLostHolder(index)
			}
		}
	}
	session.HasEnded = true
}

// FindGrant returns the record of the grant that the acquisition key holds, or 0. key.Lock is a head, or 0.
func (t *Store) FindGrant(key WaiterKey) LockSlot {
	switch {
	case t.IsGrantedTo(key):
		return key.Lock
	case key.Lock == 0 || t.Locks.Get(key.Lock).sharing == 0:
		return 0
	default:
		return t.grantsByKey.find(hashWaiterKey(key), func(index LockSlot) bool {
			record := t.Locks.Get(index)
			return WaiterKey{record.Holder, t.findSharing(record).head, record.AcquireID} == key
		})
	}
}

// FindGrantByToken returns the record of the grant of the lock name under token, even if that is retained, or 0.
func (t *Store) FindGrantByToken(name string, token protocol.Token) LockSlot {
	head := t.FindLock(name)
	if head == 0 || token == 0 {
		return 0
	}
	record := t.Locks.Get(head)
	if record.Token == token {
		return head
	}
	if shared := t.findSharing(record); shared != nil {
		if entry := shared.findEntry(token); entry != nil {
			return entry.index
		}
	}
	return 0
}

// IterateGrants yields the records of a lock's grants, which must not change meanwhile, oldest first.
// A head takes only the grant of a lock that has no other, so its grant is the oldest.
func (t *Store) IterateGrants(head LockSlot) iter.Seq[LockSlot] {
	return func(yield func(LockSlot) bool) {
		record := t.Locks.Get(head)
		if record.State != StateNone && !yield(head) || record.sharing == 0 {
			return
		}
		for _, entry := range t.findSharing(record).getSortedGrants() {
			if entry.index != 0 && !yield(entry.index) {
				return
			}
		}
	}
}

// FindOldestGrant returns 0 if the lock has no grant.
func (t *Store) FindOldestGrant(head LockSlot) LockSlot {
	for index := range t.IterateGrants(head) {
		return index
	}
	return 0
}

// HasLiveHolder reports whether the record has a grant whose session has not ended.
func (t *Store) HasLiveHolder(index LockSlot) bool {
	holder := t.Locks.Get(index).Holder
	return holder != 0 && !t.Sessions.Get(holder).HasEnded
}
