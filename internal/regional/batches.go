package regional

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// maxReadSlice is how long a leader answers one queue's reads before it handles its other
// input, so that no amount of them delays heartbeats, renewals or writes.
const maxReadSlice = time.Millisecond

// readQueue holds batches that need a confirmation of leadership. Each kind has its own,
// so reads cannot displace renewals.
type readQueue struct {
	waiting, confirmed []*peerpb.Batch
	// size adds the batches whose confirmation is in progress.
	size int
	// requestedAt is no later than the start of the confirmation of any batch in confirmed.
	requestedAt clock.Instant
}

func (r *Replica) receiveBatch(batch *peerpb.Batch) {
	leader := r.leadership
	if leader == nil {
		r.rejectBatch(batch, peerpb.BatchOutcome_BATCH_OUTCOME_NOT_LEADER)
		return
	}
	if !r.admitBatch(batch) {
		return
	}
	if batch.Kind == peerpb.BatchKind_BATCH_KIND_WRITE && !r.state.RejectUnsupportedModes(r.refreshContext, batch) {
		return
	}
	r.placement.countBatch(batch)
	queue := &leader.reads
	if batch.Kind == peerpb.BatchKind_BATCH_KIND_RENEW {
		queue = &leader.renewals
	}
	switch isWrite := batch.Kind == peerpb.BatchKind_BATCH_KIND_WRITE; {
	case isWrite && r.canQueueBatch(batch, leader.pendingSize+leader.writes.Size()+leader.remoteWrites.Size()):
		r.receiveWrites(batch)
	case !isWrite && r.canQueueBatch(batch, queue.size):
		queue.waiting, queue.size = append(queue.waiting, batch), queue.size+len(batch.Segments)
	default:
		r.rejectedBatchCount++
		r.rejectBatch(batch, peerpb.BatchOutcome_BATCH_OUTCOME_OVERLOADED)
	}
}

func (r *Replica) canQueueBatch(batch *peerpb.Batch, queuedSize int) bool {
	if queuedSize < flowcontrol.RemoteQueueLimit {
		return true
	}
	return r.isLocalGateway(batch.Gateway) && queuedSize < flowcontrol.LocalQueueLimit
}

func (r *Replica) isLocalGateway(name string) bool {
	gateway := r.environment.Config().FindNode(name)
	return gateway != nil && gateway.Region == r.environment.Node().Region
}

func (r *Replica) receiveWrites(batch *peerpb.Batch) {
	leader, now := r.leadership, r.environment.Now()
	r.outbox.findRecipient(batch.Gateway).acceptsEarlyReply = batch.AcceptsEarlyReply
	if batch.IsRemote {
		leader.remoteWrites.AddBatch(batch, now)
	} else {
		leader.remoteWrites.RecordLocalBatch(batch)
		r.queueWrites(batch, now, now)
	}
	r.queueRemoteWrites()
}

func (r *Replica) queueRemoteWrites() {
	for leader := r.leadership; !leader.remoteWrites.IsEmpty(); {
		now := r.environment.Now()
		batch, arrivedAt := leader.remoteWrites.TakeBatch(leader.pendingSize >= fullEntrySize, now)
		if batch == nil {
			return
		}
		r.queueWrites(batch, arrivedAt, now)
	}
}

func (r *Replica) queueWrites(batch *peerpb.Batch, arrivedAt, now clock.Instant) {
	leader := r.leadership
	if batch.HasBulk {
		leader.writes.SetDemand(leader.demand.GetDemand(now))
	}
	leader.writes.AddBatch(batch, arrivedAt, now, r.queueBatch)
}

// queueWaitingWrites must be called before each decision to propose an entry.
func (r *Replica) queueWaitingWrites() {
	r.queueRemoteWrites()
	if writes := &r.leadership.writes; writes.Size() > 0 {
		writes.LogWaitingWrites(r.environment.Now(), r.queueBatch)
	}
	r.leadership.imports.LogWaitingChunks(r.queueImportChunk)
}

