package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// A record's size is an upper bound on its bytes in a snapshot. It depends only
// on the record's content, so a restored replica refuses the same requests.
const (
	sessionOverhead = 112
	lockOverhead    = 48

	// maxGroupSize keeps a snapshot within one peer message of 1 GiB. A group with
	// a larger one could never replace a replica.
	maxGroupSize = 896 << 20
	// The last quarter of that is reserved for identities that use less than
	// 1/reserveShareDivisor of it in the namespace.
	reserveShareDivisor = 128

	// sequenceReserve is kept for releases and for grants to queued waiters.
	sequenceReserve = 1 << 32
)

// groupCapacity is shared by a group's tables, including those being imported.
type groupCapacity struct{ size, maxSize int }

// recountCapacity must follow every addition or removal of a table.
func (s *State) recountCapacity() {
	s.capacity.size = 0
	countTable := func(table *Table) {
		table.capacity = &s.capacity
		s.capacity.size += table.size
	}
	for _, table := range s.tables {
		countTable(table)
	}
	for _, arriving := range s.imports {
		countTable(arriving.table)
	}
}

// addSize charges size, which may be negative, to the identity of a session.
func (t *Table) addSize(sessionIndex sessionSlot, size int) {
	t.sizesByIdentity[t.sessions.get(sessionIndex).identity] += size
	t.size += size
	t.capacity.size += size
}

func (t *Table) getSessionSize(record *session) int {
	return sessionOverhead + countBytes(t.cells.pages, record.label)
}

func (t *Table) getFreeLockSize(record *lock) int {
	return lockOverhead + int(record.name.size) + countBytes(t.cells.pages, record.name.overflow)
}

func (t *Table) getGrantSize(record *lock) int {
	return t.getFreeLockSize(record) + countBytes(t.cells.pages, record.value)
}

// getWaiterSize also covers the waiter's lock, which may have no holder.
func (t *Table) getWaiterSize(record *waiter) int {
	return 2*t.getFreeLockSize(t.locks.get(record.lock)) + countBytes(t.cells.pages, record.value) + countBytes(t.cells.pages, record.allNames)
}

// checkCapacity refuses the request if the table may not grow or issue a token.
//
// RESOURCE_EXHAUSTED would promise no effect, but a refused attach records no
// request ID, so a delayed duplicate of it could still succeed.
func (t *Table) checkCapacity(c *call) bool {
	switch size, maxSize := t.capacity.size, t.capacity.maxSize; {
	case t.isOutOfTokens():
		c.refuse(meridianv1.Status_STATUS_UNAVAILABLE, "namespace %s has used the tokens of epoch %d, and needs the global group to open the next",
			c.request.Namespace, t.namespace.Epoch)
	case size >= maxSize:
		c.refuse(meridianv1.Status_STATUS_UNAVAILABLE, "the group of namespace %s has reached its limit of %d bytes of sessions, locks and waiters",
			c.request.Namespace, maxSize)
	case size >= maxSize/4*3 && t.sizesByIdentity[c.identity] >= maxSize/reserveShareDivisor:
		c.refuse(meridianv1.Status_STATUS_UNAVAILABLE,
			"the identity's sessions, locks and waiters in namespace %s (%d bytes) must be below %d bytes while its group is over 75%% full",
			c.request.Namespace, t.sizesByIdentity[c.identity], maxSize/reserveShareDivisor)
	default:
		return true
	}
	return false
}
