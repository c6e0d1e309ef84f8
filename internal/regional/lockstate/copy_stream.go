package lockstate

// The leader sends a table's remote records to its secondary: a whole copy in pieces, and then a chunk for each run
// of changes. Each chunk continues the previous one, and is sent without waiting for that one's acknowledgement.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// A whole copy replaces changes that exceed maxChangeChunkSize, or queued ones that exceed maxQueuedChangeSize.
	maxChangeChunkSize  = 1 << 20
	maxQueuedChangeSize = 64 << 20
	// More records than maxChunkRecordCount count as too large, so that a new leader does not encode a long backlog in vain.
	maxChunkRecordCount = maxChangeChunkSize / 16
	// maxCopyReportCount bounds each list of reports for the global leader, which are repeated until they have had their effect.
	maxCopyReportCount = 4096
	// copyWindowSize bounds the unacknowledged bytes of a stream.
	copyWindowSize = 4 << 20
	// copyProbeInterval is how long a stream waits for progress before it asks the secondary for its index.
	copyProbeInterval = 400 * time.Millisecond
)

// CopyHost connects a leader's streams to their secondaries.
type CopyHost interface {
	// SendChunk sends chunk to the leader of group.
	SendChunk(group string, chunk *peerpb.CopyChunk)
	// SendProbe is for a stream that has had no answer after waitingSince. It is called again unless isSent.
	SendProbe(group string, probe *peerpb.CopyChunk, waitingSince clock.Instant) (isSent bool)
	// RunInBackground calls done on the caller's thread, after work.
	RunInBackground(work func(), done func())
}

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

// wholeCopy is the table at index. It is in transit until the secondary has acknowledged that index.
type wholeCopy struct {
	index     uint64
	startedAt clock.Instant
	// encoder is nil after the last piece.
	encoder    *lockstore.TableEncoder
	isEncoding bool
	pieceCount uint64
	pieces     chunkQueue
}

// copyStream is what one leader has sent under one secondary ID.
type copyStream struct {
	// whole and changes bring the copy to encodedIndex. changes are sent once whole is nil.
	whole        *wholeCopy
	changes      chunkQueue
	encodedIndex uint64
	// needsWholeCopy is set while the changes after encodedIndex are unknown, or too large.
	needsWholeCopy bool
	// progressAt is the last acknowledgement of a chunk, or a later time at which none was outstanding.
	progressAt, probedAt, resentAt clock.Instant
}

func (s *copyStream) getActiveQueue() *chunkQueue {
	if s.whole != nil {
		return &s.whole.pieces
	}
	return &s.changes
}

// AdvanceCopies sends the chunks and the delayed outputs that are due. It returns the size of the changes that it has encoded.
func (s *State) AdvanceCopies(context *Context, host CopyHost) (encodedSize int) {
	s.context = context
	for index := 0; index < len(s.copying.due); index++ { //nolint:intrange // A visit may append to the slice.
		table := s.copying.due[index]
		s.releaseOutputs(table) // The outputs that a new secondary ID has released do not wait for its copy.
		if tracker := table.tracker; tracker != nil && !table.isDropped {
			encodedSize += tracker.encodeChanges()
			tracker.sendChunks(host)
		}
		table.isCopyDue = false
	}
	clear(s.copying.due)
	s.copying.due = s.copying.due[:0]
	return encodedSize
}

// StopCopies is for a replica that no longer leads. Gateways send the batches of its delayed responses again.
func (s *State) StopCopies() {
	for _, table := range s.copying.waiting {
		table.delayed, table.delayedNotificationCounts = nil, nil
		table.markCopying()
	}
	for _, table := range s.tables {
		if table.tracker != nil {
			table.tracker.stream = nil
		}
	}
	s.delayedSize, s.dividedBatches = 0, nil
}

