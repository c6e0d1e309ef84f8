package lockstore

import (
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

// grantIndex finds a session's locks by acquire ID, so that a CANCEL need not scan them. A session is
// indexed from its first lookup on. This is derived from the replicated state, and is in no snapshot.
type grantIndex map[SessionSlot]*SessionGrants

// SessionGrants has one linked list of held locks for each acquire ID.
type SessionGrants struct {
	firstLocks  map[uint64]LockSlot
	linksByLock map[LockSlot]*Links[Lock]
}

func (s *SessionGrants) getLinks(index LockSlot) *Links[Lock] { return s.linksByLock[index] }

func (g grantIndex) addGrant(key WaiterKey) {
	if grants := g[key.Session]; grants != nil {
		first := grants.firstLocks[key.AcquireID]
		grants.linksByLock[key.Lock] = &Links[Lock]{}
		listEditor[Lock](grants.getLinks).PushBack(&first, key.Lock)
		grants.firstLocks[key.AcquireID] = first
	}
}

func (g grantIndex) removeGrant(key WaiterKey) {
	if grants := g[key.Session]; grants != nil {
		first := grants.firstLocks[key.AcquireID]
		listEditor[Lock](grants.getLinks).Remove(&first, key.Lock)
		delete(grants.linksByLock, key.Lock)
		if grants.firstLocks[key.AcquireID] = first; first == 0 {
			delete(grants.firstLocks, key.AcquireID)
		}
	}
}

// EnsureSessionGrants indexes the grants of a session, unless they are indexed.
func (t *Store) EnsureSessionGrants(sessionIndex SessionSlot) *SessionGrants {
	if t.grantIndex[sessionIndex] == nil {
		t.grantIndex[sessionIndex] = &SessionGrants{map[uint64]LockSlot{}, map[LockSlot]*Links[Lock]{}}
		holder := t.Sessions.Get(sessionIndex)
		for _, first := range [...]LockSlot{holder.UrgentLocks, holder.OtherLocks} {
			for index := range t.IterateHeldLocks(first) {
				t.grantIndex.addGrant(WaiterKey{sessionIndex, index, t.Locks.Get(index).AcquireID})
			}
		}
	}
	return t.grantIndex[sessionIndex]
}

// ListGrantedNames returns the locks that the session holds under AcquireID, sorted because the index's order differs
// between replicas. It returns nil if they exceed one acquisition, which needs commands without single_use.
func (t *Store) ListGrantedNames(sessionIndex SessionSlot, acquireID uint64) (names []string) {
	if t.Sessions.Get(sessionIndex).LockCount == 0 {
		return nil
	}
	grants := t.EnsureSessionGrants(sessionIndex)
	for index := range IterateList(grants.firstLocks[acquireID], func(index LockSlot) LockSlot { return grants.getLinks(index).Next }) {
		if len(names) == protocol.MaxLocksPerAcquire {
			return nil
		}
		names = append(names, string(t.GetLockName(index)))
	}
	slices.Sort(names)
	return names
}
