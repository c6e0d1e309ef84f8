package lockstate

import (
	"io"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// TableEncoder writes the records that turn base into capture, a later capture of
// the same table. It can pause between chunks, so a caller needs no buffer for the
// whole table. One thread at a time may use it.
type TableEncoder struct {
	capture, base *TableCapture
	// These three are nil until the first write, which may be on another thread.
	tombstones [][]uint64
	lockOrder  []lockSlot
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
	writeItem            func(writer *recordWriter, index int)
}

// NewTableEncoder returns an encoder that has written nothing.
func NewTableEncoder(capture, base *TableCapture) *TableEncoder {
	return &TableEncoder{capture: capture, base: base}
}

// WriteChunks continues the encoding with about chunkCount writes, and at least
// one. Each write is a valid import chunk.
func (e *TableEncoder) WriteChunks(destination io.Writer, chunkCount int) (isComplete bool, err error) {
	writer := &recordWriter{destination: destination}
	isComplete = e.writeRecords(writer, chunkCount)
	writer.flush()
	return isComplete, writer.err
}

func (e *TableEncoder) writeRecords(writer *recordWriter, maxChunkCount int) (isComplete bool) {
	if e.sections == nil {
		e.tombstones, e.lockOrder = e.listNewTombstones(), e.capture.listLocksByHolder()
		e.sections = []encoderSection{
			{itemCount: len(e.tombstones), writeItem: e.writeTombstones},
			{itemCount: int(e.base.locks.getCapacity()), writeItem: e.writeRemovedLock},
			{itemCount: int(e.base.sessions.getCapacity()), writeItem: e.writeRemovedSession},
			{itemCount: int(e.capture.sessions.getCapacity()), writeItem: e.writeSession},
			{itemCount: len(e.lockOrder), writeItem: e.writeLock},
			{itemCount: 1, writeItem: e.writeEnd},
		}
	}
	for i := range e.sections {
		for section := &e.sections[i]; section.nextIndex < section.itemCount; section.nextIndex++ {
			if writer.chunkCount >= maxChunkCount || writer.err != nil {
				return false
			}
			section.writeItem(writer, section.nextIndex)
		}
	}
	return true
}

func (e *TableEncoder) writeTombstones(writer *recordWriter, index int) {
	writer.writeRecord(&statepb.Record{TableEnd: &statepb.TableEnd{FirstTombstoneIndex: e.capture.tombstones.firstIndex, Tombstones: e.tombstones[index]}})
}

func (e *TableEncoder) writeRemovedLock(writer *recordWriter, index int) {
	if record := e.base.locks.get(lockSlot(index)); *record != (lock{}) && *record != e.capture.locks.getOrZero(lockSlot(index)) {
		writer.writeRecord(&statepb.Record{RemovedLock: string(record.name.appendTo(nil, e.base.cells))})
	}
}

func (e *TableEncoder) writeRemovedSession(writer *recordWriter, index int) {
	record := e.base.sessions.get(sessionSlot(index))
	if *record != (session{}) && record.incarnation != e.capture.sessions.getOrZero(sessionSlot(index)).incarnation {
		writer.writeRecord(&statepb.Record{RemovedSession: record.id})
	}
}

func (e *TableEncoder) writeSession(writer *recordWriter, index int) {
	record, cells := e.capture.sessions.get(sessionSlot(index)), e.capture.cells
	if *record == (session{}) || *record == e.base.sessions.getOrZero(sessionSlot(index)) {
		return
	}
	e.session = statepb.Session{
		Id: record.id, Nonce: record.nonce, Identity: uint64(record.identity), Connection: uint64(record.connection),
		Incarnation: record.incarnation, LastRequestId: record.lastRequestID, NotificationCount: record.notificationCount,
		TtlMs: record.ttlMilliseconds, Label: appendBytes(e.session.Label[:0], cells, record.label),
		Ended: record.hasEnded, Revoked: record.isRevoked, Disconnected: record.isDisconnected, Unresponsive: record.isUnresponsive,
		Stale: record.isStale, FirstTentativeToken: int64(record.firstTentativeToken),
		MissedLockChecksum: record.missedLockChecksum, PromotedAcquireId: record.promotedAcquireID,
		UsedAcquireIds: appendBytes(e.session.UsedAcquireIds[:0], cells, record.usedAcquireIDs),
		SkippedTurns:   appendBytes(e.session.SkippedTurns[:0], cells, record.skippedTurns),
	}
	e.record = statepb.Record{Session: &e.session}
	writer.writeRecord(&e.record)
}

// writeLock writes the lock at index of lockOrder, and its waiters.
func (e *TableEncoder) writeLock(writer *recordWriter, index int) {
	c := e.capture
	if ahead := index + prefetchWindow; ahead < len(e.lockOrder) {
		cpucache.Prefetch(c.locks.get(e.lockOrder[ahead]))
	}
	record := c.locks.get(e.lockOrder[index])
	if *record == e.base.locks.getOrZero(e.lockOrder[index]) {
		return
	}
	e.lock = statepb.Lock{
		Name: record.name.appendTo(e.lock.Name[:0], c.cells), SessionId: c.sessions.getOrZero(record.holder).id,
		AcquireId: record.acquireID, Token: int64(record.token), ValueSequence: record.valueSequence,
		Value: appendBytes(e.lock.Value[:0], c.cells, record.value), Urgent: record.isUrgent, Revoked: record.isRevoked,
		RemoteTurnCount: uint32(record.remoteTurnCount), RejectedReleaseSequence: record.rejectedReleaseSequence, Abandoned: record.isAbandoned,
	}
	e.record = statepb.Record{Lock: &e.lock}
	writer.writeRecord(&e.record)
	for waiterIndex := range iterateQueue(c.waiters, record.waiters) {
		queued := c.waiters.get(waiterIndex)
		e.waiter = statepb.Waiter{
			Name: e.lock.Name, SessionId: c.sessions.get(queued.session).id,
			AcquireId: queued.acquireID, Revision: int64(queued.revision),
			Value:         appendBytes(e.waiter.Value[:0], c.cells, queued.value),
			AllNames:      appendBytes(e.waiter.AllNames[:0], c.cells, queued.allNames),
			LastRequestId: queued.lastRequestID, Abandoned: queued.isAbandoned,
		}
		e.record = statepb.Record{Waiter: &e.waiter}
		writer.writeRecord(&e.record)
	}
}

func (e *TableEncoder) writeEnd(writer *recordWriter, _ int) {
	c := e.capture
	writer.writeRecord(&statepb.Record{TableEnd: &statepb.TableEnd{
		Revision: int64(c.revision), UrgentSessionIds: c.listSessionIDs(c.urgentSessions), RemainingSessionIds: c.listSessionIDs(c.remainingSessions),
		FirstTombstoneIndex: c.tombstones.firstIndex,
	}})
}
