package lockstore

// A secondary's copy is a store with only the remote sessions of a table. It travels as the records of a move.

import (
	"bytes"
	"cmp"
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// maxCopiedTombstones is part of the rules for applying an entry. Older tombstones matter only for clients
// of release 0.6.0, because an activated copy rejects any other attach that is older than the takeover.
const maxCopiedTombstones = 1 << 16

// NewCopyEncoder returns an encoder for a whole copy of the table as it is now.
func (t *Store) NewCopyEncoder() *TableEncoder {
	capture := t.Capture()
	capture.urgentSessions, capture.remainingSessions = nil, nil
	keys := capture.tombstones.Keys
	capture.tombstones = tombstoneList{Keys: keys[max(len(keys)-maxCopiedTombstones, 0):]}
	return &TableEncoder{capture: capture, base: &TableCapture{}, localRegion: t.Region}
}

func (e *TableEncoder) includesRegion(region protocol.RegionID) bool {
	return e.localRegion == 0 || region.IsRemoteFrom(e.localRegion)
}

func (e *TableEncoder) includesSession(index SessionSlot) bool {
	return e.includesRegion(e.capture.sessions.Get(index).Region)
}

func (e *TableEncoder) includesAnyWaiter(record *Lock) bool {
	for _, first := range [...]WaiterSlot{record.Waiters, record.Suspended} {
		for index := range IterateQueue(e.capture.waiters, first) {
			if e.includesSession(e.capture.waiters.Get(index).Session) {
				return true
			}
		}
	}
	return false
}

// ChangedRecords names the records that a copy may have in an earlier state. No lock, waiter or session is repeated.
type ChangedRecords struct {
	LockNames, SetNames []string
	SessionIDs          []uint64
	// AdditionalGrants are not covered by the names of their locks.
	AdditionalGrants []*statepb.Grant
	// Waiters may be only of locks in LockNames. Without CopiesEachWaiter, those are sent with all of their waiters instead.
	Waiters          []WaiterName
	CopiesEachWaiter bool
	// Tombstones has those of the remote sessions that have ended meanwhile.
	Tombstones []uint64
}

// EncodeChanges returns the records that bring a copy up to date, or nil if they exceed maxSize bytes.
// They suit every state of the copy that differs from the table only in changed.
func (t *Store) EncodeChanges(changed *ChangedRecords, maxSize int) []byte {
	// The table cannot change during this call, so its pages need no copy-on-write.
	e := &TableEncoder{base: &TableCapture{}, localRegion: t.Region, omitsWaiters: changed.CopiesEachWaiter, capture: &TableCapture{
		header: t.TableHeader, gateways: t.Gateways, holds: t.Holds.Pages,
		sessions: t.Sessions.Pages, locks: t.Locks.Pages, waiters: t.Waiters.Pages, cells: t.Cells.Pages, idRanges: t.idRanges.Pages,
	}}
	var data bytes.Buffer
	writer := &RecordWriter{Destination: &data}
	e.writeHeader(writer, 0)
	for _, name := range changed.SetNames {
		set, exists := t.FindElectionSet(name)
		encoded := set.Encode(name)
		encoded.Removed = !exists
		writer.WriteRecord(&statepb.Record{ElectionSet: encoded})
	}
	var waiters []WaiterName
	if changed.CopiesEachWaiter {
		waiters = changed.Waiters
	}
	for _, name := range waiters {
		writer.WriteRecord(&statepb.Record{RemovedWaiter: &statepb.Waiter{Name: []byte(name.LockName), SessionId: name.SessionID, AcquireId: name.AcquireID}})
	}
	for _, name := range changed.LockNames {
		if changed.CopiesEachWaiter {
			writer.WriteRecord(&statepb.Record{ClearedLock: name})
		} else {
			writer.WriteRecord(&statepb.Record{RemovedLock: name})
		}
		if index := t.FindLock(name); index != 0 {
			e.lockOrder = append(e.lockOrder, index)
		}
	}
	for _, grant := range changed.AdditionalGrants {
		writer.WriteRecord(&statepb.Record{RemovedGrant: grant})
		if index := t.FindGrantByToken(grant.Name, protocol.Token(grant.Token)); index != 0 {
			e.lockOrder = append(e.lockOrder, index)
		}
	}
	for _, id := range changed.SessionIDs {
		if index := t.FindSession(id); index != 0 && t.IsRemote(index) {
			e.writeSession(writer, int(index))
		} else {
			writer.WriteRecord(&statepb.Record{RemovedSession: id})
		}
	}
	for i := 0; i < len(e.lockOrder) && data.Len() <= maxSize; i++ {
		e.writeLock(writer, i)
	}
	for index, predecessor := range t.iterateInsertions(waiters) {
		if t.writeInsertedWaiter(e, writer, index, predecessor); data.Len() > maxSize {
			return nil
		}
	}
	writer.WriteRecord(&statepb.Record{TableEnd: &statepb.TableEnd{Revision: int64(t.Revision), Tombstones: changed.Tombstones}})
	if writer.Flush(); data.Len() > maxSize {
		return nil
	}
	return data.Bytes()
}

// LoadCopiedRecord applies a record of NewCopyEncoder or of EncodeChanges to a copy.
// It accepts the removal of a record that has never been in the copy.
func (t *Store) LoadCopiedRecord(record *statepb.Record) error {
	if id := cmp.Or(record.RemovedSession, record.Session.GetId()); id != 0 {
		index := t.FindSession(id)
		if index != 0 && (record.Session == nil || record.Session.Incarnation != t.Sessions.Get(index).Incarnation) {
			if err := t.unloadSession(id); err != nil {
				return err
			}
		}
	}
	switch {
	case record.RemovedSession != 0, record.RemovedLock != "" && t.FindLock(record.RemovedLock) == 0:
		return nil
	case record.RemovedGrant != nil && t.FindGrantByToken(record.RemovedGrant.Name, protocol.Token(record.RemovedGrant.Token)) == 0:
		return nil
	case record.Lock != nil:
		return t.loadLock(record.Lock, true)
	case record.ClearedLock != "":
		if index := t.FindLock(record.ClearedLock); index != 0 {
			t.clearHead(index)
		}
		return nil
	case record.RemovedWaiter != nil:
		t.unloadWaiter(record.RemovedWaiter)
		return nil
	case record.InsertedWaiter != nil:
		return t.loadInsertedWaiter(record.InsertedWaiter)
	case record.TableEnd != nil:
		t.Revision = max(t.Revision, protocol.Token(record.TableEnd.Revision))
		for _, key := range record.TableEnd.Tombstones {
			if !t.Tombstones.ContainsKey(key) {
				t.AppendTombstone(key, 0)
			}
		}
		t.DropTombstones(max(t.Tombstones.GetEndIndex(), maxCopiedTombstones) - maxCopiedTombstones)
		return nil
	default:
		return t.LoadRecord(record)
	}
}

// RestartAge sets the age of a copy to 0, and keeps the rest of each hold and the time since each start. The table has at least the age minAge.
func (t *Store) RestartAge(minAge time.Duration) {
	for index := range t.Holds.Iterate(0, t.Holds.GetCapacity()) {
		terms := t.Holds.Edit(index)
		for _, end := range [...]*time.Duration{&terms.EndAge, &terms.ValidityEndAge} {
			if *end != 0 {
				*end = max(*end-minAge, time.Millisecond) // 0 stands for no end.
			}
		}
	}
	for index, record := range t.Locks.Iterate(0, t.Locks.GetCapacity()) {
		if record.State != StateNone {
			t.Locks.Edit(index).StartAge -= ToShortAge(minAge)
		}
	}
	for index := range t.Waiters.Iterate(0, t.Waiters.GetCapacity()) {
		t.Waiters.Edit(index).StartAge -= ToShortAge(minAge)
	}
	t.Age = 0
}
