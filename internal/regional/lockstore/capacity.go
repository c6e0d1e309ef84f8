package lockstore

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// A record's size is an upper bound on its bytes in a snapshot. It depends only
// on the record's content, so a restored replica rejects the same requests.
const (
	sessionOverhead = 112
	lockOverhead    = 48
	holdSize        = 48
	senderOverhead  = 40
	// tombstoneSize covers a tombstone's memory too, because only the shares limit their number.
	tombstoneSize          = 48
	anonymousTombstoneSize = 16

	// An identity may grow until it has shareFactor times the bytes that are free, over all
	// of the group's namespaces. So one alone can use three quarters of the group, and each
	// leaves a quarter of what the others have left (Choudhury and Hahne's dynamic threshold).
	shareFactor = 3

	// SequenceReserve is kept for releases and for grants to queued waiters.
	SequenceReserve = 1 << 32
)

// GroupCapacity is shared by a group's tables, including those being imported.
type GroupCapacity struct {
	Size, MaxSize int
	// SizesByIdentity sums those of the tables.
	SizesByIdentity IdentitySizes
}

// GetIdentityShare returns the size to which one identity may grow.
func (c *GroupCapacity) GetIdentityShare() int { return shareFactor * max(c.MaxSize-c.Size, 0) }

// AddSize charges size, which may be negative, to the identity of a session.
func (t *Store) addSize(sessionIndex SessionSlot, size int) {
	t.addIdentitySize(t.Sessions.Get(sessionIndex).Identity, size)
}

func (t *Store) addIdentitySize(identity protocol.IdentityID, size int) {
	t.SizesByIdentity.AddSize(identity, size)
	t.Capacity.SizesByIdentity.AddSize(identity, size)
	t.addTotalSize(size)
}

func (t *Store) addTotalSize(size int) {
	t.Size += size
	t.Capacity.Size += size
}

func (t *Store) getSessionSize(record *Session) int {
	return sessionOverhead + countBytes(t.Cells.Pages, record.Label)
}

func (t *Store) getFreeLockSize(record *Lock) int {
	return lockOverhead + int(record.Name.Size) + countBytes(t.Cells.Pages, record.Name.overflow)
}

func (t *Store) getGrantSize(record *Lock) int {
	return t.getFreeLockSize(record) + countBytes(t.Cells.Pages, record.Value)
}

// getWaiterSize also covers the waiter's lock, which may have no holder.
func (t *Store) getWaiterSize(record *Waiter) int {
	return 2*t.getFreeLockSize(t.Locks.Get(record.Lock)) + t.getSenderSize(record.Sender) +
		countBytes(t.Cells.Pages, record.value) + countBytes(t.Cells.Pages, record.AllNames)
}

// getSenderSize is 0 before format 6.
func (t *Store) getSenderSize(last Sender) int {
	if last.Gateway == 0 {
		return 0
	}
	return senderOverhead + len(t.Gateways[last.Gateway])
}

// RejectForTokens returns the answer of a table that may issue no token.
func (t *Store) RejectForTokens() *Rejection {
	return NewRejection(meridianv1.Status_STATUS_UNAVAILABLE,
		"namespace %s has used the tokens of epoch %d, and needs the global group to open the next",
		t.Namespace.Name, t.Namespace.Epoch)
}

// CheckGroupCapacity returns a rejection if no table of the group may grow, or this one may issue no token.
//
// RESOURCE_EXHAUSTED promises no effect. A rejected attach records no request ID, so a
// delayed duplicate of it could still succeed, and it gets UNAVAILABLE.
func (t *Store) CheckGroupCapacity() *Rejection {
	switch {
	case t.isOutOfTokens():
		return t.RejectForTokens()
	case t.Capacity.Size >= t.Capacity.MaxSize:
		return NewRejection(meridianv1.Status_STATUS_UNAVAILABLE,
			"the group of namespace %s has reached its limit of %d bytes of sessions, locks and waiters",
			t.Namespace.Name, t.Capacity.MaxSize)
	default:
		return nil
	}
}

// CheckIdentityShare returns a rejection if identity may not grow. With hasMargin it may grow slightly beyond its
// share. A session attaches with that margin, so that the answer to its first acquire can be RESOURCE_EXHAUSTED.
func (t *Store) CheckIdentityShare(identity protocol.IdentityID, hasMargin bool) *Rejection {
	share := t.Capacity.GetIdentityShare()
	if t.Capacity.Size < share {
		return nil
	}
	size := t.Capacity.SizesByIdentity.Flush()[identity]
	limit, status := share, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED
	if hasMargin {
		limit, status = share+share/shareFactor, meridianv1.Status_STATUS_UNAVAILABLE
	}
	if size < limit {
		return nil
	}
	return NewRejection(status, "the identity's sessions, locks and waiters in the group of namespace %s (%d bytes) "+
		"have reached its share (%d bytes, %d times the free space)", t.Namespace.Name, size, share, shareFactor)
}
