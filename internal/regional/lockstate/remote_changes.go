package lockstate

// While a table has a secondary, every replica lists its changes to remote records, until an acknowledgement covers
// them. The leader sends those records (copy_stream.go), and delays whatever depends on them (delays.go). A change is
// numbered by the index of its log entry, because a CANCEL or a FORCE_RELEASE does not advance the table's revision.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// copiedWaiterVersion is the first format version of a secondary that takes a waiter without the rest of its queue.
const copiedWaiterVersion = 7

type changeKind uint8

const (
	changeOfLock changeKind = iota
	changeOfGrant
	changeOfWaiter
	changeOfSession
	changeOfSet
	changeOfTombstones
)

// latestChange is the latest change to one record.
type latestChange struct {
	kind changeKind
	// hasEnded and isRevoked are those of a session, at that change.
	hasEnded, isRevoked bool
	// name is that of a lock or an election set. id is that of a session, the key of a tombstone, or the token of a grant.
	// A waiter has the name of its lock, the id of its session, and acquireID.
	name          string
	id, acquireID uint64
	// visibleIndex is that of the latest change that the answer to a request for the record can show.
	index, visibleIndex uint64
}

// listedChange is superseded unless index equals that of change.
type listedChange struct {
	index  uint64
	change *latestChange
}

// changeTracker implements lockstore.RemoteObserver, for one secondary ID.
type changeTracker struct {
	table       *Table
	secondaryID uint64
	// changedIndex is that of the latest change, or of the assignment. loggedIndex is the highest
	// acknowledgement in the log. Both are replicated.
	changedIndex, loggedIndex uint64
	// acknowledgedIndex is at least loggedIndex, and exceeds it on the leader.
	acknowledgedIndex uint64
	// Nothing waits for the changes up to releasedIndex. They are acknowledged, or precede the first copy.
	releasedIndex uint64
	// Only a whole copy brings the secondary up to unlistedIndex. Those changes precede the assignment, or were discarded.
	unlistedIndex uint64
	// The changes up to unknownIndex may concern any record. It is 0 if a snapshot has named them (uncopied_records.go).
	unknownIndex uint64
	// backlog has the unacknowledged chunks up to encodedIndex, and unencodedSize estimates the later changes (copy_backlog.go).
	backlog       chunkQueue
	encodedIndex  uint64
	unencodedSize int
	// dropped is nil unless unacknowledged changes were dropped from the list (copy_limits.go).
	dropped *droppedRecords
	// endedIndex is that of the latest change to a session that has ended or is revoked.
	endedIndex uint64
	// changes has the values of the maps, in the order of their indexes. Every request looks up its
	// lock and its session, and a map is several times faster with a plain key.
	changes     []listedChange
	byName      map[string]*latestChange
	bySessionID map[uint64]*latestChange
	// byWaiter is nil until a waiter changes.
	byWaiter map[lockstore.WaiterName]*latestChange
	// secondaryVersion is the secondary's format version, from its replies or their logged acknowledgements, or 0.
	secondaryVersion uint32
	// listedSize estimates the memory of changes and the maps.
	listedSize int
	// isStalled is replicated. It is set from a leader's report of a long stall until the next logged acknowledgement.
	isStalled bool
	// stream is nil until this replica sends the copy as a leader.
	stream *copyStream
}

// followSecondary follows each change of t.Namespace.
func (t *Table) followSecondary() {
	var secondaryID, previousID uint64
	if t.current != nil {
		secondaryID = t.Namespace.Secondary.GetId()
	}
	if t.tracker != nil {
		previousID = t.tracker.secondaryID
	}
	if secondaryID == previousID {
		return
	}
	if t.tracker, t.Observer = nil, nil; secondaryID != 0 {
		index := t.getContext().Index
		t.startTracker(index, 0)
		t.tracker.releasedIndex = index
	}
	t.markCopying()
}

// restoreTracker is for a table from a snapshot, which may lack its unacknowledged changes.
func (t *Table) restoreTracker(start *statepb.TableStart, uncopied []*statepb.UncopiedRecords, now clock.Instant) {
	if t.Namespace.Secondary != nil && t.current != nil {
		t.startTracker(start.ChangedIndex, start.AcknowledgedIndex)
		if t.tracker.isStalled = start.IsCopyStalled; uncopied != nil {
			t.tracker.restoreUncopiedRecords(uncopied, now)
		}
		t.markCopying()
	}
}

