package lockstore

import (
	"iter"
	"slices"
	"strings"
)

// IterateQueue yields one list of a lock's waiters.
func IterateQueue(waiters Pages[Waiter], first WaiterSlot) iter.Seq[WaiterSlot] {
	return IterateList(first, func(index WaiterSlot) WaiterSlot { return waiters.Get(index).QueueLinks.Next })
}

// GatewayIndex stands for the name of a gateway. 0 is unknown.
type GatewayIndex uint32

// InternGateway returns the index of name in t.gateways.
func (t *Store) InternGateway(name string) GatewayIndex {
	index := slices.Index(t.Gateways, name)
	if index < 0 {
		index, t.Gateways = len(t.Gateways), append(t.Gateways, strings.Clone(name))
	}
	return GatewayIndex(index)
}

// IterateLockQueue yields the queued and offered waiters of a lock, in order.
func (t *Store) IterateLockQueue(index LockSlot) iter.Seq[WaiterSlot] {
	return IterateQueue(t.Waiters.Pages, t.Locks.Get(index).Waiters)
}

// FindWaiter accepts a key whose lock is 0.
func (t *Store) FindWaiter(key WaiterKey) WaiterSlot {
	if key.Lock == 0 || t.Locks.Get(key.Lock).WaiterCount == 0 {
		return 0
	}
	return t.waiterIndex.find(
		hashWaiterKey(key),
		func(index WaiterSlot) bool { return t.Waiters.Get(index).WaiterKey == key },
	)
}

// CreateWaiter appends a copy of template, with value and AllNames, to the list for its state.
func (t *Store) CreateWaiter(template Waiter, value []byte, allNames string) WaiterSlot {
	return t.createWaiter(template, value, allNames, func(index WaiterSlot) {
		if template.State == StateSuspended {
			t.QueueList.PushBack(&t.EditLock(template.Lock).Suspended, index)
		} else {
			t.InsertIntoQueue(index, 0)
		}
	})
}

func (t *Store) createWaiter(template Waiter, value []byte, allNames string, insertIntoList func(WaiterSlot)) WaiterSlot {
	index, record := t.Waiters.Allocate()
	*record = template
	record.value, record.AllNames = StoreBytes(&t.Cells, value), StoreBytes(&t.Cells, allNames)
	t.waiterIndex.insert(hashWaiterKey(record.WaiterKey), index)
	awaited, owner := t.EditLock(record.Lock), t.Sessions.Edit(record.Session)
	insertIntoList(index)
	t.sessionWaiterList.PushBack(&owner.Waiters, index)
	t.countWaiter(index, 1)
	awaited.WaiterCount++
	owner.WaiterCount++
	t.countSingleUseWaiter(record, 1)
	t.addSize(record.Session, t.getWaiterSize(record))
	t.reportWaiterChange(record.WaiterKey)
	return index
}

// EditWaiter also marks the waiter's lock as changed, for the second part of a move.
func (t *Store) EditWaiter(index WaiterSlot) *Waiter {
	record := t.Waiters.Edit(index)
	t.EditLock(record.Lock)
	t.reportWaiterChange(record.WaiterKey)
	return record
}

// SetSender records the last ACQUIRE of a waiter.
func (t *Store) SetSender(index WaiterSlot, last Sender) {
	record := t.EditWaiter(index)
	t.addSize(record.Session, t.getSenderSize(last)-t.getSenderSize(record.Sender))
	t.countSingleUseWaiter(record, -1)
	record.Sender = last
	t.countSingleUseWaiter(record, 1)
}

func (t *Store) countSingleUseWaiter(record *Waiter, delta int32) {
	if record.IsSingleUse {
		t.Sessions.Edit(record.Session).SingleUseWaiterCount += delta
	}
}

// DeleteWaiter leaves the lock's record, even if that has become empty.
func (t *Store) DeleteWaiter(index WaiterSlot) {
	record := *t.Waiters.Get(index)
	t.reportWaiterChange(record.WaiterKey)
	t.countWaiter(index, -1)
	t.waiterIndex.remove(hashWaiterKey(record.WaiterKey), index)
	awaited, owner := t.EditLock(record.Lock), t.Sessions.Edit(record.Session)
	if record.State == StateSuspended {
		t.QueueList.Remove(&awaited.Suspended, index)
	} else {
		t.RemoveFromQueue(index)
	}
	if record.AllNames != 0 {
		t.unlinkSiblings(index)
	}
	t.sessionWaiterList.Remove(&owner.Waiters, index)
	if awaited.WaiterCount--; awaited.WaiterCount == minIndexedWaiterCount-1 {
		delete(t.queueIndexes, record.Lock)
	}
	owner.WaiterCount--
	t.countSingleUseWaiter(&record, -1)
	t.addSize(record.Session, -t.getWaiterSize(&record))
	freeBytes(&t.Cells, record.value)
	freeBytes(&t.Cells, record.AllNames)
	t.Waiters.Free(index)
}

// TakeWaiter deletes a waiter, and returns its value, which the caller then owns.
func (t *Store) TakeWaiter(index WaiterSlot) (value CellSlot) {
	record := t.Waiters.Edit(index)
	value, record.value = record.value, 0
	t.addSize(record.Session, -countBytes(t.Cells.Pages, value))
	t.DeleteWaiter(index)
	return value
}
