package electionset

// One identity may have 60,000 sets, so no tick and no poll visits all of them.

import (
	"cmp"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/workcount"
	"github.com/cinderholt/meridian/internal/protocol"
)

// SliceSize is the number of sets and members that one tick visits for one purpose.
const SliceSize = 8192

// Cursor is a position among the sets, in the order of their creation. 0 is the start, and follows the end.
type Cursor uint64

// listSlice returns the sets from cursor on that fit in SliceSize, and advances cursor.
func (r *Registry) listSlice(cursor *Cursor) (sets []*set) {
	start, budget := *cursor, SliceSize
	*cursor = 0
	r.sets.Ascend(start, func(position Cursor, s *set) bool {
		if budget <= 0 {
			*cursor = position
			return false
		}
		workcount.CountVisit()
		sets, budget = append(sets, s), budget-1-len(s.members)
		return true
	})
	return sets
}

// Tick forgets the members that have stopped polling, and runs the passes that no poll has
// run. findTable returns nil for a namespace that the group no longer has.
func (r *Registry) Tick(now clock.Instant, findTable func(namespace string) Table) {
	r.startedAt, r.hasNewEnd = cmp.Or(r.startedAt, now), false
	count := 0
	for budget := SliceSize; count < len(r.urgentSets) && budget > 0; count++ {
		r.urgentSets[count].isListedAsUrgent, budget = false, budget-1-len(r.urgentSets[count].members)
	}
	due := slices.DeleteFunc(slices.Clone(r.urgentSets[:count]), func(s *set) bool { return !s.isUrgent })
	clear(r.urgentSets[:count])
	r.urgentSets = r.urgentSets[count:]
	if r.sweepCursor != 0 || now >= r.nextSweepAt {
		if r.sweepCursor == 0 {
			r.nextSweepAt = now.Add(sweepInterval)
			r.uploads.expireUploads(now)
		}
		due = append(due, r.listSlice(&r.sweepCursor)...)
	}
	slices.SortFunc(due, func(a, b *set) int { return cmp.Compare(a.position, b.position) })
	for _, s := range slices.Compact(due) {
		if r.setsByKey[s.key] == s {
			r.sweepSet(s, now, findTable(s.key.namespace))
		}
	}
}

func (r *Registry) sweepSet(s *set, now clock.Instant, table Table) {
	if table != nil {
		r.removeMembers(s, s.retainCutOffMembers(s.listUnresponsiveMembers(now), table), now)
	}
	if table == nil || len(s.members) == 0 && now >= s.retainedUntil {
		r.removeMembers(s, slices.Clone(s.members), now)
		r.dropSet(s)
		return
	}
	r.runPassIfDue(s, now, table, s.catalogs[0].owner)
	r.listIfUrgent(s)
}

func (r *Registry) listIfUrgent(s *set) {
	if s.isUrgent && !s.isListedAsUrgent {
		s.isListedAsUrgent, r.urgentSets = true, append(r.urgentSets, s)
	}
}

func (r *Registry) removeMembers(s *set, members []*member, now clock.Instant) {
	for _, m := range members {
		r.unindexSession(m)
		s.removeMember(m, now)
	}
	if len(members) > 0 && len(s.members) == 0 {
		for _, c := range s.catalogs {
			r.emptySets.Set(emptySet{c.owner, s})
		}
	}
}

// emptySet is a set without members, whose catalogs do not change, and the owner of one of those.
type emptySet struct {
	owner protocol.IdentityID
	*set
}

func (e emptySet) precedesSet(other emptySet) bool {
	return e.owner < other.owner || e.owner == other.owner && e.position < other.position
}

// unlistEmptySet precedes the next member of a set that has none, or its removal.
func (r *Registry) unlistEmptySet(s *set) {
	for _, c := range s.catalogs {
		r.emptySets.Delete(emptySet{c.owner, s})
	}
}

// dropSet frees the memory of a registered set without members. Its record remains.
func (r *Registry) dropSet(s *set) {
	r.unlistEmptySet(s)
	s.removeUnusedCatalogs()
	delete(r.setsByKey, s.key)
	r.sets.Delete(s.position)
}

// dropEmptySets drops sets until identity may add size bytes, its own first. It reports whether there was one.
func (r *Registry) dropEmptySets(identity protocol.IdentityID, size int) (hasDropped bool) {
	for r.emptySets != nil && !r.hasMemory(identity, size) {
		var oldest emptySet
		r.emptySets.Ascend(emptySet{identity, &set{}}, func(own emptySet) bool {
			oldest = own
			return false
		})
		if oldest.set == nil || oldest.owner != identity {
			if oldest, _ = r.emptySets.Min(); oldest.set == nil || r.accounts[identity].size+size > maxIdentitySize {
				break
			}
		}
		r.dropSet(oldest.set)
		hasDropped = true
	}
	return hasDropped
}

func (r *Registry) hasMemory(identity protocol.IdentityID, size int) bool {
	return r.accounts[identity].size+size <= maxIdentitySize && r.size+size <= maxRegistrySize
}