func (t *Table) startTracker(changedIndex, loggedIndex uint64) {
	t.tracker = &changeTracker{
		table: t, secondaryID: t.Namespace.Secondary.Id, changedIndex: changedIndex, unlistedIndex: changedIndex, unknownIndex: changedIndex,
		loggedIndex: loggedIndex, acknowledgedIndex: loggedIndex, releasedIndex: loggedIndex,
		byName: map[string]*latestChange{}, bySessionID: map[uint64]*latestChange{},
	}
	t.Observer = t.tracker
}

func (k *changeTracker) ensureLockChange(name []byte) *latestChange {
	change := k.byName[string(name)]
	if change == nil {
		change = &latestChange{kind: changeOfLock, name: string(name)}
		k.byName[change.name] = change
	}
	return change
}

func (k *changeTracker) ensureSessionChange(id uint64) *latestChange {
	change := k.bySessionID[id]
	if change == nil {
		change = &latestChange{kind: changeOfSession, id: id}
		k.bySessionID[id] = change
	}
	return change
}

func (k *changeTracker) RecordLockChange(name []byte) {
	change := k.ensureLockChange(name)
	k.listChange(change)
	change.visibleIndex = change.index
}

func (k *changeTracker) RecordWaiterChange(name []byte, sessionID, acquireID uint64) {
	lockChange := k.ensureLockChange(name)
	k.listChange(lockChange)
	key := lockstore.WaiterName{LockName: lockChange.name, SessionID: sessionID, AcquireID: acquireID}
	change := k.byWaiter[key]
	if change == nil {
		if k.byWaiter == nil {
			k.byWaiter = map[lockstore.WaiterName]*latestChange{}
		}
		change = &latestChange{kind: changeOfWaiter, name: key.LockName, id: sessionID, acquireID: acquireID}
		k.byWaiter[key] = change
	}
	k.listChange(change) // Guard COPY_EACH_WAITER.
}

func (c *latestChange) getWaiterName() lockstore.WaiterName {
	return lockstore.WaiterName{LockName: c.name, SessionID: c.id, AcquireID: c.acquireID}
}

func (k *changeTracker) RecordGrantChange(name []byte, token protocol.Token) {
	k.listChange(&latestChange{kind: changeOfGrant, name: string(name), id: uint64(token)})
}

func (k *changeTracker) RecordSessionChange(record *lockstore.Session) {
	change := k.ensureSessionChange(record.ID)
	k.listChange(change)
	if change.visibleIndex = change.index; record.HasEnded || record.IsRevoked {
		k.endedIndex = change.index
	}
	if record.HasEnded && !change.hasEnded || record.IsRevoked && !change.isRevoked {
		k.recordSharedLocks(record) // Guard DELAY_ENDED_READER.
	}
	if change.hasEnded, change.isRevoked = record.HasEnded, record.IsRevoked; record.HasEnded {
		k.listChange(&latestChange{kind: changeOfTombstones, id: lockstore.GetTombstoneKey(record.ID, record.Nonce)})
	}
}

// recordSharedLocks lists the locks in which the session has an additional grant, so that no request visits thousands of readers.
func (k *changeTracker) recordSharedLocks(record *lockstore.Session) {
	if k.table.AdditionalGrantCount == 0 {
		return
	}
	for index := range k.table.IterateHeldLocks(record.UrgentLocks) {
		if k.table.Locks.Get(index).IsAdditional() {
			k.RecordLockChange(k.table.GetLockName(index))
		}
	}
}

func (k *changeTracker) RecordSetChange(name string) {
	k.listChange(&latestChange{kind: changeOfSet, name: strings.Clone(name)})
}

func (k *changeTracker) listChange(change *latestChange) {
	if index := k.table.getContext().Index; change.index != index {
		k.countUnencodedChange(change)
		change.index, k.changedIndex = index, index
		k.changes = append(k.changes, listedChange{index, change})
		k.listedSize += change.estimateSize()
		k.table.shared.uncheckedChangeSize += change.estimateSize()
		k.table.markCopying()
	}
}

// getVisibleIndex returns 0 for nil, which stands for a record without a listed change.
func (c *latestChange) getVisibleIndex() uint64 {
	if c == nil {
		return 0
	}
	return c.visibleIndex
}

