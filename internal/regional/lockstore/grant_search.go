package lockstore

// A lock may have a million grants, so no search visits them all. Its index is built at its first search, and catches
// up with the later grants at each further one. Ended grants leave it when a search reaches them. A lock whose
// grants are only acquired and released has none. It is derived from the records, and is in no snapshot.

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/cinderholt/meridian/internal/protocol"
)

// maxEntriesPerGrant is twice what an index without ended grants can have. A larger one is dropped.
const maxEntriesPerGrant = 8

// grantSearch indexes the additional grants of one lock, up to lastToken. Each part may also have entries that no longer apply.
type grantSearch struct {
	lastToken protocol.Token
	// live has those with a live holder, in the order of tokens, and withoutHold those that have no minimum hold.
	live, withoutHold []grantEntry
	// holdEnds has the others.
	holdEnds *btree.BTreeG[holdEnd]
	// orphaned has those of ended sessions. mayBeRetained has those and the retained ones.
	orphaned, mayBeRetained btree.Map[protocol.Token, LockSlot]
}

type holdEnd struct {
	age time.Duration
	grantEntry
}

func (e holdEnd) precedesEnd(other holdEnd) bool {
	return e.age < other.age || e.age == other.age && e.token < other.token
}

func (s *grantSearch) countEntries() int {
	return len(s.live) + len(s.withoutHold) + s.holdEnds.Len() + s.orphaned.Len() + s.mayBeRetained.Len()
}

// ensureGrantSearch returns nil if the lock has no additional grant.
func (t *Store) ensureGrantSearch(head LockSlot) *grantSearch {
	shared := t.findSharing(t.Locks.Get(head))
	if shared == nil || shared.grantCount == 0 {
		return nil
	}
	if shared.search == nil {
		shared.search = &grantSearch{holdEnds: btree.NewBTreeGOptions(holdEnd.precedesEnd, btree.Options{NoLocks: true})}
	}
	search, grants := shared.search, shared.getSortedGrants()
	start := len(grants)
	for start > 0 && grants[start-1].token > search.lastToken {
		start--
	}
	for _, entry := range grants[start:] {
		if search.lastToken = entry.token; entry.index == 0 {
			continue
		}
		if t.indexHold(search, entry); t.HasLiveHolder(entry.index) {
			search.live = append(search.live, entry)
		} else {
			t.recordLostHolder(entry.index)
		}
	}
	return search
}

func (t *Store) indexHold(search *grantSearch, entry grantEntry) {
	if endAge := t.GetHold(entry.index).EndAge; endAge == 0 {
		search.withoutHold = append(search.withoutHold, entry)
	} else {
		search.holdEnds.Set(holdEnd{endAge, entry})
	}
}

// recordLostHolder follows the end of the session of a grant, or the start of its retention.
func (t *Store) recordLostHolder(index LockSlot) {
	record := t.Locks.Get(index)
	if !record.IsAdditional() || t.findSharing(record).search == nil {
		return
	}
	search := t.findSharing(record).search
	if search.mayBeRetained.Set(record.Token, index); record.Holder != 0 {
		search.orphaned.Set(record.Token, index)
	}
}

// hasGrant reports whether the record of entry still has its grant. No later grant has the same token.
func (t *Store) hasGrant(entry grantEntry) bool { return t.Locks.Get(entry.index).Token == entry.token }

func (t *Store) hasLiveGrant(entry grantEntry) bool {
	return t.hasGrant(entry) && t.HasLiveHolder(entry.index)
}

// ListOldestHolders returns the records of a lock's first maxCount grants that have a live holder.
func (t *Store) ListOldestHolders(head LockSlot, maxCount int) (indexes []LockSlot) {
	if t.HasLiveHolder(head) {
		indexes = append(indexes, head)
	}
	search := t.ensureGrantSearch(head)
	if search == nil {
		return indexes
	}
	var found []grantEntry
	end := 0
	for ; end < len(search.live) && len(indexes) < maxCount; end++ {
		if entry := search.live[end]; t.hasLiveGrant(entry) {
			found, indexes = append(found, entry), append(indexes, entry.index)
		}
	}
	search.live = search.live[end-len(found):]
	copy(search.live, found)
	return indexes
}

// FindNewestHolder requires a lock with a live holder, and returns the record of the latest such grant.
func (t *Store) FindNewestHolder(head LockSlot) LockSlot {
	for search := t.ensureGrantSearch(head); search != nil && len(search.live) > 0; search.live = search.live[:len(search.live)-1] {
		if last := search.live[len(search.live)-1]; t.hasLiveGrant(last) {
			return last.index
		}
	}
	return head
}

// TakeOrphanedGrants returns the records of a lock's grants whose sessions have ended, oldest first. The caller must end them.
func (t *Store) TakeOrphanedGrants(head LockSlot) (indexes []LockSlot) {
	indexes = append(indexes, head)
	if search := t.ensureGrantSearch(head); search != nil {
		for token, index := range search.orphaned.Scan {
			if t.hasGrant(grantEntry{token, index}) {
				indexes = append(indexes, index)
			}
		}
		search.orphaned.Clear()
	}
	return slices.DeleteFunc(indexes, func(index LockSlot) bool { return t.Locks.Get(index).Holder == 0 || t.HasLiveHolder(index) })
}

// FindRetainedGrant returns the oldest grant of a lock for which isRetained is true, or 0. That must be false
// for a live holder's grant, and must stay false once it has been for any other.
func (t *Store) FindRetainedGrant(head LockSlot, isRetained func(LockSlot) bool) LockSlot {
	if t.Locks.Get(head).State != StateNone && isRetained(head) {
		return head
	}
	for search := t.ensureGrantSearch(head); search != nil && search.mayBeRetained.Len() > 0; search.mayBeRetained.PopMin() {
		if token, index, _ := search.mayBeRetained.Min(); t.hasGrant(grantEntry{token, index}) && isRetained(index) {
			return index
		}
	}
	return 0
}

// GetHoldEnds returns the earliest and the latest end of the minimum holds of a lock that has a grant. A grant without one counts as 0.
func (t *Store) GetHoldEnds(head LockSlot) (earliestAge, latestAge time.Duration) {
	earliestAge = t.GetHold(t.FindOldestGrant(head)).EndAge
	search, latestAge := t.ensureGrantSearch(head), earliestAge
	if search == nil {
		return earliestAge, latestAge
	}
	for len(search.withoutHold) > 0 && earliestAge != 0 {
		last := search.withoutHold[len(search.withoutHold)-1]
		if search.withoutHold = search.withoutHold[:len(search.withoutHold)-1]; t.hasGrant(last) {
			t.indexHold(search, last) // Format 6 lets a repetition add a hold.
			earliestAge = min(earliestAge, t.GetHold(last.index).EndAge)
		}
	}
	for first, exists := search.holdEnds.Min(); exists && !t.hasGrant(first.grantEntry); first, exists = search.holdEnds.Min() {
		search.holdEnds.PopMin()
	}
	for last, exists := search.holdEnds.Max(); exists && !t.hasGrant(last.grantEntry); last, exists = search.holdEnds.Max() {
		search.holdEnds.PopMax()
	}
	if first, exists := search.holdEnds.Min(); exists {
		last, _ := search.holdEnds.Max()
		earliestAge, latestAge = min(earliestAge, first.age), max(latestAge, last.age)
	}
	return earliestAge, latestAge
}
