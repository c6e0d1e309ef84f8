package lockstore

// A long queue has an index, which finds a position or a label in logarithmic time. It is derived from the
// records, and is in no snapshot. A search has the same result with and without it.

import (
	"cmp"
	"hash/maphash"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// A lock gets an index at indexedWaiterCount waiters, and loses it below minIndexedWaiterCount.
	indexedWaiterCount    = 64
	minIndexedWaiterCount = 16
	// firstPromotedRank is the middle of the ranks below every revision.
	firstPromotedRank = math.MinInt64 / 2
)

// queueEntry is a queued or offered waiter.
type queueEntry struct {
	// rank has the order of the queue. It is the waiter's revision, or negative if the waiter is promoted.
	rank int64
	// labelHash is 0 in the entry that each waiter has. One that may be a successor has a second entry, with that of its label.
	labelHash uint32
	waiter    WaiterSlot
}

func (e queueEntry) precedesEntry(other queueEntry) bool {
	return e.labelHash < other.labelHash || e.labelHash == other.labelHash && e.rank < other.rank
}

type queueIndex struct {
	entries *btree.BTreeG[queueEntry]
	// The promotedRanks are from lowestRank to highestRank.
	promotedRanks           map[WaiterSlot]int64
	lowestRank, highestRank int64
}

// hashLabel is never 0.
func hashLabel(label []byte) uint32 { return uint32(maphash.Bytes(hashSeed, label)) | 1 }

// mayBeSuccessor reports whether a release may name the waiter, given the state and the label of its session.
func (w *Waiter) mayBeSuccessor() bool { return w.AllNames == 0 && w.Mode == protocol.ModeExclusive }

// findQueueIndex returns nil if the lock has none.
func (t *Store) findQueueIndex(lockIndex LockSlot) *queueIndex {
	if t.Locks.Get(lockIndex).WaiterCount < minIndexedWaiterCount {
		return nil
	}
	return t.queueIndexes[lockIndex]
}

// ensureQueueIndex returns nil for a short queue, and for the records of a format before 6, whose queues have another order.
func (t *Store) ensureQueueIndex(lockIndex LockSlot) *queueIndex {
	if existing := t.findQueueIndex(lockIndex); existing != nil || t.Locks.Get(lockIndex).WaiterCount < indexedWaiterCount || !t.HasHeader {
		return existing
	}
	created := &queueIndex{
		btree.NewBTreeGOptions(queueEntry.precedesEntry, btree.Options{NoLocks: true}), map[WaiterSlot]int64{}, firstPromotedRank, firstPromotedRank,
	}
	for index := range t.IterateLockQueue(lockIndex) {
		t.addQueueEntries(created, index)
	}
	if t.queueIndexes == nil {
		t.queueIndexes = map[LockSlot]*queueIndex{}
	}
	t.queueIndexes[lockIndex] = created
	return created
}

// iterateQueueEntries yields the entries of a waiter that has its rank.
func (t *Store) iterateQueueEntries(queue *queueIndex, index WaiterSlot) iter.Seq[queueEntry] {
	return func(yield func(queueEntry) bool) {
		record := t.Waiters.Get(index)
		entry := queueEntry{rank: int64(record.Revision), waiter: index}
		if record.IsPromoted {
			entry.rank = queue.promotedRanks[index]
		}
		if label := t.Sessions.Get(record.Session).Label; yield(entry) && label != 0 && record.mayBeSuccessor() {
			t.labelBuffer = AppendBytes(t.labelBuffer[:0], t.Cells.Pages, label)
			entry.labelHash = hashLabel(t.labelBuffer)
			yield(entry)
		}
	}
}

// addQueueEntries requires that a promoted waiter is the first of its queue, or follows the indexed promoted ones.
func (t *Store) addQueueEntries(queue *queueIndex, index WaiterSlot) {
	switch record := t.Waiters.Get(index); {
	case !record.IsPromoted:
	case t.Locks.Get(record.Lock).Waiters == index:
		queue.lowestRank--
		queue.promotedRanks[index] = queue.lowestRank
	default:
		queue.highestRank++
		queue.promotedRanks[index] = queue.highestRank
	}
	for entry := range t.iterateQueueEntries(queue, index) {
		queue.entries.Set(entry)
	}
}

