package lockstate

// Every replica encodes a table's unacknowledged changes in chunks, each before it has grown too large for an entry.
// A chunk can be encoded only from the state at its own index, so a new leader could not divide a long backlog later.
//
// Invariant: the backlog brings a copy at max(acknowledgedIndex, unlistedIndex) up to encodedIndex,
// and the list has every change after the highest of those three.

import (
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// A whole copy replaces changes that exceed maxChangeChunkSize, or a backlog that exceeds maxQueuedChangeSize.
	maxChangeChunkSize  = 1 << 20
	maxQueuedChangeSize = 64 << 20
	// More records than maxChunkRecordCount count as too large, so that they are not encoded in vain.
	maxChunkRecordCount = maxChangeChunkSize / 16
	// Changes with an estimated size of maxUnencodedSize fit in a chunk even if each record has the largest value.
	maxUnencodedSize = maxChangeChunkSize / 32
)

type queuedChunk struct {
	*peerpb.CopyChunk
	queuedAt clock.Instant
}

// chunkQueue has unacknowledged chunks, of which the first sentCount are sent.
type chunkQueue struct {
	chunks         []queuedChunk
	sentCount      int
	size, sentSize int
}

func (q *chunkQueue) addChunk(chunk *peerpb.CopyChunk, now clock.Instant) {
	q.chunks, q.size = append(q.chunks, queuedChunk{chunk, now}), q.size+len(chunk.Data)
}

// removeChunks reports whether the first chunk was acknowledged.
func (q *chunkQueue) removeChunks(isAcknowledged func(*peerpb.CopyChunk) bool) (hasRemoved bool) {
	for ; len(q.chunks) > 0 && isAcknowledged(q.chunks[0].CopyChunk); hasRemoved = true {
		size := len(q.chunks[0].Data)
		if q.size -= size; q.sentCount > 0 {
			q.sentCount, q.sentSize = q.sentCount-1, q.sentSize-size
		}
		q.chunks[0], q.chunks = queuedChunk{}, q.chunks[1:]
	}
	return hasRemoved
}

// restartSending makes every chunk unsent.
func (q *chunkQueue) restartSending() { q.sentCount, q.sentSize = 0, 0 }

// countUnencodedChange precedes the listing of change. A record counts once for each chunk.
func (k *changeTracker) countUnencodedChange(change *latestChange) {
	if change.index > k.encodedIndex || k.unencodedSize >= maxUnencodedSize {
		return
	}
	if k.unencodedSize += change.estimateSize(); k.unencodedSize >= maxUnencodedSize {
		tables := &k.table.shared.copying
		tables.unencoded = append(tables.unencoded, k)
	}
}

// encodeFullChunks follows each entry.
func (s *State) encodeFullChunks() {
	for _, k := range s.copying.unencoded {
		if k.table.tracker == k && !k.table.isDropped {
			k.extendBacklog()
		}
	}
	clear(s.copying.unencoded)
	s.copying.unencoded = s.copying.unencoded[:0]
}

// extendBacklog adds a chunk for what has changed since the previous one, and returns its size. It must not run during an entry.
func (k *changeTracker) extendBacklog() (size int) {
	// An acknowledgement of another replica's chunk can pass encodedIndex, and removes the changes up to it from the list.
	baseIndex := max(k.encodedIndex, k.acknowledgedIndex, k.unlistedIndex) // Guard COPY_UNLISTED.
	if k.encodedIndex, k.unencodedSize = k.changedIndex, 0; baseIndex >= k.changedIndex {
		return 0
	}
	chunk := k.newChunk(baseIndex, k.changedIndex)
	if changed := k.listChangedRecords(baseIndex); changed != nil && k.backlog.size <= maxQueuedChangeSize {
		k.table.refreshAge()
		chunk.Data = k.table.EncodeChanges(changed, maxChangeChunkSize)
	}
	if chunk.Data == nil {
		k.discardBacklog()
		return 0
	}
	k.backlog.addChunk(chunk, k.table.getContext().Now)
	k.table.shared.uncheckedChangeSize += len(chunk.Data)
	return len(chunk.Data)
}

// discardBacklog leaves the changes so far to a whole copy.
func (k *changeTracker) discardBacklog() {
	k.unlistedIndex = k.changedIndex // Guard DROP_MARKS_UNLISTED.
	k.backlog, k.encodedIndex, k.unencodedSize = chunkQueue{}, k.changedIndex, 0
}

// trimBacklog reports whether it has removed an acknowledged chunk.
func (k *changeTracker) trimBacklog() (hasRemoved bool) {
	return k.backlog.removeChunks(func(chunk *peerpb.CopyChunk) bool { return chunk.Index <= k.acknowledgedIndex })
}

func (k *changeTracker) newChunk(baseIndex, index uint64) *peerpb.CopyChunk {
	return &peerpb.CopyChunk{Namespace: k.table.Namespace.Name, SecondaryId: k.secondaryID, BaseIndex: baseIndex, Index: index}
}
