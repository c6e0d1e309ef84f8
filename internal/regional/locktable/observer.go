package locktable

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// GrantObserver learns of each start and end of a grant, at the revision of that event, while its record has the holder.
// It must not change the table.
type GrantObserver interface {
	ObserveStart(index lockstore.LockSlot)
	ObserveEnd(index lockstore.LockSlot, cause meridianv1.EndCause)
}

// ContentionObserver learns of grants, waits and rejected tries. It must not change the table.
type ContentionObserver interface {
	// ObserveHoldStart and ObserveHoldEnd are called while the grant's record has the holder.
	ObserveHoldStart(index lockstore.LockSlot)
	ObserveHoldEnd(index lockstore.LockSlot)
	// ObserveWaitStart follows the arrival of a waiting acquisition, under the current revision.
	ObserveWaitStart()
	// ObserveWaitEnd precedes the grant or the removal of a waiter.
	ObserveWaitEnd(index lockstore.WaiterSlot)
	// ObserveRejection reports a lock that was not free for an acquisition that does not wait.
	ObserveRejection(sessionIndex lockstore.SessionSlot, index lockstore.LockSlot)
}

func (t *Table) reportWaitEnd(a Acquisition) {
	if t.Durations != nil {
		t.Durations.Waits.addAge(t.Waiters.Get(a[0]).StartAge.GetTimeUntil(t.Age), t.Durations.Drift)
	}
	if t.ContentionObserver != nil {
		for _, index := range a {
			t.ContentionObserver.ObserveWaitEnd(index)
		}
	}
}

func (t *Table) reportHoldEnd(index lockstore.LockSlot) {
	if t.Durations != nil {
		t.Durations.Holds.addAge(t.Locks.Get(index).StartAge.GetTimeUntil(t.Age), t.Durations.Drift)
	}
	if t.ContentionObserver != nil {
		t.ContentionObserver.ObserveHoldEnd(index)
	}
}

// reportRejection reports those of t.lockSlots that do not admit mode.
func (t *Table) reportRejection(sessionIndex lockstore.SessionSlot, mode protocol.Mode) {
	if t.ContentionObserver != nil {
		for _, index := range t.lockSlots {
			if index != 0 && !t.admitsNewcomer(index, mode) {
				t.ContentionObserver.ObserveRejection(sessionIndex, index)
			}
		}
	}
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
