package legacytable

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// Before groupShareVersion, the last quarter of a group was reserved for identities with less than
// 1/reserveShareDivisor of the group in the request's namespace.
const (
	groupShareVersion   = 3
	reserveShareDivisor = 128
)

// checkCapacity rejects the request if the table may not grow or issue a token.
func (t *Table) checkCapacity(c *Command) bool {
	failure := t.CheckGroupCapacity()
	switch size, maxSize := t.Capacity.Size, t.Capacity.MaxSize; {
	case failure != nil:
	case c.Version >= groupShareVersion:
		hasMargin := t.FindSession(c.Request.SessionId) == 0 || protocol.HasPriority(c.Request.Operation)
		failure = t.CheckIdentityShare(c.Identity, hasMargin)
	case size >= maxSize/4*3 && t.SizesByIdentity.Flush()[c.Identity] >= maxSize/reserveShareDivisor:
		failure = lockstore.NewRejection(
			meridianv1.Status_STATUS_UNAVAILABLE,
			"the identity's sessions, locks and waiters in namespace %s (%d bytes) "+
				"must be below %d bytes while its group is over 75%% full",
			c.Request.Namespace,
			t.SizesByIdentity.Flush()[c.Identity],
			maxSize/reserveShareDivisor,
		)
	}
	if failure != nil {
		c.setRejection(failure)
	}
	return failure == nil
}