// encodeChanges queues what has changed since the last call, and returns its size.
func (k *changeTracker) encodeChanges() (size int) {
	table, now := k.table, k.table.getContext().Now
	if k.stream == nil {
		k.stream = &copyStream{}
	}
	stream := k.stream
	if stream.whole == nil && len(stream.changes.chunks) == 0 {
		stream.progressAt = now
	}
	// An acknowledgement of an earlier leader's chunk can pass encodedIndex, and removes the changes up to it from the list.
	baseIndex := max(stream.encodedIndex, k.acknowledgedIndex)
	if baseIndex == k.changedIndex {
		stream.needsWholeCopy = false
		return 0
	}
	// Guard COPY_UNLISTED: the list of changes must reach back to the base.
	stream.needsWholeCopy = stream.needsWholeCopy || baseIndex < k.unlistedIndex
	table.refreshAge()
	if !stream.needsWholeCopy {
		var data []byte
		if changed := k.listChangedRecords(baseIndex); changed != nil {
			data = table.EncodeChanges(changed, maxChangeChunkSize)
		}
		if stream.needsWholeCopy = data == nil || stream.changes.size > maxQueuedChangeSize; !stream.needsWholeCopy {
			chunk := k.newChunk(baseIndex, k.changedIndex)
			chunk.Data, stream.encodedIndex = data, k.changedIndex
			stream.changes.addChunk(chunk, now)
			table.shared.uncheckedChangeSize += len(data)
			return len(data)
		}
	}
	// An earlier whole copy completes first, so that responses are released under any load.
	if stream.whole == nil && table.admitWholeCopy() {
		stream.whole = &wholeCopy{index: k.changedIndex, startedAt: now, encoder: table.NewCopyEncoder()}
		stream.changes, stream.encodedIndex, stream.needsWholeCopy = chunkQueue{}, k.changedIndex, false
	}
	return 0
}

func (k *changeTracker) newChunk(baseIndex, index uint64) *peerpb.CopyChunk {
	return &peerpb.CopyChunk{Namespace: k.table.Namespace.Name, SecondaryId: k.secondaryID, BaseIndex: baseIndex, Index: index}
}

// encodePieces keeps the encoding of the whole copy just ahead of the window.
func (k *changeTracker) encodePieces(host CopyHost) {
	whole, term := k.stream.whole, k.table.getContext().Term
	if whole == nil || whole.encoder == nil || whole.isEncoding || whole.pieces.size > copyWindowSize {
		return
	}
	whole.isEncoding = true
	var pieces lockstore.ChunkList
	var isComplete bool
	encoder := whole.encoder
	host.RunInBackground(func() {
		isComplete, _ = encoder.WriteChunks(&pieces, copyWindowSize/4/lockstore.ChunkSize) // A ChunkList returns no error.
	}, func() {
		for i, data := range pieces {
			piece := k.newChunk(0, whole.index)
			piece.Data, piece.Term, piece.Piece, piece.IsLastPiece = data, term, whole.pieceCount, isComplete && i == len(pieces)-1
			whole.pieces.addChunk(piece, whole.startedAt)
			whole.pieceCount++
		}
		k.table.markCopying()
		if whole.isEncoding = false; isComplete {
			whole.encoder = nil
		}
	})
}

func (k *changeTracker) sendChunks(host CopyHost) {
	k.encodePieces(host)
	stream, group, now := k.stream, k.table.Namespace.Secondary.Group, k.table.getContext().Now
	queue := stream.getActiveQueue()
	if waitingSince := max(stream.progressAt, stream.probedAt); queue.sentCount > 0 && now.Sub(waitingSince) >= copyProbeInterval {
		// A chunk whose base is its index has no effect. It is answered with an acknowledgement, or with a gap.
		index := queue.chunks[queue.sentCount-1].Index
		if host.SendProbe(group, k.newChunk(index, index), waitingSince) {
			stream.probedAt = now
		}
	}
	for ; queue.sentCount < len(queue.chunks) && queue.sentSize < copyWindowSize; queue.sentCount++ {
		chunk := queue.chunks[queue.sentCount].CopyChunk
		queue.sentSize += len(chunk.Data)
		host.SendChunk(group, chunk)
	}
}

