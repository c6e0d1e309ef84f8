package lockstate

import (
	"io"
	"maps"
	"slices"

	"github.com/cinderholt/meridian/internal/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/protocol"
)

// ChunkSize is the approximate size of each write of an encoder.
const ChunkSize = 64 << 10

// recordWriter passes whole records to each Write. It keeps the first error.
type recordWriter struct {
	destination io.Writer
	buffer      []byte
	err         error
}

func (w *recordWriter) writeRecord(record *statepb.Record) {
	if len(w.buffer) >= ChunkSize {
		w.flush()
	}
	w.buffer = protocol.AppendItem(w.buffer, record)
}

func (w *recordWriter) flush() {
	if w.err == nil {
		_, w.err = w.destination.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// TableCapture is an immutable copy of a table, which any thread may read. The
// zero value is an empty table.
type TableCapture struct {
	revision                          protocol.Token
	sessions                          pages[session]
	locks                             pages[lock]
	waiters                           pages[waiter]
	cells                             pages[cell]
	urgentSessions, remainingSessions []sessionSlot
}

// Capture copies one pointer for each page of records.
func (t *Table) Capture() *TableCapture {
	return &TableCapture{
		t.revision, t.sessions.capture(), t.locks.capture(), t.waiters.capture(), t.cells.capture(),
		slices.Clone(t.urgentSessions), slices.Clone(t.remainingSessions),
	}
}

// CaptureSnapshot returns a function that writes the current state, from any thread.
func (s *State) CaptureSnapshot() func(io.Writer) error {
	header := &statepb.Header{Version: s.version, View: s.view, UnstableTermCount: s.unstableTermCount, LogId: s.logID}
	var starts []*statepb.TableStart
	var captures []*TableCapture
	for _, table := range s.tables {
		starts = append(starts, &statepb.TableStart{Namespace: table.namespace.Name, FrozenMoveId: uint64(table.frozenMoveID)})
		captures = append(captures, table.Capture())
	}
	for _, name := range slices.Sorted(maps.Keys(s.imports)) {
		starts = append(starts, &statepb.TableStart{Namespace: name, ImportProgress: s.imports[name].progress.CloneVT()})
		captures = append(captures, s.imports[name].table.Capture())
	}
	return func(destination io.Writer) error {
		writer := &recordWriter{destination: destination}
		writer.writeRecord(&statepb.Record{Header: header})
		for i, start := range starts {
			writer.writeRecord(&statepb.Record{TableStart: start})
			captures[i].writeChanges(writer, &TableCapture{})
		}
		writer.flush()
		return writer.err
	}
}

// WriteChanges writes the records that turn base, an earlier capture of the same
// table, into c. It writes at least once, and each write is a valid import chunk.
func (c *TableCapture) WriteChanges(destination io.Writer, base *TableCapture) error {
	writer := &recordWriter{destination: destination}
	c.writeChanges(writer, base)
	writer.flush()
	return writer.err
}

func (c *TableCapture) writeChanges(writer *recordWriter, base *TableCapture) {
	for index, record := range base.locks.iterate(0, base.locks.getCapacity()) {
		if *record != c.locks.getOrZero(index) {
			writer.writeRecord(&statepb.Record{RemovedLock: string(record.name.appendTo(nil, base.cells))})
		}
	}
	for index, record := range base.sessions.iterate(0, base.sessions.getCapacity()) {
		if record.incarnation != c.sessions.getOrZero(index).incarnation {
			writer.writeRecord(&statepb.Record{RemovedSession: record.id})
		}
	}
	c.writeSessions(writer, base)
	c.writeLocks(writer, base)
	writer.writeRecord(&statepb.Record{TableEnd: &statepb.TableEnd{
		Revision: int64(c.revision), UrgentSessionIds: c.listSessionIDs(c.urgentSessions), RemainingSessionIds: c.listSessionIDs(c.remainingSessions),
	}})
}

func (c *TableCapture) listSessionIDs(indexes []sessionSlot) []uint64 {
	ids := make([]uint64, len(indexes))
	for i, index := range indexes {
		ids[i] = c.sessions.get(index).id
	}
	return ids
}

func (c *TableCapture) writeSessions(writer *recordWriter, base *TableCapture) {
	encoded := &statepb.Record{Session: &statepb.Session{}}
	for index, record := range c.sessions.iterate(0, c.sessions.getCapacity()) {
		if *record == base.sessions.getOrZero(index) {
			continue
		}
		*encoded.Session = statepb.Session{
			Id: record.id, Nonce: record.nonce, Identity: uint64(record.identity), Connection: uint64(record.connection),
			Incarnation: record.incarnation, LastRequestId: record.lastRequestID, NotificationCount: record.notificationCount,
			TtlMs: record.ttlMilliseconds, Label: appendBytes(encoded.Session.Label[:0], c.cells, record.label),
			Ended: record.hasEnded, Revoked: record.isRevoked, Disconnected: record.isDisconnected,
			UsedAcquireIds: appendBytes(encoded.Session.UsedAcquireIds[:0], c.cells, record.usedAcquireIDs),
		}
		writer.writeRecord(encoded)
	}
}

// writeLocks follows each session's lists. A restored replica must reclaim a
// session's locks in the same order as the others.
func (c *TableCapture) writeLocks(writer *recordWriter, base *TableCapture) {
	encodedLock, encodedWaiter := &statepb.Record{Lock: &statepb.Lock{}}, &statepb.Record{Waiter: &statepb.Waiter{}}
	writeLock := func(index lockSlot) {
		record := c.locks.get(index)
		if *record == base.locks.getOrZero(index) {
			return
		}
		*encodedLock.Lock = statepb.Lock{
			Name: record.name.appendTo(encodedLock.Lock.Name[:0], c.cells), SessionId: c.sessions.getOrZero(record.holder).id,
			AcquireId: record.acquireID, Token: int64(record.token),
			Value: appendBytes(encodedLock.Lock.Value[:0], c.cells, record.value), Urgent: record.isUrgent,
		}
		writer.writeRecord(encodedLock)
		for waiterIndex := range iterateQueue(c.waiters, record.waiters) {
			queued := c.waiters.get(waiterIndex)
			*encodedWaiter.Waiter = statepb.Waiter{
				Name: encodedLock.Lock.Name, SessionId: c.sessions.get(queued.session).id,
				AcquireId: queued.acquireID, Revision: int64(queued.revision),
				Value:    appendBytes(encodedWaiter.Waiter.Value[:0], c.cells, queued.value),
				AllNames: appendBytes(encodedWaiter.Waiter.AllNames[:0], c.cells, queued.allNames),
			}
			writer.writeRecord(encodedWaiter)
		}
	}

	for window := range slices.Chunk(c.listLocksByHolder(), prefetchWindow) {
		c.prefetchLocks(window)
		for _, index := range window {
			writeLock(index)
		}
	}
}

// listLocksByHolder returns each session's lists, and then the locks without a holder.
// It follows a compact copy of the links, because each record would be a cache miss.
func (c *TableCapture) listLocksByHolder() []lockSlot {
	var unheld []lockSlot
	nextSlots := make([]lockSlot, c.locks.getCapacity())
	for index, record := range c.locks.iterate(0, c.locks.getCapacity()) {
		if nextSlots[index] = record.holderLinks.next; record.holder == 0 {
			unheld = append(unheld, index)
		}
	}
	ordered := make([]lockSlot, 0, len(nextSlots))
	for _, holder := range c.sessions.iterate(0, c.sessions.getCapacity()) {
		for _, first := range [...]lockSlot{holder.urgentLocks, holder.otherLocks} {
			ordered = slices.AppendSeq(ordered, iterateList(first, func(index lockSlot) lockSlot { return nextSlots[index] }))
		}
	}
	return append(ordered, unheld...)
}

// prefetchLocks is prefetchRecords for the locks that are encoded next.
//
//go:noinline
func (c *TableCapture) prefetchLocks(indexes []lockSlot) (sum uint32) {
	for _, index := range indexes {
		record := c.locks.get(index)
		sum += uint32(record.name.overflow) + record.version
	}
	return sum
}
