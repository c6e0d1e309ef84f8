package lockstate

import (
	"io"
	"maps"
	"math"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// ChunkSize is the approximate size of each write of an encoder.
const ChunkSize = 64 << 10

// recordWriter passes whole records to each Write. It keeps the first error.
type recordWriter struct {
	destination io.Writer
	buffer      []byte
	// chunkCount is the number of writes so far.
	chunkCount int
	err        error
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
	w.chunkCount++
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
	tombstones                        tombstoneList
}

// Capture copies one pointer for each page of records.
func (t *Table) Capture() *TableCapture {
	return &TableCapture{
		t.revision, t.sessions.capture(), t.locks.capture(), t.waiters.capture(), t.cells.capture(),
		slices.Clone(t.urgentSessions), slices.Clone(t.remainingSessions), t.tombstones.tombstoneList,
	}
}

// CaptureSnapshot returns a function that writes the current state, from any thread.
func (s *State) CaptureSnapshot() func(io.Writer) error {
	header := &statepb.Header{Version: s.version, View: s.view, UnstableTermCount: s.unstableTermCount, LogId: s.logID, HistoryId: s.historyID}
	var starts []*statepb.TableStart
	var captures []*TableCapture
	for _, table := range s.tables {
		starts = append(starts, table.encodeStart())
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
			NewTableEncoder(captures[i], &TableCapture{}).writeRecords(writer, math.MaxInt)
		}
		writer.flush()
		return writer.err
	}
}

func (c *TableCapture) listSessionIDs(indexes []sessionSlot) []uint64 {
	ids := make([]uint64, len(indexes))
	for i, index := range indexes {
		ids[i] = c.sessions.get(index).id
	}
	return ids
}

// listLocksByHolder returns each session's lists, and then the locks without a holder:
// a restored replica must reclaim a session's locks in the same order as the others.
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
