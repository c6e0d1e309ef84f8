package lockstore

import (
	"io"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// TableEncoder writes the records that turn base into capture, a later capture of
// the same table. It can pause between chunks, so a caller needs no buffer for the
// whole table. One thread at a time may use it.
type TableEncoder struct {
	capture, base *TableCapture
	// If localRegion is not 0, the encoder writes only the records of remote sessions (copies.go).
	localRegion protocol.RegionID
	// omitsWaiters is set for a chunk that has each changed waiter by itself (copied_waiters.go).
	omitsWaiters bool
	// These three are nil until the first write, which may be on another thread.
	tombstones []*statepb.TableEnd
	lockOrder  []LockSlot
	sections   []encoderSection
	// These are reused for each record of their kind.
	session statepb.Session
	lock    statepb.Lock
	waiter  statepb.Waiter
	record  statepb.Record
}

// encoderSection is a run of records of one kind. It has written the items before nextIndex.
type encoderSection struct {
	nextIndex, itemCount int
	writeItem            func(writer *RecordWriter, index int)
}

// NewTableEncoder returns an encoder that has written nothing.
func NewTableEncoder(capture, base *TableCapture) *TableEncoder {
	return &TableEncoder{capture: capture, base: base}
}

// WriteChunks continues the encoding with about chunkCount writes, and at least
// one. Each write is a valid import chunk.
func (e *TableEncoder) WriteChunks(destination io.Writer, chunkCount int) (isComplete bool, err error) {
	writer := &RecordWriter{Destination: destination}
	isComplete = e.WriteRecords(writer, chunkCount)
	writer.Flush()
	return isComplete, writer.Err
}

// WriteRecords continues the encoding until writer has written maxChunkCount chunks.
func (e *TableEncoder) WriteRecords(writer *RecordWriter, maxChunkCount int) (isComplete bool) {
	if e.sections == nil {
		e.tombstones, e.lockOrder = e.listNewTombstones(), e.capture.listLocksByHolder()
		sets := e.listChangedElectionSets()
		writeSet := func(writer *RecordWriter, index int) { writer.WriteRecord(&statepb.Record{ElectionSet: sets[index]}) }
		e.sections = []encoderSection{
			{itemCount: 1, writeItem: e.writeHeader},
			{itemCount: len(sets), writeItem: writeSet},
			{itemCount: len(e.tombstones), writeItem: e.writeTombstones},
			{itemCount: int(e.base.locks.GetCapacity()), writeItem: e.writeRemovedLock},
			{itemCount: int(e.base.sessions.GetCapacity()), writeItem: e.writeRemovedSession},
			{itemCount: int(e.capture.sessions.GetCapacity()), writeItem: e.writeSession},
			{itemCount: len(e.lockOrder), writeItem: e.writeLock},
			{itemCount: 1, writeItem: e.writeEnd},
		}
	}
	for i := range e.sections {
		for section := &e.sections[i]; section.nextIndex < section.itemCount; section.nextIndex++ {
			if writer.chunkCount >= maxChunkCount || writer.Err != nil {
				return false
			}
			section.writeItem(writer, section.nextIndex)
		}
	}
	return true
}

func (e *TableEncoder) writeHeader(writer *RecordWriter, _ int) {
	if header := e.capture.header; header.HasHeader {
		writer.WriteRecord(&statepb.Record{TableHeader: &statepb.TableHeader{
			AgeMs: uint64(header.Age.Milliseconds()), HasPredecessor: header.HasPredecessor,
			StartIndex: header.StartIndex, InheritedRevision: int64(header.InheritedRevision),
			InheritedUntilAgeMs: uint64(header.InheritedUntilAge.Milliseconds()),
		}})
	}
}

func (e *TableEncoder) writeTombstones(writer *RecordWriter, index int) {
	writer.WriteRecord(&statepb.Record{TableEnd: e.tombstones[index]})
}

func (e *TableEncoder) writeRemovedLock(writer *RecordWriter, index int) {
	record := e.base.locks.Get(LockSlot(index))
	if *record == (Lock{}) || *record == e.capture.locks.GetOrZero(LockSlot(index)) || record.isImplied() {
		return
	}
	if name := string(record.Name.appendTo(nil, e.base.cells)); record.IsAdditional() {
		writer.WriteRecord(&statepb.Record{RemovedGrant: &statepb.Grant{Name: name, Token: int64(record.Token)}})
	} else {
		writer.WriteRecord(&statepb.Record{RemovedLock: name})
	}
}

func (e *TableEncoder) writeRemovedSession(writer *RecordWriter, index int) {
	record := e.base.sessions.Get(SessionSlot(index))
	if *record != (Session{}) && record.Incarnation != e.capture.sessions.GetOrZero(SessionSlot(index)).Incarnation {
		writer.WriteRecord(&statepb.Record{RemovedSession: record.ID})
	}
}

func (e *TableEncoder) writeSession(writer *RecordWriter, index int) {
	record, cells := e.capture.sessions.Get(SessionSlot(index)), e.capture.cells
	if *record == (Session{}) || *record == e.base.sessions.GetOrZero(SessionSlot(index)) || !e.includesRegion(record.Region) {
		return
	}
	e.session = statepb.Session{
		Id: record.ID, Nonce: record.Nonce, Identity: uint64(record.Identity), Connection: uint64(record.Connection),
		Incarnation: record.Incarnation, LastRequestId: record.LastRequestID, NotificationCount: record.NotificationCount,
		TtlMs: record.TTLMilliseconds, Label: AppendBytes(e.session.Label[:0], cells, record.Label),
		Ended: record.HasEnded, Revoked: record.IsRevoked, Disconnected: record.IsDisconnected, Unresponsive: record.IsUnresponsive,
		Stale: record.IsStale, FirstTentativeToken: int64(record.FirstTentativeToken),
		MissedLockChecksum: record.MissedLockChecksum, PromotedAcquireId: record.PromotedAcquireID,
		HasHandle: record.HasHandle, Closed: record.IsClosed, RegionId: uint32(record.Region),
		UsedAcquireIds: appendUsedIDs(e.session.UsedAcquireIds[:0], e.capture.idRanges, record),
		SkippedTurns:   AppendBytes(e.session.SkippedTurns[:0], cells, record.SkippedTurns),
		IdentityName:   AppendBytes(e.session.IdentityName[:0], cells, record.IdentityName),
	}
	e.record = statepb.Record{Session: &e.session}
	writer.WriteRecord(&e.record)
}

// writeLock writes the lock at index of lockOrder, and its waiters.
func (e *TableEncoder) writeLock(writer *RecordWriter, index int) {
	c := e.capture
	if ahead := index + PrefetchWindow; ahead < len(e.lockOrder) {
		cpucache.Prefetch(c.locks.Get(e.lockOrder[ahead]))
	}
	record := c.locks.Get(e.lockOrder[index])
	if *record == e.base.locks.GetOrZero(e.lockOrder[index]) || record.isImplied() {
		return
	}
	terms := c.holds.GetOrZero(record.Hold)
	e.lock = statepb.Lock{
		Name: record.Name.appendTo(e.lock.Name[:0], c.cells), SessionId: c.sessions.GetOrZero(record.Holder).ID,
		AcquireId: record.AcquireID, Token: int64(record.Token), ValueSequence: terms.ValueSequence,
		Value: AppendBytes(e.lock.Value[:0], c.cells, record.Value), Urgent: record.isUrgent, Revoked: record.State == StateRevoked,
		RemoteTurnCount: uint32(record.RemoteTurnCount), RejectedReleaseSequence: terms.RejectedReleaseSequence, Abandoned: record.IsAbandoned,
		StartAge: uint32(record.StartAge), Mode: uint32(record.Mode), Slot: uint32(record.Slot), Additional: record.IsAdditional(),
	}
	if terms != (Hold{Sequences: terms.Sequences, Lock: terms.Lock}) || record.State == StateRetained {
		e.lock.Hold = &statepb.Hold{
			EndAgeMs: uint64(terms.EndAge.Milliseconds()), ValidityMs: terms.ValidityMilliseconds,
			Identity: uint64(terms.Identity), ValidityEndAgeMs: uint64(terms.ValidityEndAge.Milliseconds()),
			RegionId: uint32(terms.Region), MinHoldMs: terms.MinHoldMilliseconds,
		}
	}
	if !e.includesRegion(getGrantRegion(c.sessions, c.holds, record)) {
		if e.omitsWaiters || !e.includesAnyWaiter(record) {
			return
		}
		e.lock = statepb.Lock{Name: e.lock.Name, Value: e.lock.Value[:0]}
	}
	e.record = statepb.Record{Lock: &e.lock}
	if writer.WriteRecord(&e.record); e.omitsWaiters {
		return
	}
	for _, first := range [...]WaiterSlot{record.Waiters, record.Suspended} {
		for waiterIndex := range IterateQueue(c.waiters, first) {
			if waiter := c.waiters.Get(waiterIndex); e.includesSession(waiter.Session) {
				e.record = statepb.Record{Waiter: e.encodeWaiter(e.lock.Name, waiter)}
				writer.WriteRecord(&e.record)
			}
		}
	}
}

// encodeWaiter returns a message that the next call overwrites.
func (e *TableEncoder) encodeWaiter(lockName []byte, record *Waiter) *statepb.Waiter {
	c := e.capture
	e.waiter = statepb.Waiter{
		Name: lockName, SessionId: c.sessions.Get(record.Session).ID,
		AcquireId: record.AcquireID, Revision: int64(record.Revision),
		Value:         AppendBytes(e.waiter.Value[:0], c.cells, record.value),
		AllNames:      AppendBytes(e.waiter.AllNames[:0], c.cells, record.AllNames),
		LastRequestId: record.LastRequestID, Abandoned: record.IsAbandoned,
		SingleUse: record.IsSingleUse, Promoted: record.IsPromoted, MinHoldMs: record.MinHoldMilliseconds,
		Gateway: c.gateways[record.Gateway], Connection: uint64(record.Connection),
		Mode: uint32(record.Mode), StartAge: uint32(record.StartAge), Deferred: record.IsDeferred,
	}
	if record.State != StateQueued { // Earlier formats have only that state, and no such field.
		e.waiter.State = statepb.AcquisitionState(record.State)
	}
	return &e.waiter
}

func (e *TableEncoder) writeEnd(writer *RecordWriter, _ int) {
	c := e.capture
	writer.WriteRecord(&statepb.Record{TableEnd: &statepb.TableEnd{
		Revision: int64(c.revision), UrgentSessionIds: c.listSessionIDs(c.urgentSessions), RemainingSessionIds: c.listSessionIDs(c.remainingSessions),
		FirstTombstoneIndex: c.tombstones.FirstIndex,
	}})
}
