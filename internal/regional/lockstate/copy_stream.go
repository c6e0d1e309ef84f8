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
	// whole is nil unless a whole copy is in transit.
	whole *wholeCopy
	// sentIndex is the highest index of a chunk or piece that this leader has sent.
	sentIndex uint64
	// progressAt is the last acknowledgement of a chunk, or a later time at which none was outstanding.
	progressAt, probedAt, resentAt clock.Instant
}

// getActiveQueue is for a leader. The backlog is sent once the secondary has its base.
func (k *changeTracker) getActiveQueue() *chunkQueue {
	switch {
	case k.stream.whole != nil:
		return &k.stream.whole.pieces
	case k.needsWholeCopy():
		return &chunkQueue{}
	default:
		return &k.backlog
	}
}

// needsWholeCopy reports whether the backlog does not reach back to the secondary's copy.
func (k *changeTracker) needsWholeCopy() bool { return k.acknowledgedIndex < k.unlistedIndex }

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
			table.tracker.backlog.restartSending()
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
	if stream.whole == nil && stream.sentIndex <= k.acknowledgedIndex {
		stream.progressAt = now
	}
	if stream.whole != nil || !k.needsWholeCopy() {
		size = k.extendBacklog()
	}
	// An earlier whole copy completes first, so that responses are released under any load.
	if stream.whole == nil && k.needsWholeCopy() && table.admitWholeCopy() {
		table.refreshAge()
		k.discardBacklog()
		stream.whole = &wholeCopy{index: k.changedIndex, startedAt: now, encoder: table.NewCopyEncoder()}
	}
	return size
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
	queue := k.getActiveQueue()
	if waitingSince := max(stream.progressAt, stream.probedAt); queue.sentCount > 0 && now.Sub(waitingSince) >= copyProbeInterval {
		// A chunk whose base is its index has no effect. It is answered with an acknowledgement, or with a gap.
		index := queue.chunks[queue.sentCount-1].Index
		if host.SendProbe(group, k.newChunk(index, index), waitingSince) {
			stream.probedAt = now
		}
	}
	for ; queue.sentCount < len(queue.chunks) && queue.sentSize < copyWindowSize; queue.sentCount++ {
		chunk := queue.chunks[queue.sentCount].CopyChunk
		queue.sentSize, stream.sentIndex = queue.sentSize+len(chunk.Data), max(stream.sentIndex, chunk.Index)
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
	hasProgress := tracker.trimBacklog()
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
	if reply.HasGap && reply.Index >= tracker.acknowledgedIndex && now.Sub(stream.resentAt) >= copyProbeInterval {
		tracker.getActiveQueue().restartSending()
		stream.resentAt = now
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
	return k.stream != nil && k.getActiveQueue().sentCount > 0 && k.stream.progressAt < since
}

// getSecondaryLag returns, on a leader, the age of the oldest chunk that the table's secondary has not acknowledged, or 0.
func (t *Table) getSecondaryLag(now clock.Instant) time.Duration {
	switch k := t.tracker; {
	case k == nil || k.stream == nil:
		return 0
	case k.stream.whole != nil:
		return now.Sub(k.stream.whole.startedAt)
	case len(k.backlog.chunks) > 0:
		return now.Sub(k.backlog.chunks[0].queuedAt)
	default:
		return 0
	}
}
