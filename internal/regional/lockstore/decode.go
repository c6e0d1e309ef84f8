package lockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// lockRecordTag is the first byte of a Record that has a Lock.
const lockRecordTag = 4<<3 | byte(protowire.BytesType)

// recordWindow holds consecutive decoded records. locks[i] is the storage of
// records[i].Lock, which the decoder would otherwise allocate.
type recordWindow struct {
	records [PrefetchWindow]statepb.Record
	locks   [PrefetchWindow]statepb.Lock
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
func (w *recordWindow) prefetchIndex(table *Store) {
	for i := range w.count {
		table.LockIndex.Prefetch(hashNameBytes(w.locks[i].Name))
	}
}

// ReadRecords passes load records that alias data. load must not retain a record or
// its Lock. getTable returns the table that load is filling, or nil.
func ReadRecords(data []byte, getTable func() *Store, load func(*statepb.Record) error) (err error) {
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

// LoadRecord applies one record of a snapshot or a move.
func (t *Store) LoadRecord(record *statepb.Record) error {
	switch {
	case record.Lock != nil:
		return t.loadLock(record.Lock, false)
	case record.Waiter != nil:
		return t.loadWaiter(record.Waiter)
	case record.Session.GetId() != 0:
		return t.loadSession(record.Session)
	case record.RemovedLock != "":
		return t.unloadLock(record.RemovedLock)
	case record.RemovedGrant != nil:
		return t.unloadAdditionalGrant(record.RemovedGrant)
	case record.RemovedSession != 0:
		return t.unloadSession(record.RemovedSession)
	case record.TableEnd != nil:
		return t.loadEnd(record.TableEnd)
	case record.ElectionSet != nil:
		t.ApplyElectionSet(record.ElectionSet)
		return nil
	case record.TableHeader != nil:
		header := record.TableHeader
		t.TableHeader = TableHeader{
			HasHeader: true, Age: decodeAge(header.AgeMs), HasPredecessor: header.HasPredecessor,
			StartIndex: header.StartIndex, InheritedUntilAge: decodeAge(header.InheritedUntilAgeMs),
			InheritedRevision: protocol.Token(header.InheritedRevision),
		}
		return nil
	default:
		return errors.New("a table has a record of an unknown kind")
	}
}

func decodeAge(milliseconds uint64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// loadSession adds a session, or updates the fields that can change.
func (t *Store) loadSession(encoded *statepb.Session) error {
	if size := len(encoded.UsedAcquireIds); size%IDRangeSize != 0 {
		return fmt.Errorf("used_acquire_ids of session %016x (%d bytes) must be a multiple of %d bytes", encoded.Id, size, IDRangeSize)
	}
	if size := len(encoded.SkippedTurns); size%SkippedTurnSize != 0 {
		return fmt.Errorf("skipped_turns of session %016x (%d bytes) must be a multiple of %d bytes", encoded.Id, size, SkippedTurnSize)
	}
	index := t.FindSession(encoded.Id)
	if index == 0 {
		index = t.CreateSession(encoded.Id, protocol.IdentityID(encoded.Identity), string(encoded.Label))
	}
	record := t.Sessions.Edit(index)
	record.Nonce, record.Incarnation, record.TTLMilliseconds = encoded.Nonce, encoded.Incarnation, encoded.TtlMs
	record.Connection, record.Region = protocol.ConnectionID(encoded.Connection), protocol.RegionID(encoded.RegionId)
	record.LastRequestID, record.NotificationCount = encoded.LastRequestId, encoded.NotificationCount
	if record.IsRevoked, record.IsDisconnected = encoded.Revoked, encoded.Disconnected; encoded.Ended {
		t.markEnded(index)
	}
	record.IsUnresponsive, record.HasHandle, record.IsClosed = encoded.Unresponsive, encoded.HasHandle, encoded.Closed
	record.IsStale, record.FirstTentativeToken = encoded.Stale, protocol.Token(encoded.FirstTentativeToken)
	record.MissedLockChecksum, record.PromotedAcquireID = encoded.MissedLockChecksum, encoded.PromotedAcquireId
	t.ReplaceSessionBytes(index, &record.SkippedTurns, encoded.SkippedTurns)
	t.ReplaceSessionBytes(index, &record.IdentityName, encoded.IdentityName)
	return t.loadUsedIDs(index, encoded.UsedAcquireIds)
}

// loadLock gets mayHaveWaiters in a copy, whose unchanged waiters stay.
func (t *Store) loadLock(encoded *statepb.Lock, mayHaveWaiters bool) error {
	holder := t.FindSession(encoded.SessionId)
	if len(encoded.Name) == 0 || holder == 0 && encoded.SessionId != 0 {
		return fmt.Errorf("lock %q is unnamed, or its session %016x is missing", encoded.Name, encoded.SessionId)
	}
	index, err := t.createLoadedRecord(encoded, holder, mayHaveWaiters)
	if err != nil {
		return err
	}
	if holder != 0 {
		t.SetHolder(WaiterKey{holder, index, encoded.AcquireId}, protocol.Token(encoded.Token), StoreBytes(&t.Cells, encoded.Value))
		t.EditLock(index).IsAbandoned = encoded.Abandoned
		if encoded.Revoked {
			t.MarkRevoked(index)
		}
	}
	if held := encoded.Hold; held != nil {
		terms := Hold{
			Lock: index, ValidityMilliseconds: held.ValidityMs, Identity: protocol.IdentityID(held.Identity),
			EndAge: decodeAge(held.EndAgeMs), ValidityEndAge: decodeAge(held.ValidityEndAgeMs), Region: protocol.RegionID(held.RegionId),
			MinHoldMilliseconds: held.MinHoldMs,
		}
		if holder != 0 {
			t.SetHold(terms)
		} else {
			t.SetRetained(protocol.Token(encoded.Token), terms)
		}
	}
	if sequences := (Sequences{encoded.ValueSequence, encoded.RejectedReleaseSequence}); holder != 0 && sequences != (Sequences{}) {
		t.EditHold(index).Sequences = sequences
	}
	if encoded.RemoteTurnCount != 0 {
		t.EditLock(index).RemoteTurnCount = uint8(min(encoded.RemoteTurnCount, MaxRemoteTurns))
	}
	if encoded.Urgent {
		t.MarkUrgent(index)
	}
	return nil
}

// isValidMode reports whether mode is a protocol.Mode that has slot.
func isValidMode(mode, slot uint32) bool {
	return mode <= protocol.MaxPermits && slot < max(mode, 1) || mode == uint32(protocol.ModeShared) && slot == 0
}

// createLoadedRecord returns the record for encoded, with only its name, mode and start.
func (t *Store) createLoadedRecord(encoded *statepb.Lock, holder SessionSlot, mayHaveWaiters bool) (LockSlot, error) {
	name, token, mode := string(encoded.Name), protocol.Token(encoded.Token), protocol.Mode(encoded.Mode)
	hasGrant, index := holder != 0 || encoded.Hold != nil, t.FindLock(name)
	if !isValidMode(encoded.Mode, encoded.Slot) || encoded.Additional && (!hasGrant || token <= 0 || mode == protocol.ModeExclusive) {
		return 0, fmt.Errorf("lock %q has an invalid grant, with token %d, mode %d and slot %d", name, token, encoded.Mode, encoded.Slot)
	}
	if index == 0 {
		index = t.CreateLock(name)
	} else if grantCount, currentMode := t.CountGrants(index); !encoded.Additional && !t.Locks.Get(index).isImplied() &&
		(!mayHaveWaiters || t.Locks.Get(index).State != StateNone) ||
		hasGrant && grantCount > 0 && (mode != currentMode || grantCount >= mode.GetHolderLimit()) ||
		holder != 0 && t.FindGrant(WaiterKey{holder, index, encoded.AcquireId}) != 0 {
		return 0, fmt.Errorf("lock %q is repeated, or its grant with token %d conflicts with another", name, token)
	}
	if encoded.Additional {
		index = t.createAdditionalRecord(index, token, mode, uint16(encoded.Slot))
	}
	if hasGrant {
		record := t.Locks.Edit(index)
		record.Mode, record.Slot, record.StartAge = mode, uint16(encoded.Slot), ShortAge(encoded.StartAge)
	}
	return index, nil
}

func (t *Store) loadWaiter(encoded *statepb.Waiter) error {
	template, err := t.decodeWaiter(encoded)
	if err == nil {
		t.CreateWaiter(template, encoded.Value, string(encoded.AllNames))
	}
	return err
}

// decodeWaiter returns the template of a waiter that the table can take.
func (t *Store) decodeWaiter(encoded *statepb.Waiter) (Waiter, error) {
	if !isValidMode(encoded.Mode, 0) {
		return Waiter{}, fmt.Errorf("waiter for %q has the invalid mode %d", encoded.Name, encoded.Mode)
	}
	key := WaiterKey{t.FindSession(encoded.SessionId), t.FindLock(string(encoded.Name)), encoded.AcquireId}
	if key.Session == 0 || key.Lock == 0 || t.FindWaiter(key) != 0 {
		return Waiter{}, fmt.Errorf("waiter of session %016x for %q is repeated, or its session or lock is missing", encoded.SessionId, encoded.Name)
	}
	if len(encoded.AllNames) > 0 {
		names := slices.Sorted(strings.SplitSeq(string(encoded.AllNames), NameSeparator))
		if !slices.Contains(names, string(encoded.Name)) || len(slices.Compact(names)) != len(names) {
			return Waiter{}, fmt.Errorf("waiter for %q has the invalid list of names %q", encoded.Name, encoded.AllNames)
		}
	}
	if encoded.State < 0 || encoded.State > statepb.AcquisitionState_ACQUISITION_STATE_SUSPENDED {
		return Waiter{}, fmt.Errorf("waiter for %q has the state %s, which is not that of a waiter", encoded.Name, encoded.State)
	}
	return Waiter{
		WaiterKey: key, Revision: protocol.Token(encoded.Revision), State: cmp.Or(State(encoded.State), StateQueued),
		Sender: Sender{
			encoded.LastRequestId, protocol.ConnectionID(encoded.Connection), t.InternGateway(encoded.Gateway), encoded.SingleUse,
		},
		MinHoldMilliseconds: encoded.MinHoldMs, IsPromoted: encoded.Promoted, IsDeferred: encoded.Deferred,
		Mode: protocol.Mode(encoded.Mode), StartAge: ShortAge(encoded.StartAge),
		IsAbandoned: encoded.Abandoned && encoded.LastRequestId != 0,
	}, nil
}

// unloadLock empties the head of the lock name. Its additional grants stay.
func (t *Store) unloadLock(name string) error {
	index := t.FindLock(name)
	if index == 0 {
		return fmt.Errorf("removed lock %q is missing", name)
	}
	for t.Locks.Get(index).WaiterCount != 0 {
		t.DeleteWaiter(cmp.Or(t.Locks.Get(index).Waiters, t.Locks.Get(index).Suspended))
	}
	t.clearHead(index)
	return nil
}

// clearHead leaves the waiters and the additional grants of a lock, and deletes it if it has none.
func (t *Store) clearHead(index LockSlot) {
	t.unloadGrant(index)
	t.Locks.Edit(index).RemoteTurnCount = 0
	if t.IsUnused(t.Locks.Get(index)) {
		t.DeleteLock(index)
	}
}

func (t *Store) unloadGrant(index LockSlot) {
	token := t.Locks.Get(index).Token
	if t.Locks.Get(index).State == StateRetained {
		t.ClearRetained(index)
	} else if t.Locks.Get(index).Holder != 0 {
		t.ClearHolder(index)
	}
	t.RemoveGrantRecord(index, token)
}

func (t *Store) unloadAdditionalGrant(encoded *statepb.Grant) error {
	index := t.FindGrantByToken(encoded.Name, protocol.Token(encoded.Token))
	if index == 0 || !t.Locks.Get(index).IsAdditional() {
		return fmt.Errorf("removed grant of lock %q with token %d is missing", encoded.Name, encoded.Token)
	}
	head := t.GetHead(index)
	t.unloadGrant(index)
	if record := t.Locks.Get(head); t.IsUnused(record) && record.isImplied() {
		t.DeleteLock(head)
	}
	return nil
}

func (t *Store) unloadSession(id uint64) error {
	index := t.FindSession(id)
	if index == 0 || t.Sessions.Get(index).LockCount+t.Sessions.Get(index).WaiterCount > 0 {
		return fmt.Errorf("removed session %016x is missing or still has locks or waiters", id)
	}
	// The queues may name the session. The next TableEnd replaces them.
	t.UrgentSessions, t.RemainingSessions = nil, nil
	t.DeleteSession(index)
	return nil
}

func (t *Store) loadEnd(encoded *statepb.TableEnd) error {
	var indexes []SessionSlot
	isQueued := map[SessionSlot]bool{}
	urgentCount := len(encoded.UrgentSessionIds)
	for i, id := range slices.Concat(encoded.UrgentSessionIds, encoded.RemainingSessionIds) {
		index := t.FindSession(id)
		if !t.Sessions.GetOrZero(index).HasEnded || isQueued[index] {
			return fmt.Errorf("session %016x cannot be at position %d of the reclaim queue", id, i)
		}
		indexes, isQueued[index] = append(indexes, index), true
	}
	t.Revision, t.UrgentSessions, t.RemainingSessions = protocol.Token(encoded.Revision), slices.Clip(indexes[:urgentCount]), indexes[urgentCount:]
	t.loadTombstones(encoded)
	return nil
}
