package lockstate

import (
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

// grantIndex finds a session's locks by acquire ID, so that a CANCEL need not scan them. A session is
// indexed from its first lookup on. This is derived from the replicated state, and is in no snapshot.
type grantIndex map[sessionSlot]*sessionGrants

// sessionGrants has one linked list of held locks for each acquire ID.
type sessionGrants struct {
	firstLocks  map[uint64]lockSlot
	linksByLock map[lockSlot]*links[lock]
}

func (s *sessionGrants) getLinks(index lockSlot) *links[lock] { return s.linksByLock[index] }

func (g grantIndex) addGrant(key waiterKey) {
	if grants := g[key.session]; grants != nil {
		first := grants.firstLocks[key.acquireID]
		grants.linksByLock[key.lock] = &links[lock]{}
		listEditor[lock](grants.getLinks).pushBack(&first, key.lock)
		grants.firstLocks[key.acquireID] = first
	}
}

func (g grantIndex) removeGrant(key waiterKey) {
	if grants := g[key.session]; grants != nil {
		first := grants.firstLocks[key.acquireID]
		listEditor[lock](grants.getLinks).remove(&first, key.lock)
		delete(grants.linksByLock, key.lock)
		if grants.firstLocks[key.acquireID] = first; first == 0 {
			delete(grants.firstLocks, key.acquireID)
		}
	}
}

func (t *store) ensureSessionGrants(sessionIndex sessionSlot) *sessionGrants {
	if t.grantIndex[sessionIndex] == nil {
		t.grantIndex[sessionIndex] = &sessionGrants{map[uint64]lockSlot{}, map[lockSlot]*links[lock]{}}
		holder := t.sessions.get(sessionIndex)
		for _, first := range [...]lockSlot{holder.urgentLocks, holder.otherLocks} {
			for index := range t.iterateHeldLocks(first) {
				t.grantIndex.addGrant(waiterKey{sessionIndex, index, t.locks.get(index).acquireID})
			}
		}
	}
	return t.grantIndex[sessionIndex]
}

// listGrantedNames returns the locks that the session holds under acquireID, sorted because the index's order differs
// between replicas. It returns nil if they exceed one acquisition, which needs commands without single_use.
func (t *store) listGrantedNames(sessionIndex sessionSlot, acquireID uint64) (names []string) {
	if t.sessions.get(sessionIndex).lockCount == 0 {
		return nil
	}
	grants := t.ensureSessionGrants(sessionIndex)
	for index := range iterateList(grants.firstLocks[acquireID], func(index lockSlot) lockSlot { return grants.getLinks(index).next }) {
		if len(names) == protocol.MaxLocksPerAcquire {
			return nil
		}
		names = append(names, string(t.getLockName(index)))
	}
	slices.Sort(names)
	return names
}
