package legacytable

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// ConvertRecords rewrites the records for format 6, after which t must not be used. It grants nothing and
// leaves the revision alone, so it also suits a frozen table, and gives the same result before and after a move.
func (t *Table) ConvertRecords() {
	for index := range t.Waiters.Iterate(0, t.Waiters.GetCapacity()) {
		record := t.EditWaiter(index)
		last := record.Sender
		record.IsAbandoned, last.IsSingleUse = false, t.Sessions.Get(record.Session).UsedAcquireIDs != 0
		t.SetSender(index, last)
	}
	for index, record := range t.Locks.Iterate(0, t.Locks.GetCapacity()) {
		if record.Waiters != 0 {
			t.markPromotedWaiters(index)
		}
	}
	for index := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		t.convertTentativeGrants(index)
		t.storeSkippedTurns(index, nil)
		record := t.Sessions.Edit(index)
		if record.LegacySession = (lockstore.LegacySession{}); isPlaceholder(record) && !record.HasEnded {
			t.convertPlaceholder(index)
		}
	}
	for index, record := range t.Locks.Iterate(0, t.Locks.GetCapacity()) {
		if record.IsAbandoned { // Its session has ended.
			t.EditLock(index).IsAbandoned = false
		}
	}
	for _, index := range slices.Sorted(maps.Keys(t.tentative.slotsByLock)) { // So have these.
		t.removeTentativeWaiter(index)
	}
	t.HasHeader = true
}

// markPromotedWaiters marks the waiters that were moved to the front. The others are in the order of their revisions.
func (t *Table) markPromotedWaiters(lockIndex lockstore.LockSlot) {
	isPromoted, nextRevision := false, protocol.Token(math.MaxInt64)
	for _, index := range slices.Backward(slices.Collect(t.IterateLockQueue(lockIndex))) {
		record := t.EditWaiter(index)
		isPromoted = isPromoted || record.Revision > nextRevision
		record.IsPromoted, nextRevision = isPromoted, record.Revision
	}
}

// convertTentativeGrants turns them into offers. Their arrival revisions are not stored, so their tokens replace those.
func (t *Table) convertTentativeGrants(sessionIndex lockstore.SessionSlot) {
	indexes, namesByToken := t.takeTentativeGrants(sessionIndex), map[protocol.Token][]string{}
	for _, index := range indexes {
		token := t.Locks.Get(index).Token
		namesByToken[token] = append(namesByToken[token], string(t.GetLockName(index)))
	}
	for _, index := range indexes {
		granted, allNames := *t.Locks.Get(index), ""
		if names := namesByToken[granted.Token]; len(names) > 1 {
			allNames = strings.Join(slices.Sorted(slices.Values(names)), lockstore.NameSeparator)
		}
		value := lockstore.AppendBytes(nil, t.Cells.Pages, granted.Value)
		t.ClearHolder(index)
		offer := t.CreateWaiter(lockstore.Waiter{
			WaiterKey: lockstore.WaiterKey{
				Session:   sessionIndex,
				Lock:      index,
				AcquireID: granted.AcquireID,
			},
			Revision:   granted.Token,
			State:      lockstore.StateOffered,
			IsPromoted: true,
			Sender:     lockstore.Sender{IsSingleUse: t.Sessions.Get(sessionIndex).UsedAcquireIDs != 0},
		}, value, allNames)
		t.QueueList.MoveToFront(&t.EditLock(index).Waiters, offer)
	}
}

func (t *Table) convertPlaceholder(sessionIndex lockstore.SessionSlot) {
	placeholder := *t.Sessions.Get(sessionIndex)
	for _, index := range t.ListHeldLocks(sessionIndex) {
		token := t.Locks.Get(index).Token
		t.ClearHolder(index)
		t.SetRetained(
			token,
			lockstore.Hold{
				Lock:                 index,
				ValidityMilliseconds: placeholder.TTLMilliseconds,
				Identity:             placeholder.Identity,
			},
		)
	}
	t.DeleteSession(sessionIndex)
}
