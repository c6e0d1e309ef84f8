package lockstore

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
)

// FindSession returns the session with id, even if it has ended, or 0.
func (t *Store) FindSession(id uint64) SessionSlot {
	if t.LikelySession != 0 && id != 0 && t.Sessions.Get(t.LikelySession).ID == id {
		return t.LikelySession
	}
	return t.SessionIndex.find(
		HashSessionID(id),
		func(index SessionSlot) bool { return t.Sessions.Get(index).ID == id },
	)
}

// FindLiveSession returns 0 if that incarnation has ended.
func (t *Store) FindLiveSession(id, incarnation uint64) SessionSlot {
	index := t.FindSession(id)
	if index == 0 || t.Sessions.Get(index).Incarnation != incarnation || t.Sessions.Get(index).HasEnded {
		return 0
	}
	return index
}

// CreateSession requires that no session has id.
func (t *Store) CreateSession(id uint64, identity protocol.IdentityID, label string) SessionSlot {
	index, record := t.Sessions.Allocate()
	record.ID, record.Identity, record.Label = id, identity, StoreBytes(&t.Cells, label)
	t.addSize(index, t.getSessionSize(record))
	t.SessionIndex.insert(HashSessionID(id), index)
	return index
}

// DeleteSession requires that the session has no locks and no waiters.
func (t *Store) DeleteSession(index SessionSlot) {
	t.ReportSessionChange(index)
	t.clearUsedIDs(index)
	t.ReplaceSessionBytes(index, &t.Sessions.Edit(index).SkippedTurns, nil)
	t.ReplaceSessionBytes(index, &t.Sessions.Edit(index).IdentityName, nil)
	record := t.Sessions.Get(index)
	if record.LockCount+record.WaiterCount != 0 {
		invariant.Failf(
			"session %016x is deleted with %d locks and %d waiters",
			record.ID,
			record.LockCount,
			record.WaiterCount,
		)
	}
	delete(t.grantIndex, index)
	t.SessionIndex.remove(HashSessionID(record.ID), index)
	t.addSize(index, -t.getSessionSize(record))
	freeBytes(&t.Cells, record.Label)
	t.Sessions.Free(index)
}

// ReplaceSessionBytes stores data in field, which is part of the session's record.
func (t *Store) ReplaceSessionBytes(index SessionSlot, field *CellSlot, data []byte) {
	t.addSize(index, len(data)-countBytes(t.Cells.Pages, *field))
	freeBytes(&t.Cells, *field)
	*field = StoreBytes(&t.Cells, data)
}

// GetLabel returns a copy of the session's label.
func (t *Store) GetLabel(record *Session) string {
	return string(AppendBytes(nil, t.Cells.Pages, record.Label))
}

// GetIdentityName returns a copy of the name of the session's identity.
func (t *Store) GetIdentityName(record *Session) string {
	return string(AppendBytes(nil, t.Cells.Pages, record.IdentityName))
}

// HasEndedSessions reports whether any session awaits its reclaim.
func (t *Store) HasEndedSessions() bool { return len(t.UrgentSessions)+len(t.RemainingSessions) > 0 }

// EndSession frees the session's locks for every reader, and queues its records for their reclaim.
func (t *Store) EndSession(index SessionSlot) {
	t.AdvanceRevision()
	t.markEnded(index)
	t.UrgentSessions = append(t.UrgentSessions, index)
	t.ReportSessionChange(index)
	t.OnSessionEnd(index)
}

// LeadsElection reports whether the session holds a lock that has a value.
func (t *Store) LeadsElection(sessionIndex SessionSlot) bool {
	first := t.Sessions.Get(sessionIndex).UrgentLocks
	return first != 0 && t.Locks.Get(first).Value != 0
}

// IterateSessionWaiters has an order that differs between replicas, because a snapshot does not keep it.
func (t *Store) IterateSessionWaiters(sessionIndex SessionSlot) iter.Seq[WaiterSlot] {
	return IterateList(
		t.Sessions.Get(sessionIndex).Waiters,
		func(index WaiterSlot) WaiterSlot { return t.Waiters.Get(index).sessionLinks.Next },
	)
}

// ListSessionWaiters returns the selected waiters in the order of their revisions.
func (t *Store) ListSessionWaiters(sessionIndex SessionSlot, isSelected func(WaiterSlot) bool) (indexes []WaiterSlot) {
	for index := range t.IterateSessionWaiters(sessionIndex) {
		if isSelected(index) {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(
		indexes,
		func(a, b WaiterSlot) int { return cmp.Compare(t.Waiters.Get(a).Revision, t.Waiters.Get(b).Revision) },
	)
	return indexes
}

// HasSessionWaiter reports whether the session has a selected waiter.
func (t *Store) HasSessionWaiter(sessionIndex SessionSlot, isSelected func(WaiterSlot) bool) bool {
	for index := range t.IterateSessionWaiters(sessionIndex) {
		if isSelected(index) {
			return true
		}
	}
	return false
}
