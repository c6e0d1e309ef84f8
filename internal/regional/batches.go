package regional

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// These bound the bytes of each kind of batch that wait at a leader. The kinds have
// separate queues, so writes and reads cannot displace renewals.
const (
	// sharedQueueSize is open to all gateways. It exceeds the sum of the local
	// gateways' write windows, so they leave room for the other regions.
	sharedQueueSize = 24 << 20
	// maxQueuedSize adds 32 MiB that the gateways of other regions cannot use.
	maxQueuedSize = sharedQueueSize + 32<<20
)

// readQueue holds batches that need a confirmation of leadership.
type readQueue struct {
	waiting []*peerpb.Batch
	// size includes the batches whose confirmation is in progress.
	size int
}

func (r *Replica) receiveBatch(batch *peerpb.Batch, lane peerpb.Lane) {
	leader := r.leadership
	if leader == nil {
		r.refuseBatch(batch, peerpb.BatchOutcome_BATCH_OUTCOME_NOT_LEADER)
		return
	}
	queue := &leader.reads
	if batch.Kind == peerpb.BatchKind_BATCH_KIND_RENEW {
		queue = &leader.renewals
		if lane == peerpb.Lane_LANE_BULK {
			queue = &leader.renewalCopies
		}
	}
	switch isWrite := batch.Kind == peerpb.BatchKind_BATCH_KIND_WRITE; {
	case isWrite && r.canQueueBatch(batch, leader.pendingSize):
		r.queueBatch(batch)
	case !isWrite && r.canQueueBatch(batch, queue.size):
		queue.waiting, queue.size = append(queue.waiting, batch), queue.size+len(batch.Segments)
	default:
		r.refusedBatchCount++
		r.refuseBatch(batch, peerpb.BatchOutcome_BATCH_OUTCOME_OVERLOADED)
	}
}

func (r *Replica) canQueueBatch(batch *peerpb.Batch, queuedSize int) bool {
	if queuedSize < sharedQueueSize {
		return true
	}
	gateway := r.environment.Config().FindNode(batch.Gateway)
	return gateway != nil && gateway.Region == r.environment.Node().Region && queuedSize < maxQueuedSize
}

func (r *Replica) queueBatch(batch *peerpb.Batch) {
	r.queueCommand(&statepb.Command{Kind: &statepb.Command_Batch{Batch: batch}})
}

func (r *Replica) refuseBatch(batch *peerpb.Batch, outcome peerpb.BatchOutcome) {
	r.environment.Send(&peerpb.Envelope{
		To: batch.Gateway, ToRole: meridianv1.Role_ROLE_GATEWAY,
		Body: &peerpb.Envelope_BatchReply{BatchReply: &peerpb.BatchReply{BatchIds: []uint64{batch.Id}, Outcome: outcome}},
	})
	if outcome == peerpb.BatchOutcome_BATCH_OUTCOME_NOT_LEADER {
		r.sendLeaderInfo(batch.Gateway, 0)
	}
}

// confirmReads answers the waiting batches once a quorum has confirmed that this
// replica still leads. It reports whether there were any.
func (r *Replica) confirmReads(queue *readQueue, lane peerpb.Lane) bool {
	leader, batches := r.leadership, queue.waiting
	if len(batches) == 0 {
		return false
	}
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
		context := r.refreshContext()
		for _, batch := range batches {
			queue.size -= len(batch.Segments)
			if batch.Kind == peerpb.BatchKind_BATCH_KIND_RENEW && r.state.LogsRenewals() {
				r.queueBatch(batch)
			} else {
				r.state.AnswerReads(context, batch)
			}
		}
		r.outbox.flush(lane)
	})
	return true
}
