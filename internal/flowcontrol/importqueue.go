package flowcontrol

import (
	"slices"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// importEntrySize is the size at which an entry takes no further chunk. Applying it takes about 0.5 ms.
	importEntrySize = 48 << 10
	// importWindow bounds the chunks that a leader has logged and not yet applied, which a request may wait for.
	importWindow = 4 * importEntrySize
)

// ImportQueue holds the chunks of the tables that move to a group, and lets them enter its log a few at a time, so
// that the requests of other namespaces overtake them. The tables take turns. The zero value is ready.
type ImportQueue struct {
	// turns has the waiting chunks of each namespace, in order of arrival. byNamespace has the same elements.
	turns       []*importFlow
	byNamespace map[string]*importFlow
	// size waits here, pendingSize is taken for the next entry, and unappliedSize is in proposed ones.
	size, pendingSize, unappliedSize int
}

type importFlow struct{ chunks []*peerpb.ImportChunk }

// GetImportSize returns what chunk, which may be nil, takes from the window.
func GetImportSize(chunk *peerpb.ImportChunk) int { return chunk.SizeVT() }

// IsEmpty reports whether no chunk waits.
func (q *ImportQueue) IsEmpty() bool { return len(q.turns) == 0 }

// AddChunk drops a copy of a waiting chunk, and any chunk while the queue is full. Its source sends that again.
func (q *ImportQueue) AddChunk(chunk *peerpb.ImportChunk) {
	flow := q.byNamespace[chunk.Namespace]
	isCopy := func(other *peerpb.ImportChunk) bool {
		return other.MoveId == chunk.MoveId && other.StreamId == chunk.StreamId && other.Sequence == chunk.Sequence
	}
	if q.size >= RemoteQueueLimit || flow != nil && slices.ContainsFunc(flow.chunks, isCopy) {
		return
	}
	if flow == nil {
		if q.byNamespace == nil {
			q.byNamespace = map[string]*importFlow{}
		}
		flow = &importFlow{}
		position := len(q.turns)
		if chunk.Sequence > 0 { // A stream resumes with the last changes of a frozen table, whose requests wait for them.
			position = 0
		}
		q.byNamespace[chunk.Namespace], q.turns = flow, slices.Insert(q.turns, position, flow)
	}
	flow.chunks, q.size = append(flow.chunks, chunk), q.size+GetImportSize(chunk)
}

// LogWaitingChunks calls logChunk for the chunks that the next entry may take.
func (q *ImportQueue) LogWaitingChunks(logChunk func(*peerpb.ImportChunk)) {
	for len(q.turns) > 0 && q.pendingSize < importEntrySize && q.pendingSize+q.unappliedSize < importWindow {
		flow := q.turns[0]
		chunk := flow.chunks[0]
		flow.chunks[0], flow.chunks, q.turns = nil, flow.chunks[1:], q.turns[1:]
		if len(flow.chunks) > 0 {
			q.turns = append(q.turns, flow)
		} else {
			delete(q.byNamespace, chunk.Namespace)
		}
		size := GetImportSize(chunk)
		q.size, q.pendingSize = q.size-size, q.pendingSize+size
		logChunk(chunk)
	}
}

// RecordProposal takes a new entry, whose chunks have size bytes by GetImportSize.
func (q *ImportQueue) RecordProposal(size int) {
	q.pendingSize, q.unappliedSize = q.pendingSize-size, q.unappliedSize+size
}

// RecordApply takes the size of an entry that was passed to RecordProposal.
func (q *ImportQueue) RecordApply(size int) { q.unappliedSize -= size }
