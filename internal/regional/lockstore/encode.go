package lockstore

import (
	"io"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// ChunkSize is the approximate size of each write of an encoder.
const ChunkSize = 64 << 10

// ChunkList is an io.Writer that keeps each write as one chunk.
type ChunkList [][]byte

func (l *ChunkList) Write(chunk []byte) (int, error) {
	*l = append(*l, slices.Clone(chunk))
	return len(chunk), nil
}

// RecordWriter passes whole records to each Write. It keeps the first error.
type RecordWriter struct {
	Destination io.Writer
	buffer      []byte
	// chunkCount is the number of writes so far.
	chunkCount int
	Err        error
}

// WriteRecord buffers record, after writing a full chunk.
func (w *RecordWriter) WriteRecord(record *statepb.Record) {
	if len(w.buffer) >= ChunkSize {
		w.Flush()
	}
	w.buffer = protocol.AppendItem(w.buffer, record)
}

// Flush writes the buffered records as one chunk.
func (w *RecordWriter) Flush() {
	if w.Err == nil {
		_, w.Err = w.Destination.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
	w.chunkCount++
}

// TableCapture is an immutable copy of a table, which any thread may read. The
// zero value is an empty table.
type TableCapture struct {
	electionSets                      electionSets
	header                            TableHeader
	gateways                          []string
	holds                             Pages[Hold]
	revision                          protocol.Token
	sessions                          Pages[Session]
	locks                             Pages[Lock]
	waiters                           Pages[Waiter]
	cells                             Pages[cell]
	idRanges                          Pages[idRange]
	urgentSessions, remainingSessions []SessionSlot
	tombstones                        tombstoneList
}

// Capture copies one pointer for each page of records.
func (t *Store) Capture() *TableCapture {
	return &TableCapture{
		*t.electionSets.Copy(), t.TableHeader, t.Gateways, t.Holds.capture(),
		t.Revision, t.Sessions.capture(), t.Locks.capture(), t.Waiters.capture(), t.Cells.capture(), t.idRanges.capture(),
		slices.Clone(t.UrgentSessions), slices.Clone(t.RemainingSessions), t.Tombstones.tombstoneList,
	}
}

func (c *TableCapture) listSessionIDs(indexes []SessionSlot) []uint64 {
	ids := make([]uint64, len(indexes))
	for i, index := range indexes {
		ids[i] = c.sessions.Get(index).ID
	}
	return ids
}

// listLocksByHolder returns each session's lists, and then the locks without a holder:
// a restored replica must reclaim a session's locks in the same order as the others.
// It follows a compact copy of the links, because each record would be a cache miss.
func (c *TableCapture) listLocksByHolder() []LockSlot {
	var unheld []LockSlot
	nextSlots := make([]LockSlot, c.locks.GetCapacity())
	for index, record := range c.locks.Iterate(0, c.locks.GetCapacity()) {
		if nextSlots[index] = record.HolderLinks.Next; record.Holder == 0 {
			unheld = append(unheld, index)
		}
	}
	ordered := make([]LockSlot, 0, len(nextSlots))
	for _, holder := range c.sessions.Iterate(0, c.sessions.GetCapacity()) {
		for _, first := range [...]LockSlot{holder.UrgentLocks, holder.OtherLocks} {
			ordered = slices.AppendSeq(ordered, IterateList(first, func(index LockSlot) LockSlot { return nextSlots[index] }))
		}
	}
	return append(ordered, unheld...)
}
