package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// A record's size is an upper bound on its bytes in a snapshot. It depends only
// on the record's content, so a restored replica rejects the same requests.
const (
	sessionOverhead = 112
	lockOverhead    = 48
	tombstoneSize   = 16

	// maxGroupSize bounds the memory of a replica, and the time to replace one. It is
	// part of the rules for applying an entry, so a change needs a new format version.
	maxGroupSize = 896 << 20
	// An identity may grow until it has shareFactor times the bytes that are free, over all
	// of the group's namespaces. So one alone can use three quarters of the group, and each
	// leaves a quarter of what the others have left (Choudhury and Hahne's dynamic threshold).
	shareFactor = 3
	// Before groupShareVersion, the last quarter was reserved for identities with less than
	// 1/reserveShareDivisor of the group in the request's namespace.
	groupShareVersion   = 3
	reserveShareDivisor = 128

	// sequenceReserve is kept for releases and for grants to queued waiters.
	sequenceReserve = 1 << 32
)

// groupCapacity is shared by a group's tables, including those being imported.
type groupCapacity struct {
	size, maxSize int
	// sizesByIdentity sums those of the tables.
	sizesByIdentity identitySizes
}

func (c *groupCapacity) getIdentityShare() int { return shareFactor * max(c.maxSize-c.size, 0) }

// GetStateSize describes the group's size to an operator. getName names an identity.
func (s *State) GetStateSize(getName func(protocol.IdentityID) string) *meridianv1.StateSize {
	described := &meridianv1.StateSize{
		Bytes: uint64(s.capacity.size), MaxBytes: uint64(s.capacity.maxSize), IdentityShareBytes: uint64(s.capacity.getIdentityShare()),
	}
	var largest protocol.IdentityID
	for identity, size := range s.capacity.sizesByIdentity.flush() {
		if largestSize := s.capacity.sizesByIdentity.flush()[largest]; size > largestSize || size == largestSize && identity < largest {
			largest = identity
		}
	}
	if size := s.capacity.sizesByIdentity.flush()[largest]; size > 0 {
		described.LargestIdentityName, described.LargestIdentityBytes = getName(largest), uint64(size)
	}
	return described
}

// recountCapacity must follow every addition or removal of a table.
func (s *State) recountCapacity() {
	s.capacity.size, s.capacity.sizesByIdentity = 0, identitySizes{}
	countTable := func(table *Table) {
		table.capacity, table.version = &s.capacity, &s.version
		s.capacity.size += table.size
		for identity, size := range table.sizesByIdentity.flush() {
			s.capacity.sizesByIdentity.addSize(identity, size)
		}
	}
	for _, table := range s.tables {
		countTable(table)
	}
	for _, arriving := range s.imports {
		countTable(arriving.table)
	}
}

// addSize charges size, which may be negative, to the identity of a session.
func (t *store) addSize(sessionIndex sessionSlot, size int) {
	identity := t.sessions.get(sessionIndex).identity
	t.sizesByIdentity.addSize(identity, size)
	t.capacity.sizesByIdentity.addSize(identity, size)
	t.addTotalSize(size)
}

func (t *store) addTotalSize(size int) {
	t.size += size
	t.capacity.size += size
}

func (t *store) getSessionSize(record *session) int {
	return sessionOverhead + countBytes(t.cells.pages, record.label)
}

func (t *store) getFreeLockSize(record *lock) int {
	return lockOverhead + int(record.name.size) + countBytes(t.cells.pages, record.name.overflow)
}

func (t *store) getGrantSize(record *lock) int {
	return t.getFreeLockSize(record) + countBytes(t.cells.pages, record.value)
}

// getWaiterSize also covers the waiter's lock, which may have no holder.
func (t *store) getWaiterSize(record *waiter) int {
	return 2*t.getFreeLockSize(t.locks.get(record.lock)) + countBytes(t.cells.pages, record.value) + countBytes(t.cells.pages, record.allNames)
}

// checkCapacity rejects the request if the table may not grow or issue a token.
//
// RESOURCE_EXHAUSTED promises no effect. A rejected attach records no request ID, so a
// delayed duplicate of it could still succeed, and it gets UNAVAILABLE.
func (t *rules) checkCapacity(c *command) bool {
	switch size, maxSize := t.capacity.size, t.capacity.maxSize; {
	case t.isOutOfTokens():
		c.reject(meridianv1.Status_STATUS_UNAVAILABLE, "namespace %s has used the tokens of epoch %d, and needs the global group to open the next",
			c.request.Namespace, t.namespace.Epoch)
	case size >= maxSize:
		c.reject(meridianv1.Status_STATUS_UNAVAILABLE, "the group of namespace %s has reached its limit of %d bytes of sessions, locks and waiters",
			c.request.Namespace, maxSize)
	case c.version >= groupShareVersion:
		return size < t.capacity.getIdentityShare() || t.checkIdentityShare(c)
	case size >= maxSize/4*3 && t.sizesByIdentity.flush()[c.identity] >= maxSize/reserveShareDivisor:
		c.reject(meridianv1.Status_STATUS_UNAVAILABLE,
			"the identity's sessions, locks and waiters in namespace %s (%d bytes) must be below %d bytes while its group is over 75%% full",
			c.request.Namespace, t.sizesByIdentity.flush()[c.identity], maxSize/reserveShareDivisor)
	default:
		return true
	}
	return false
}

// checkIdentityShare lets sessions attach slightly beyond the share, so that the answer
// to their first acquire can be RESOURCE_EXHAUSTED.
func (t *rules) checkIdentityShare(c *command) bool {
	size, share := t.capacity.sizesByIdentity.flush()[c.identity], t.capacity.getIdentityShare()
	limit, status := share, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED
	if t.findSession(c.request.SessionId) == 0 || protocol.HasPriority(c.request.Operation) {
		limit, status = share+share/shareFactor, meridianv1.Status_STATUS_UNAVAILABLE
	}
	if size >= limit {
		c.reject(status, "the identity's sessions, locks and waiters in the group of namespace %s (%d bytes) have reached its share (%d bytes, %d times the free space)",
			c.request.Namespace, size, share, shareFactor)
	}
	return size < limit
}