// countChangesUpTo returns the number of k.changes whose index is at most index.
func (k *changeTracker) countChangesUpTo(index uint64) int {
	count, _ := slices.BinarySearchFunc(k.changes, index+1, func(listed listedChange, next uint64) int { return cmp.Compare(listed.index, next) })
	return count
}

// listChangedRecords requires that baseIndex is at least unlistedIndex and acknowledgedIndex.
// It returns nil for more than maxChunkRecordCount records.
func (k *changeTracker) listChangedRecords(baseIndex uint64) *lockstore.ChangedRecords {
	changed := &lockstore.ChangedRecords{CopiesEachWaiter: k.secondaryVersion >= copiedWaiterVersion} // Guard COPY_WAITER_VERSION.
	recordCount := 0
	for _, listed := range k.changes[k.countChangesUpTo(baseIndex):] {
		if listed.change.index != listed.index {
			continue
		}
		recordCount++
		switch change := listed.change; {
		case recordCount > maxChunkRecordCount:
			return nil
		case change.kind == changeOfLock:
			changed.LockNames = append(changed.LockNames, change.name)
		case change.kind == changeOfGrant:
			changed.AdditionalGrants = append(changed.AdditionalGrants, &statepb.Grant{Name: change.name, Token: int64(change.id)})
		case change.kind == changeOfWaiter:
			changed.Waiters = append(changed.Waiters, change.getWaiterName())
		case change.kind == changeOfSession:
			changed.SessionIDs = append(changed.SessionIDs, change.id)
		case change.kind == changeOfSet:
			changed.SetNames = append(changed.SetNames, change.name)
		default:
			changed.Tombstones = append(changed.Tombstones, change.id)
		}
	}
	// A grant is listed once for each of its changes.
	slices.SortFunc(changed.AdditionalGrants, func(a, b *statepb.Grant) int {
		return cmp.Or(cmp.Compare(a.Token, b.Token), cmp.Compare(a.Name, b.Name))
	})
	changed.AdditionalGrants = slices.CompactFunc(changed.AdditionalGrants, (*statepb.Grant).EqualVT)
	return changed
}

// acknowledgeChanges takes a reply with an index that the secondary has committed.
func (k *changeTracker) acknowledgeChanges(reply *peerpb.CopyReply) {
	k.secondaryVersion = max(k.secondaryVersion, reply.Version)
	k.acknowledgedIndex = max(k.acknowledgedIndex, min(reply.Index, k.changedIndex))
	k.releasedIndex = max(k.releasedIndex, k.acknowledgedIndex)
	k.removeChanges(k.countChangesUpTo(k.acknowledgedIndex))
	if k.dropped != nil && k.dropped.index <= k.releasedIndex {
		k.dropped = nil
	}
}

// removeChanges removes the first count changes from the list and the maps.
func (k *changeTracker) removeChanges(count int) {
	for _, listed := range k.changes[:count] {
		k.listedSize -= listed.change.estimateSize()
		switch change := listed.change; {
		case change.index != listed.index:
		case change.kind == changeOfLock:
			delete(k.byName, change.name)
		case change.kind == changeOfWaiter:
			delete(k.byWaiter, change.getWaiterName())
		case change.kind == changeOfSession:
			delete(k.bySessionID, change.id)
		}
	}
	clear(k.changes[:count])
	k.changes = k.changes[count:]
}

// findTracker returns nil unless reply is for the table's present secondary. Guard ACKNOWLEDGEMENT_ID.
func (s *State) findTracker(reply *peerpb.CopyReply) *changeTracker {
	if table := s.tablesByName[reply.Namespace]; table != nil && table.tracker != nil && table.tracker.secondaryID == reply.SecondaryId {
		return table.tracker
	}
	return nil
}

func (s *State) applyAcknowledgements(list *statepb.CopyReplyList) {
	for _, reply := range list.Replies {
		if tracker := s.findTracker(reply); tracker != nil {
			tracker.isStalled = tracker.isStalled && reply.Index <= tracker.loggedIndex
			tracker.loggedIndex = max(tracker.loggedIndex, reply.Index)
			tracker.acknowledgeChanges(reply)
			tracker.trimBacklog()
		}
	}
	s.applyStalledCopies(list.StalledCopies)
	s.pruneCopyingTables()
}
