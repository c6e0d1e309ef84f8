package locktable

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// GrantObserver learns of each start and end of a grant, at the revision of that event, while its record has the holder.
// It must not change the table.
type GrantObserver interface {
	ObserveStart(index lockstore.LockSlot)
	ObserveEnd(index lockstore.LockSlot, cause meridianv1.EndCause)
}

func (t *Table) describeEnd(index lockstore.LockSlot, cause endCause) meridianv1.EndCause {
	record := t.Locks.Get(index)
	switch holder := t.Sessions.Get(record.Holder); {
	case holder.IsRevoked || record.State == lockstore.StateRevoked:
		return meridianv1.EndCause_END_CAUSE_REVOKED
	case cause == causeReleased:
		return meridianv1.EndCause_END_CAUSE_RELEASED
	case cause == causeUnused:
		return meridianv1.EndCause_END_CAUSE_CANCELED
	case holder.IsClosed:
		return meridianv1.EndCause_END_CAUSE_SESSION_CLOSED
	default:
		return meridianv1.EndCause_END_CAUSE_EXPIRED
	}
}