func (r *Replica) queueBatch(batch *peerpb.Batch) {
	r.queueCommand(&statepb.Command{Kind: &statepb.Command_Batch{Batch: batch}})
}

func (r *Replica) rejectBatch(batch *peerpb.Batch, outcome peerpb.BatchOutcome) {
	r.environment.Send(&peerpb.Envelope{
		To: batch.Gateway, ToRole: meridianv1.Role_ROLE_GATEWAY,
		Body: &peerpb.Envelope_BatchReply{BatchReply: &peerpb.BatchReply{BatchIds: []uint64{batch.Id}, Outcome: outcome}},
	})
	if outcome == peerpb.BatchOutcome_BATCH_OUTCOME_NOT_LEADER {
		r.sendLeaderInfo(batch.Gateway, 0)
	}
}

// confirmReads answers the first batchCount waiting batches once a quorum has confirmed that this
// replica still leads. It reports whether there were any. onEnd follows a success or a failure within the term.
func (r *Replica) confirmReads(queue *readQueue, batchCount int, lane peerpb.Lane, onEnd func()) bool {
	if batchCount == 0 {
		return false
	}
	leader, batches, requestedAt := r.leadership, queue.waiting[:batchCount:batchCount], r.environment.Now()
	queue.waiting = append([]*peerpb.Batch(nil), queue.waiting[batchCount:]...)
	r.member.ReadIndex(func(confirmed bool) {
		if r.leadership != leader {
			return
		}
		defer onEnd()
		if !confirmed {
			// A leader that cannot reach a quorum is soon deposed.
			queue.waiting = append(batches, queue.waiting...) //nolint:gocritic // Keeps the order of arrival.
			return
		}
		if len(queue.confirmed) > 0 { // Another slice is already scheduled.
			queue.confirmed = append(queue.confirmed, batches...)
			return
		}
		queue.confirmed, queue.requestedAt = batches, requestedAt
		r.answerConfirmedReads(queue, lane)
	})
	return true
}

// answerReads reports the real cost of bulk reads, of which their gateway has only an upper bound.
func (r *Replica) answerReads(context *lockstate.Context, batch *peerpb.Batch) {
	responseSize, before := r.outbox.responseSize, r.state.Counters()
	if rest := r.state.AnswerReads(context, batch); rest != nil {
		r.queueBatch(rest)
	}
	if batch.HasBulk && batch.Kind == peerpb.BatchKind_BATCH_KIND_READ {
		after := r.state.Counters()
		cost := flowcontrol.GetRealReadCost(
			int(after.Reads-before.Reads), len(batch.Segments), r.outbox.responseSize-responseSize, int(after.ScannedRecords-before.ScannedRecords))
		reply := r.outbox.getReply(r.outbox.getGatewayID(batch.Gateway))
		reply.costs = append(reply.costs, &peerpb.BatchCost{BatchId: batch.Id, Cost: uint64(cost)})
	}
}

// answerConfirmedReads answers batches for maxReadSlice, and schedules another slice for the rest.
func (r *Replica) answerConfirmedReads(queue *readQueue, lane peerpb.Lane) {
	leader, context := r.leadership, r.refreshContext()
	context.SharedAt = queue.requestedAt
	for isDue := true; isDue; isDue = len(queue.confirmed) > 0 && r.environment.Now().Sub(context.Now) < maxReadSlice {
		batch := queue.confirmed[0]
		queue.confirmed[0], queue.confirmed, queue.size = nil, queue.confirmed[1:], queue.size-len(batch.Segments)
		r.answerReads(context, batch)
	}
	r.outbox.flush(lane)
	if len(queue.confirmed) > 0 {
		r.environment.RunInBackground(func() error { return nil }, func(error) {
			if r.leadership == leader {
				startedAt := r.environment.Now() // Flush counts only the first slice.
				r.answerConfirmedReads(queue, lane)
				leader.load.busyTime += r.environment.Now().Sub(startedAt)
			}
		})
	}
}
