package lockstate

// Without a global majority, a lost secondary is not replaced, and no acknowledgement shortens the list of changes.
// Two limits bound that list. After a long stall, a logged command stops the table's new remote acquisitions.
// Other commands still make changes, so each replica also drops a list that is too large. The list is not
// replicated state: without it, a leader sends a whole copy, and delays every output until that is acknowledged.

import (
	"cmp"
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
)

func (s *State) applyStalledCopies(copies []*peerpb.CopyReply) {
	for _, stalled := range copies {
		if k := s.findTracker(stalled); k != nil && s.version >= stalledCopyVersion && k.loggedIndex < k.changedIndex {
			k.isStalled = true
		}
	}
}

// isBlockedByStalledCopy reports whether c starts a remote acquisition whose answer the owner could not send. Guard STALLED_COPY_BLOCKS.
func (t *Table) isBlockedByStalledCopy(c *call) bool {
	if t.tracker == nil || !t.tracker.isStalled || c.request.Operation != meridianv1.Operation_OPERATION_ACQUIRE || c.request.ExistingOnly {
		return false
	}
	index := t.FindSession(c.request.SessionId)
	if index == 0 {
		return c.isRemote
	}
	return t.IsRemote(index) &&
		t.current.records.FindWaiter(lockstore.WaiterKey{Session: index, Lock: t.FindLock(c.request.Name), AcquireID: c.getAcquireID()}) == 0
}

func (c *latestChange) estimateSize() int { return listedChangeOverhead + len(c.name) }

func (k *changeTracker) estimateSize() int {
	if k.stream == nil {
		return k.listedSize
	}
	return k.listedSize + k.stream.changes.size + listedChangeOverhead*len(k.stream.changes.chunks)
}

// limitListedChanges follows each entry. Above maxSize, it removes superseded changes, and then the largest lists until half of that is left.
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
	for ; totalSize > maxSize/2; trackers = trackers[1:] {
		totalSize -= trackers[0].estimateSize()
		trackers[0].dropChanges()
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

// dropChanges leaves the tracker as after a snapshot, except that a whole copy in transit continues.
func (k *changeTracker) dropChanges() {
	k.unlistedIndex, k.unknownIndex = k.changedIndex, k.changedIndex // Guard DROP_MARKS_UNLISTED.
	k.changes, k.listedSize, k.byName, k.bySessionID = nil, 0, map[string]*latestChange{}, map[uint64]*latestChange{}
	k.byWaiter = nil
	if stream := k.stream; stream != nil {
		if stream.changes, stream.encodedIndex = (chunkQueue{}), 0; stream.whole != nil {
			stream.encodedIndex = stream.whole.index
		}
	}
	k.table.markCopying()
}
