package lockstate

// Without a global majority, a lost secondary is not replaced, and no acknowledgement shortens the list of changes.
// Two limits bound that list. After a long stall, a logged command stops the table's new remote sessions and acquisitions.
// Other commands still make changes, so each replica also drops changes from a list that is too large. The list is not
// replicated state: without all of it, a leader sends a whole copy. A key for each dropped record still limits the delays to those records.

import (
	"cmp"
	"hash/fnv"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// stalledCopyVersion is the first format version with CopyReplyList.stalled_copies.
	stalledCopyVersion = 7
	// copyStallTimeout is well beyond the replacement of a secondary.
	copyStallTimeout = 2 * maxDelay
	// maxListedSize bounds a replica's lists and queued chunks, with listedChangeOverhead for each change and chunk.
	maxListedSize        = 256 << 20
	listedChangeOverhead = 160
	// checksPerListedSize is how often limitListedChanges checks while the lists grow by its limit.
	checksPerListedSize = 16
	// maxDroppedCount bounds the changes that one entry drops, to about 10 ms.
	maxDroppedCount = 1 << 14
)

func (s *State) applyStalledCopies(copies []*peerpb.CopyReply) {
	for _, stalled := range copies {
		if k := s.findTracker(stalled); k != nil && s.version >= stalledCopyVersion && k.loggedIndex < k.changedIndex {
			k.isStalled = true
		}
	}
}

// isBlockedByStalledCopy reports whether c starts a remote session or acquisition whose answer the owner could not send. Guard STALLED_COPY_BLOCKS.
func (t *Table) isBlockedByStalledCopy(c *call) bool {
	if t.tracker == nil || !t.tracker.isStalled {
		return false
	}
	startsAcquisition := c.request.Operation == meridianv1.Operation_OPERATION_ACQUIRE && !c.request.ExistingOnly
	index := t.FindSession(c.request.SessionId)
	if index == 0 {
		return c.isRemote && (startsAcquisition || c.request.Attach != nil)
	}
	return startsAcquisition && t.IsRemote(index) &&
		t.current.records.FindWaiter(lockstore.WaiterKey{Session: index, Lock: t.FindLock(c.request.Name), AcquireID: c.getAcquireID()}) == 0
}

func (c *latestChange) estimateSize() int { return listedChangeOverhead + len(c.name) }

func (k *changeTracker) estimateSize() int {
	return k.listedSize + k.backlog.size + listedChangeOverhead*len(k.backlog.chunks)
}

// limitListedChanges follows each entry. Above maxSize, it removes superseded changes, and then drops the oldest of the largest lists.
func (s *State) limitListedChanges(maxSize int) {
	if s.uncheckedChangeSize < maxSize/checksPerListedSize {
		return
	}
	s.uncheckedChangeSize = 0
	s.pruneCopyingTables()
	var trackers []*changeTracker
	totalSize := 0
	for _, table := range s.copying.waiting {
		if k := table.tracker; k != nil {
			trackers, totalSize = append(trackers, k), totalSize+k.estimateSize()
		}
	}
	if totalSize <= maxSize {
		return
	}
	for _, k := range trackers {
		totalSize -= k.removeSupersededChanges()
	}
	slices.SortStableFunc(trackers, func(a, b *changeTracker) int { return cmp.Compare(b.estimateSize(), a.estimateSize()) })
	for remainingCount := maxDroppedCount; totalSize > maxSize/2; trackers = trackers[1:] {
		k := trackers[0]
		count, size := min(len(k.changes), remainingCount), k.estimateSize()
		k.dropChanges(count)
		if totalSize, remainingCount = totalSize-size+k.estimateSize(), remainingCount-count; remainingCount == 0 {
			s.uncheckedChangeSize = maxSize // The next entry checks again.
			return
		}
	}
}

func (k *changeTracker) removeSupersededChanges() (removedSize int) {
	k.changes = slices.DeleteFunc(k.changes, func(listed listedChange) bool {
		isSuperseded := listed.index != listed.change.index
		if isSuperseded {
			removedSize += listed.change.estimateSize()
		}
		return isSuperseded
	})
	k.listedSize -= removedSize
	return removedSize
}

// dropChanges drops the backlog and the first count changes. It keeps a key for each of their records that can delay an output.
// A whole copy in transit continues.
func (k *changeTracker) dropChanges(count int) {
	for change := range k.iterateVisibleChanges(count) {
		if change.kind == changeOfLock {
			k.addDroppedKey(getDroppedLockKey(change.name))
		} else {
			k.addDroppedKey(change.id)
		}
	}
	k.removeChanges(count)
	k.discardBacklog()
	k.table.markCopying()
}

// droppedRecords has a key for each lock and session with a dropped change. A collision only delays an output.
// A stall stops new remote records, so the keys are bounded by the table's size and by the changes before that.
type droppedRecords struct {
	// index is at least that of each dropped change.
	index uint64
	// keys is only appended to, so a snapshot can share it.
	keys   []uint64
	keySet map[uint64]struct{}
}

// getDroppedLockKey is part of the format of a snapshot. The key of a session is its ID.
func getDroppedLockKey(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // A hash returns no error.
	return hash.Sum64()
}

func (k *changeTracker) addDroppedKey(key uint64) {
	if k.dropped == nil {
		k.dropped = &droppedRecords{keySet: map[uint64]struct{}{}}
	}
	d := k.dropped
	d.index = k.changedIndex
	if d.keySet[key] = struct{}{}; len(d.keySet) > len(d.keys) {
		d.keys = append(d.keys, key)
	}
}

// getDependency returns 0 for a record without a dropped change.
func (d *droppedRecords) getDependency(key uint64) uint64 {
	if _, isDropped := d.keySet[key]; isDropped { // Guard DELAY_DROPPED.
		return d.index
	}
	return 0
}