// ReceiveCopyReply sends the outputs and the chunks that reply and its further replies make due.
func (s *State) ReceiveCopyReply(context *Context, host CopyHost, reply *peerpb.CopyReply) {
	s.context = context
	s.advanceStream(host, reply)
	for _, further := range reply.FurtherReplies {
		s.advanceStream(host, further)
	}
}

func (s *State) advanceStream(host CopyHost, reply *peerpb.CopyReply) {
	context, tracker := s.context, s.findTracker(reply)
	if tracker == nil || tracker.stream == nil {
		return
	}
	tracker.acknowledgeChanges(reply)
	s.releaseOutputs(tracker.table)

	stream, now := tracker.stream, context.Now
	hasProgress := stream.changes.removeChunks(func(chunk *peerpb.CopyChunk) bool { return chunk.Index <= reply.Index })
	if whole := stream.whole; whole != nil && whole.index <= reply.Index {
		stream.whole, hasProgress = nil, true
		tracker.table.markCopying()
	} else if whole != nil && reply.PendingTerm == context.Term && reply.PendingIndex == whole.index {
		hasProgress = whole.pieces.removeChunks(func(piece *peerpb.CopyChunk) bool { return piece.Piece < reply.PieceCount })
	}
	if hasProgress {
		stream.progressAt, stream.resentAt = now, 0
	}
	// Each chunk after a lost one reports the same gap.
	if queue := stream.getActiveQueue(); reply.HasGap && reply.Index >= tracker.acknowledgedIndex && now.Sub(stream.resentAt) >= copyProbeInterval {
		queue.sentCount, queue.sentSize, stream.resentAt = 0, 0, now
	}
	tracker.sendChunks(host)
}

// BuildAcknowledgementCommand returns the command that logs the leader's new acknowledgements and long stalls, or nil.
func (s *State) BuildAcknowledgementCommand() *statepb.Command {
	var replies, stalledCopies []*peerpb.CopyReply
	for _, table := range s.copying.waiting {
		if k := table.tracker; k != nil && k.acknowledgedIndex > k.loggedIndex {
			replies = append(replies, &peerpb.CopyReply{
				Namespace: table.Namespace.Name, SecondaryId: k.secondaryID, Index: k.acknowledgedIndex, Version: k.secondaryVersion,
			})
		} else if k != nil && !k.isStalled && s.version >= stalledCopyVersion && k.hasStalledSince(s.context.Now.Add(-copyStallTimeout)) {
			stalledCopies = append(stalledCopies, &peerpb.CopyReply{Namespace: table.Namespace.Name, SecondaryId: k.secondaryID})
		}
	}
	list := &statepb.CopyReplyList{Replies: replies, StalledCopies: stalledCopies}
	if len(list.Replies)+len(list.StalledCopies) == 0 {
		return nil
	}
	return &statepb.Command{Kind: &statepb.Command_AcknowledgeCopies{AcknowledgeCopies: list}}
}

// ListStalledCopies returns the namespaces whose secondaries have made no progress on an outstanding chunk after since.
func (s *State) ListStalledCopies(since clock.Instant) (namespaces []*meridianv1.Namespace) {
	for _, table := range s.copying.waiting {
		if k := table.tracker; k != nil && k.hasStalledSince(since) && len(namespaces) < maxCopyReportCount {
			namespaces = append(namespaces, table.Namespace)
		}
	}
	return namespaces
}

func (k *changeTracker) hasStalledSince(since clock.Instant) bool {
	return k.stream != nil && k.stream.getActiveQueue().sentCount > 0 && k.stream.progressAt < since
}

// getSecondaryLag returns, on a leader, the age of the oldest chunk that the table's secondary has not acknowledged, or 0.
func (t *Table) getSecondaryLag(now clock.Instant) time.Duration {
	switch k := t.tracker; {
	case k == nil || k.stream == nil:
		return 0
	case k.stream.whole != nil:
		return now.Sub(k.stream.whole.startedAt)
	case len(k.stream.changes.chunks) > 0:
		return now.Sub(k.stream.changes.chunks[0].queuedAt)
	default:
		return 0
	}
}
