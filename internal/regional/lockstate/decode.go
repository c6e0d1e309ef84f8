package lockstate

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func (s *State) startTable(start *statepb.TableStart) (*Table, error) {
	table, name := newTable(), strings.Clone(start.Namespace)
	if progress := start.ImportProgress; progress != nil {
		progress.Namespace = name
		s.imports[name] = &tableImport{table, progress}
		return table, nil
	}
	namespace := directory.FindNamespace(s.view, name)
	if namespace == nil || s.tablesByName[name] != nil {
		return nil, fmt.Errorf("table %q is repeated or has no namespace", name)
	}
	table.freezeState = decodeFreezeState(start)
	s.addTable(namespace, table)
	return table, nil
}

// lockRecordTag is the first byte of a Record that has a Lock.
const lockRecordTag = 4<<3 | byte(protowire.BytesType)

// recordWindow holds consecutive decoded records. locks[i] is the storage of
// records[i].Lock, which the decoder would otherwise allocate.
type recordWindow struct {
	records [prefetchWindow]statepb.Record
	locks   [prefetchWindow]statepb.Lock
	count   int
}

func (w *recordWindow) decodeRecords(data []byte) (rest []byte, err error) {
	for w.count = 0; w.count < len(w.records) && len(data) > 0; w.count++ {
		var item []byte
		if item, data, err = protocol.CutItem(data); err != nil {
			return nil, err
		}
		record, lock := &w.records[w.count], &w.locks[w.count]
		*record, *lock = statepb.Record{}, statepb.Lock{}
		if len(item) > 0 && item[0] == lockRecordTag {
			record.Lock = lock
		}
		if err := record.UnmarshalVTUnsafe(item); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// prefetchIndex loads the index entries of the decoded locks.
func (w *recordWindow) prefetchIndex(table *Table) {
	for i := range w.count {
		table.lockIndex.prefetch(hashNameBytes(w.locks[i].Name))
	}
}

// readRecords passes load records that alias data. load must not retain a record or
// its Lock. getTable returns the table that load is filling, or nil.
func readRecords(data []byte, getTable func() *Table, load func(*statepb.Record) error) (err error) {
	var window recordWindow
	for len(data) > 0 {
		if data, err = window.decodeRecords(data); err != nil {
			return err
		}
		if table := getTable(); table != nil {
			window.prefetchIndex(table)
		}
		for i := range window.count {
			if err := load(&window.records[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadRecords drops the fields that version lacks, since data is from another group.
func (t *Table) loadRecords(data []byte, version uint32) error {
	return readRecords(data, func() *Table { return t }, func(record *statepb.Record) error {
		if record.Session != nil {
			dropLaterSessionFields(record.Session, version)
		}
		if record.Lock != nil {
			dropLaterLockFields(record.Lock, version)
		}
		if version < abandonedWaiterVersion && record.Waiter != nil {
			record.Waiter.LastRequestId, record.Waiter.Abandoned = 0, false
		}
		if version < tombstoneVersion && record.TableEnd != nil {
			record.TableEnd.FirstTombstoneIndex, record.TableEnd.Tombstones = 0, nil
		}
		return t.loadRecord(record)
	})
}

func dropLaterSessionFields(encoded *statepb.Session, version uint32) {
	if version < singleUseVersion {
		encoded.UsedAcquireIds = nil
	}
	if version < tentativeGrantVersion {
		encoded.Stale, encoded.FirstTentativeToken = false, 0
	}
	if version < missedTurnVersion {
		encoded.MissedLockChecksum, encoded.PromotedAcquireId = 0, 0
	}
	if version < reservationCheckVersion {
		encoded.Unresponsive = false
	}
	if version < skippedTurnListVersion {
		encoded.SkippedTurns = nil
	}
}

func dropLaterLockFields(encoded *statepb.Lock, version uint32) {
	if version < valueSequenceVersion {
		encoded.ValueSequence = 0
	}
	if version < grantRevocationVersion {
		encoded.Revoked = false
	}
	if version < remoteTurnVersion {
		encoded.RemoteTurnCount = 0
	}
	if version < rejectedReleaseVersion {
		encoded.RejectedReleaseSequence = 0
	}
	if version < abandonedWaiterVersion {
		encoded.Abandoned = false
	}
}

func (t *Table) loadRecord(record *statepb.Record) error {
	switch {
	case record.Lock != nil:
		return t.loadLock(record.Lock)
	case record.Waiter != nil:
		return t.loadWaiter(record.Waiter)
	case record.Session.GetId() != 0:
		return t.loadSession(record.Session)
	case record.RemovedLock != "":
		return t.unloadLock(record.RemovedLock)
	case record.RemovedSession != 0:
		return t.unloadSession(record.RemovedSession)
	case record.TableEnd != nil:
		return t.loadEnd(record.TableEnd)
	default:
		return errors.New("a table has a record of an unknown kind")
	}
}

// loadSession adds a session, or updates the fields that can change.
func (t *Table) loadSession(encoded *statepb.Session) error {
	if size := len(encoded.UsedAcquireIds); size%idRangeSize != 0 {
		return fmt.Errorf("used_acquire_ids of session %016x (%d bytes) must be a multiple of %d bytes", encoded.Id, size, idRangeSize)
	}
	if size := len(encoded.SkippedTurns); size%skippedTurnSize != 0 {
		return fmt.Errorf("skipped_turns of session %016x (%d bytes) must be a multiple of %d bytes", encoded.Id, size, skippedTurnSize)
	}
	index := t.findSession(encoded.Id)
	if index == 0 {
		index = t.createSession(encoded.Id, protocol.IdentityID(encoded.Identity), string(encoded.Label))
		t.resetLiveness(index, 0)
	}
	record := t.sessions.edit(index)
	record.nonce, record.incarnation, record.ttlMilliseconds = encoded.Nonce, encoded.Incarnation, encoded.TtlMs
	record.connection = protocol.ConnectionID(encoded.Connection)
	record.lastRequestID, record.notificationCount = encoded.LastRequestId, encoded.NotificationCount
	record.hasEnded, record.isRevoked, record.isDisconnected = encoded.Ended, encoded.Revoked, encoded.Disconnected
	record.isUnresponsive = encoded.Unresponsive
	record.isStale, record.firstTentativeToken = encoded.Stale, protocol.Token(encoded.FirstTentativeToken)
	record.missedLockChecksum, record.promotedAcquireID = encoded.MissedLockChecksum, encoded.PromotedAcquireId
	t.storeUsedIDs(index, encoded.UsedAcquireIds)
	t.storeSkippedTurns(index, encoded.SkippedTurns)
	return nil
}

func (t *Table) loadLock(encoded *statepb.Lock) error {
	name, holder := string(encoded.Name), t.findSession(encoded.SessionId)
	if name == "" || t.findLock(name) != 0 || holder == 0 && encoded.SessionId != 0 {
		return fmt.Errorf("lock %q is unnamed or repeated, or its session %016x is missing", encoded.Name, encoded.SessionId)
	}
	index := t.createLock(name)
	if holder != 0 {
		t.setHolder(waiterKey{holder, index, encoded.AcquireId}, protocol.Token(encoded.Token), storeBytes(&t.cells, encoded.Value))
		record := t.editLock(index)
		record.valueSequence, record.rejectedReleaseSequence = encoded.ValueSequence, encoded.RejectedReleaseSequence
		record.isAbandoned = encoded.Abandoned
		if encoded.Revoked {
			t.revokeGrant(index, clock.Never)
		}
	}
	if encoded.RemoteTurnCount != 0 {
		t.editLock(index).remoteTurnCount = uint8(min(encoded.RemoteTurnCount, maxRemoteTurns))
	}
	if encoded.Urgent {
		t.markUrgent(index)
	}
	return nil
}

func (t *Table) loadWaiter(encoded *statepb.Waiter) error {
	key := waiterKey{t.findSession(encoded.SessionId), t.findLock(string(encoded.Name)), encoded.AcquireId}
	if key.session == 0 || key.lock == 0 || t.findWaiter(key) != 0 {
		return fmt.Errorf("waiter of session %016x for %q is repeated, or its session or lock is missing", encoded.SessionId, encoded.Name)
	}
	if len(encoded.AllNames) > 0 {
		names := slices.Sorted(strings.SplitSeq(string(encoded.AllNames), nameSeparator))
		if !slices.Contains(names, string(encoded.Name)) || len(slices.Compact(names)) != len(names) {
			return fmt.Errorf("waiter for %q has the invalid list of names %q", encoded.Name, encoded.AllNames)
		}
	}
	t.createWaiter(key, protocol.Token(encoded.Revision), encoded.Value, string(encoded.AllNames))
	if encoded.LastRequestId != 0 {
		t.waiters.edit(t.findWaiter(key)).callState = callState{encoded.LastRequestId, encoded.Abandoned}
	}
	return nil
}

func (t *Table) unloadLock(name string) error {
	index := t.findLock(name)
	if index == 0 {
		return fmt.Errorf("removed lock %q is missing", name)
	}
	if t.locks.get(index).holder != 0 {
		t.clearHolder(index)
	}
	for t.locks.get(index).waiters != 0 {
		t.deleteWaiter(t.locks.get(index).waiters)
	}
	t.deleteLock(index)
	return nil
}

func (t *Table) unloadSession(id uint64) error {
	index := t.findSession(id)
	if index == 0 || t.sessions.get(index).lockCount+t.sessions.get(index).waiterCount > 0 {
		return fmt.Errorf("removed session %016x is missing or still has locks or waiters", id)
	}
	// The queues may name the session. The next TableEnd replaces them.
	t.urgentSessions, t.remainingSessions = nil, nil
	t.deleteSession(index)
	return nil
}

func (t *Table) loadEnd(encoded *statepb.TableEnd) error {
	var indexes []sessionSlot
	isQueued := map[sessionSlot]bool{}
	urgentCount := len(encoded.UrgentSessionIds)
	for i, id := range slices.Concat(encoded.UrgentSessionIds, encoded.RemainingSessionIds) {
		index := t.findSession(id)
		record := t.sessions.getOrZero(index)
		if !record.hasEnded || isQueued[index] || i >= urgentCount && record.urgentLocks != 0 {
			return fmt.Errorf("session %016x cannot be at position %d of the reclaim queue", id, i)
		}
		indexes, isQueued[index] = append(indexes, index), true
	}
	t.revision, t.urgentSessions, t.remainingSessions = protocol.Token(encoded.Revision), slices.Clip(indexes[:urgentCount]), indexes[urgentCount:]
	t.rebuildTentativeWaiters()
	t.dropTombstones(encoded.FirstTombstoneIndex)
	for _, key := range encoded.Tombstones {
		t.appendTombstone(key)
	}
	return nil
}
