package regional

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// maxReadSlice is how long a leader answers reads before it handles its other
// input, so that no amount of them delays heartbeats, renewals or writes.
const maxReadSlice = time.Millisecond

// readQueue holds the batches of reads, which need a confirmation of leadership.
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
	switch isWrite, isRenewal := batch.Kind == peerpb.BatchKind_BATCH_KIND_WRITE, batch.Kind == peerpb.BatchKind_BATCH_KIND_RENEW; {
	case isWrite && r.canQueueBatch(batch, leader.pendingSize+leader.writes.Size()):
		r.receiveWrites(batch)
	case isRenewal && r.canQueueBatch(batch, leader.renewals.waiting.Size()):
		leader.renewals.waiting.AddBatch(batch, r.environment.Now())
	case !isWrite && !isRenewal && r.canQueueBatch(batch, leader.reads.size):
		leader.reads.waiting, leader.reads.size = append(leader.reads.waiting, batch), leader.reads.size+len(batch.Segments)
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
	if batch.HasBulk {
		leader.writes.SetDemand(leader.demand.GetDemand(batch.IsRemote, now))
	}
	leader.writes.AddBatch(batch, r.isEntryFull(), now, r.queueBatch)
}

func (r *Replica) getQueueSizes() flowcontrol.QueueSizes {
	leader := r.leadership
	sizes := leader.writes.GetQueueSizes()
	sizes.Pending = leader.pendingSize
	for i := range leader.proposals {
		if proposed := &leader.proposals[i]; proposed.mayApplyEarly && proposed.index > uint64(r.member.GetStatePosition().Index) {
			sizes.Unapplied += proposed.size
		}
	}
	return sizes
}

// queueWaitingWrites must be called before each decision to propose an entry.
func (r *Replica) queueWaitingWrites() {
	if writes := &r.leadership.writes; writes.Size() > 0 {
		writes.LogWaitingWrites(r.getFullEntrySize()-r.leadership.pendingSize, r.isEarlyApplyBehind(), r.environment.Now(), r.queueBatch)
	}
	r.leadership.imports.LogWaitingChunks(r.queueImportChunk)
}

func (r *Replica) queueBatch(batch *peerpb.Batch) {
	r.queueCommand(newBatchCommand(batch))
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

// confirmReads answers the waiting reads once a quorum has confirmed that this replica still leads. It reports whether there were any.
func (r *Replica) confirmReads() bool {
	leader, queue := r.leadership, &r.leadership.reads
	if len(queue.waiting) == 0 {
		return false
	}
	batches, requestedAt := queue.waiting, r.environment.Now()
	queue.waiting = nil
	r.member.ReadIndex(func(confirmed bool) {
		if r.leadership != leader {
			return
		}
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
		r.answerConfirmedReads()
	})
	return true
}

// answerReads reports the real cost of bulk reads, of which their gateway has only an upper bound.
func (r *Replica) answerReads(context *lockstate.Context, batch *peerpb.Batch) {
	responseSize, before := r.outbox.responseSize, r.state.Counters()
	if batch.Kind != peerpb.BatchKind_BATCH_KIND_RENEW {
		r.leadership.reads.size -= len(batch.Segments)
	}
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
func (r *Replica) answerConfirmedReads() {
	queue := &r.leadership.reads
	if queue.confirmed = r.answerSlice(queue.confirmed, queue.requestedAt, maxReadSlice, peerpb.Lane_LANE_DATA); len(queue.confirmed) > 0 {
		r.scheduleSlice(r.answerConfirmedReads)
	}
}

// answerSlice answers batches, whose confirmation began at sharedAt. It returns those that remain after duration.
func (r *Replica) answerSlice(batches []*peerpb.Batch, sharedAt clock.Instant, duration time.Duration, lane peerpb.Lane) []*peerpb.Batch {
	context := r.refreshContext()
	context.SharedAt = sharedAt
	for now := context.Now; len(batches) > 0 && now.Sub(context.Now) < duration; {
		startedAt := now
		r.answerReads(context, batches[0])
		if now = r.environment.Now(); batches[0].Kind == peerpb.BatchKind_BATCH_KIND_RENEW {
			r.leadership.renewals.waiting.RecordAnswers(len(batches[0].Segments), now.Sub(startedAt))
		}
		batches[0], batches = nil, batches[1:]
	}
	r.outbox.flush(lane)
	return batches
}

// scheduleSlice calls answerBatches in a later pass of this term.
func (r *Replica) scheduleSlice(answerBatches func()) {
	leader := r.leadership
	r.environment.RunInBackground(func() error { return nil }, func(error) {
		if r.leadership == leader {
			startedAt := r.environment.Now() // Flush counts only the first slice.
			answerBatches()
			leader.load.busyTime += r.environment.Now().Sub(startedAt)
		}
	})
}