// InsertIntoQueue puts a waiter that is in no list ahead of successor, or at the end of its queue if that is 0.
// Its IsPromoted must not change until RemoveFromQueue.
func (t *Store) InsertIntoQueue(index, successor WaiterSlot) {
	lockIndex := t.Waiters.Get(index).Lock
	queue := t.ensureQueueIndex(lockIndex)
	if first := &t.EditLock(lockIndex).Waiters; successor == 0 {
		t.QueueList.PushBack(first, index)
	} else {
		t.QueueList.InsertBefore(first, index, successor)
	}
	if queue != nil {
		t.addQueueEntries(queue, index)
	}
}

// RemoveFromQueue leaves a queued or offered waiter in no list.
func (t *Store) RemoveFromQueue(index WaiterSlot) {
	lockIndex := t.Waiters.Get(index).Lock
	if queue := t.findQueueIndex(lockIndex); queue != nil {
		for entry := range t.iterateQueueEntries(queue, index) {
			queue.entries.Delete(entry)
		}
		delete(queue.promotedRanks, index)
	}
	t.QueueList.Remove(&t.EditLock(lockIndex).Waiters, index)
}

// iterateWaiters yields the waiters with labelHash, from minRank on.
func (q *queueIndex) iterateWaiters(labelHash uint32, minRank int64) iter.Seq[WaiterSlot] {
	return func(yield func(WaiterSlot) bool) {
		q.entries.Ascend(queueEntry{rank: minRank, labelHash: labelHash}, func(entry queueEntry) bool {
			return entry.labelHash == labelHash && yield(entry.waiter)
		})
	}
}

// FindLaterWaiter returns the first waiter of a lock's queue that is not promoted and has arrived after revision, or 0.
func (t *Store) FindLaterWaiter(lockIndex LockSlot, revision protocol.Token) WaiterSlot {
	waiters := t.IterateLockQueue(lockIndex)
	if queue := t.ensureQueueIndex(lockIndex); queue != nil {
		waiters = queue.iterateWaiters(0, int64(revision))
	}
	for index := range waiters {
		if record := t.Waiters.Get(index); !record.IsPromoted && record.Revision > revision {
			return index
		}
	}
	return 0
}

// IterateLabeledWaiters yields, in the order of a lock's queue, its exclusive acquisitions of that lock alone whose
// sessions have label, which is not empty.
func (t *Store) IterateLabeledWaiters(lockIndex LockSlot, label string) iter.Seq[WaiterSlot] {
	return func(yield func(WaiterSlot) bool) {
		waiters := t.IterateLockQueue(lockIndex)
		if queue := t.ensureQueueIndex(lockIndex); queue != nil {
			waiters = queue.iterateWaiters(hashLabel([]byte(label)), math.MinInt64)
		}
		for index := range waiters {
			record := t.Waiters.Get(index)
			if record.mayBeSuccessor() && EqualsBytes(t.Cells.Pages, t.Sessions.Get(record.Session).Label, label) && !yield(index) {
				return
			}
		}
	}
}

// IsQueueIndexConsistent compares the index of a lock with its queue. Only tests call it.
func (t *Store) IsQueueIndexConsistent(lockIndex LockSlot) bool {
	queue := t.queueIndexes[lockIndex]
	if queue == nil {
		return true
	}
	var expected []queueEntry
	for index := range t.IterateLockQueue(lockIndex) {
		expected = slices.AppendSeq(expected, t.iterateQueueEntries(queue, index))
	}
	slices.SortStableFunc(expected, func(a, b queueEntry) int { return cmp.Compare(a.labelHash, b.labelHash) })
	return queue == t.findQueueIndex(lockIndex) && slices.Equal(expected, queue.entries.Items())
}
