package lockstore

// A chunk removes every changed waiter from the copy, and then inserts those that still exist, each behind the remote
// waiter that precedes it. The other waiters have kept their order since the chunk's base, because each move of a
// waiter is a change of it. So the result is the same for every state of the copy from that base on.

import (
	"fmt"
	"iter"

	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// WaiterName identifies a waiter in any replica's table or copy.
type WaiterName struct {
	LockName             string
	SessionID, AcquireID uint64
}

func (t *Store) findNamedWaiter(name WaiterName) WaiterSlot {
	return t.FindWaiter(WaiterKey{t.FindSession(name.SessionID), t.FindLock(name.LockName), name.AcquireID})
}

// getWaiterList returns the head of the lock's list for waiters in state.
func (l *Lock) getWaiterList(state State) *WaiterSlot {
	if state == StateSuspended {
		return &l.Suspended
	}
	return &l.Waiters
}

// findRemotePredecessor returns 0 for the first remote waiter of its list. It visits the local waiters between the two.
func (t *Store) findRemotePredecessor(index WaiterSlot) WaiterSlot {
	record := t.Waiters.Get(index)
	for first := *t.Locks.Get(record.Lock).getWaiterList(record.State); index != first; {
		if index = t.Waiters.Get(index).QueueLinks.Previous; t.IsRemote(t.Waiters.Get(index).Session) {
			return index
		}
	}
	return 0
}

// iterateInsertions yields the existing waiters among names with their predecessors, each after a predecessor that is among them.
func (t *Store) iterateInsertions(names []WaiterName) iter.Seq2[WaiterSlot, WaiterSlot] {
	return func(yield func(index, predecessor WaiterSlot) bool) {
		var indexes []WaiterSlot
		predecessors, successors := map[WaiterSlot]WaiterSlot{}, map[WaiterSlot]WaiterSlot{}
		for _, name := range names {
			if index := t.findNamedWaiter(name); index != 0 && t.IsRemote(t.Waiters.Get(index).Session) {
				predecessor := t.findRemotePredecessor(index)
				indexes, predecessors[index], successors[predecessor] = append(indexes, index), predecessor, index
			}
		}
		for _, index := range indexes {
			if _, isChanged := predecessors[predecessors[index]]; isChanged { // Guard COPY_WAITER_ORDER.
				continue
			}
			for ; index != 0; index = successors[index] {
				if !yield(index, predecessors[index]) {
					return
				}
			}
		}
	}
}

func (t *Store) writeInsertedWaiter(e *TableEncoder, writer *RecordWriter, index, predecessor WaiterSlot) {
	record := t.Waiters.Get(index)
	inserted := &statepb.InsertedWaiter{Waiter: e.encodeWaiter(t.GetLockName(record.Lock), record)}
	if predecessor != 0 {
		key := t.Waiters.Get(predecessor).WaiterKey
		inserted.PredecessorSessionId, inserted.PredecessorAcquireId = t.Sessions.Get(key.Session).ID, key.AcquireID
	}
	writer.WriteRecord(&statepb.Record{InsertedWaiter: inserted})
}

// unloadWaiter leaves the lock, which the chunk clears next.
func (t *Store) unloadWaiter(encoded *statepb.Waiter) {
	if index := t.findNamedWaiter(WaiterName{string(encoded.Name), encoded.SessionId, encoded.AcquireId}); index != 0 {
		t.DeleteWaiter(index)
	}
}

func (t *Store) loadInsertedWaiter(encoded *statepb.InsertedWaiter) error {
	name := string(encoded.Waiter.GetName())
	if name == "" {
		return fmt.Errorf("inserted waiter of session %016x has no lock name", encoded.Waiter.GetSessionId())
	}
	if t.FindLock(name) == 0 {
		t.CreateLock(name)
	}
	template, err := t.decodeWaiter(encoded.Waiter)
	if err != nil {
		return err
	}
	predecessor := t.findNamedWaiter(WaiterName{name, encoded.PredecessorSessionId, encoded.PredecessorAcquireId})
	if encoded.PredecessorSessionId != 0 &&
		(predecessor == 0 || (t.Waiters.Get(predecessor).State == StateSuspended) != (template.State == StateSuspended)) {
		return fmt.Errorf("waiter for %q follows one of session %016x, which is not in its list", name, encoded.PredecessorSessionId)
	}
	// The index cannot rank a waiter between two promoted ones. The first search after the activation rebuilds it.
	delete(t.queueIndexes, template.Lock)
	t.createWaiter(template, encoded.Waiter.Value, string(encoded.Waiter.AllNames), func(index WaiterSlot) {
		t.QueueList.InsertAfter(t.EditLock(template.Lock).getWaiterList(template.State), index, predecessor)
	})
	return nil
}
