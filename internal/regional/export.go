package regional

import (
	"cmp"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	maxUnacknowledgedChunks = (8 << 20) / lockstore.ChunkSize
	chunksPerEncoding       = (1 << 20) / lockstore.ChunkSize
	// chunkTimeout is how long a stream waits for progress before it sends its
	// unacknowledged chunks again, to the destination's next replica.
	chunkTimeout = 1500 * time.Millisecond
)

// exportStream sends a table to another group: first a copy, then, after the
// freeze, the changes since that copy.
type exportStream struct {
	// capture is the state that chunks add up to once encoder is nil. It is nil
	// before the first copy.
	capture *lockstore.TableCapture
	encoder *lockstore.TableEncoder
	// The acknowledged elements of chunks are nil.
	chunks     lockstore.ChunkList
	isEncoding bool
	// hasFrozenState is true once capture is the frozen table.
	hasFrozenState bool

	destination                   string
	destinationVersion            uint32
	sentCount, acknowledgedCount  int
	progressAt                    clock.Instant
	isComplete, isDestinationFull bool
}

func (s *exportStream) isDelivered() bool {
	return s.capture != nil && s.encoder == nil && s.acknowledgedCount == len(s.chunks)
}

func (r *Replica) advanceStream(outgoing *outgoingMove, now clock.Instant) {
	stream := outgoing.stream
	if stream.isComplete {
		return
	}
	r.encodeChunks(stream, outgoing.table)

	if stream.sentCount == stream.acknowledgedCount {
		stream.progressAt = now
	}
	if stream.destination == "" || now.Sub(stream.progressAt) > chunkTimeout {
		replicas := r.environment.Config().ListReplicas(outgoing.move.DestinationGroup)
		if len(replicas) == 0 {
			return
		}
		stream.destination = replicas[(slices.Index(replicas, stream.destination)+1)%len(replicas)]
		stream.sentCount, stream.progressAt = stream.acknowledgedCount, now
	}
	for ; stream.sentCount < min(len(stream.chunks), stream.acknowledgedCount+maxUnacknowledgedChunks); stream.sentCount++ {
		r.sendImportChunk(stream.destination, outgoing.move.DestinationGroup, &peerpb.ImportChunk{
			Namespace:   outgoing.table.Namespace.Name,
			MoveId:      outgoing.move.Id,
			StreamId:    r.member.Term(),
			Sequence:    uint64(stream.sentCount),
			Data:        stream.chunks[stream.sentCount],
			Final:       stream.hasFrozenState && stream.encoder == nil && stream.sentCount == len(stream.chunks)-1,
			SourceNode:  r.environment.Node().Name,
			SourceGroup: r.group,
		})
	}
}

// encodeChunks keeps the encoding just ahead of the send window, so that a stream's
// memory does not depend on the size of its table.
func (r *Replica) encodeChunks(stream *exportStream, table *lockstate.Table) {
	if stream.encoder == nil && (stream.capture == nil || table.IsFrozen() && !stream.hasFrozenState) {
		capture := table.Capture()
		stream.encoder = lockstore.NewTableEncoder(capture, cmp.Or(stream.capture, &lockstore.TableCapture{}))
		stream.capture, stream.hasFrozenState = capture, table.IsFrozen()
	}
	if stream.encoder == nil || stream.isEncoding || len(stream.chunks)-stream.acknowledgedCount > maxUnacknowledgedChunks {
		return
	}
	stream.isEncoding = true
	var chunks lockstore.ChunkList
	var isComplete bool
	encoder := stream.encoder
	r.environment.RunInBackground(func() (err error) {
		isComplete, err = encoder.WriteChunks(&chunks, chunksPerEncoding)
		return err
	}, func(err error) {
		if err != nil {
			r.environment.Fail(err)
			return
		}
		stream.isEncoding, stream.chunks = false, append(stream.chunks, chunks...)
		if isComplete {
			stream.encoder = nil
		}
	})
}

func (r *Replica) sendImportChunk(node, group string, chunk *peerpb.ImportChunk) {
	r.environment.Send(&peerpb.Envelope{
		To: node, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: group, Lane: peerpb.Lane_LANE_BULK, Body: &peerpb.Envelope_ImportChunk{ImportChunk: chunk},
	})
}

func (r *Replica) receiveImportChunk(envelope *peerpb.Envelope, chunk *peerpb.ImportChunk) {
	switch leader := r.member.Leader(); {
	case r.leadership != nil:
		if r.isRegistered() {
			r.leadership.imports.AddChunk(chunk)
		}
	case leader != "" && actor.GetSenderGroup(r.environment.Config(), envelope) != r.group: // A chunk is forwarded only once.
		r.sendImportChunk(leader, r.group, chunk)
	}
}

func (r *Replica) queueImportChunk(chunk *peerpb.ImportChunk) {
	r.queueCommand(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: chunk}})
}

func (r *Replica) receiveImportReply(from string, reply *peerpb.ImportReply) {
	if r.leadership == nil {
		return
	}
	outgoing := r.findOutgoingMove(reply.Namespace, protocol.MoveID(reply.MoveId))
	if outgoing == nil || outgoing.stream == nil {
		return
	}
	stream := outgoing.stream
	// An earlier leader's stream may be the one that completed.
	stream.isComplete = stream.isComplete || reply.Complete
	stream.destinationVersion = reply.Version
	stream.isDestinationFull = stream.isDestinationFull || reply.Full
	if count := int(reply.ChunkCount); reply.StreamId == r.member.Term() && count > stream.acknowledgedCount {
		clear(stream.chunks[stream.acknowledgedCount:count])
		stream.acknowledgedCount, stream.sentCount, stream.progressAt = count, max(stream.sentCount, count), r.environment.Now()
	}
	if stream.sentCount == stream.acknowledgedCount {
		// Only now, so that chunks do not overtake those that are being forwarded.
		stream.destination = from
	}
}
