package flowcontrol

import (
	"cmp"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxQueuedRunSize is the size above which a segment is divided. A gateway's single run is smaller.
const maxQueuedRunSize = 2 * Quantum

// WriteQueue decides in which order a leader logs the gateways' writes. A log is applied in order, so
// a request waits for all that was logged before it. While the group is contended, bulk writes therefore
// wait here, and enter the log only as a logWindow allows. Sparse writes overtake them.
//
// The queue is fair among identities and then among connections, and keeps each connection's order. It
// divides bulk batches for that. Only a batch's last part has its ID, which completes it at the gateway.
// The parts that use the window have HasBulk. The zero value is ready.
type WriteQueue struct {
	backlog backlog
	// size is the memory of the batches that have runs in backlog.
	size        int
	isContended bool
	window      logWindow
}

// queuedBatch is a batch of which runCount runs are not yet logged.
type queuedBatch struct {
	*peerpb.Batch
	runCount int
}

// Size returns the bytes that wait.
func (q *WriteQueue) Size() int { return q.size }

// SetDemand takes the group's current demand.
func (q *WriteQueue) SetDemand(demand Demand) { q.isContended = demand.isContended() }

// AddBatch takes a batch that arrived at arrivedAt, and calls logPart for what is to be logged at once.
func (q *WriteQueue) AddBatch(batch *peerpb.Batch, arrivedAt, now clock.Instant, logPart func(*peerpb.Batch)) {
	if batch.HasBulk && q.isContended {
		source := &queuedBatch{Batch: batch}
		for segment, rest, err := protocol.CutSegment(batch.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
			q.pushSegment(source, segment, arrivedAt)
		}
		if source.runCount > 0 {
			q.size += len(batch.Segments)
			return
		}
	}
	if !q.backlog.isEmpty() {
		q.logRuns(q.removeEarlierRuns(batch), now, logPart)
	}
	q.window.pendingSize += GetBulkSize(batch)
	logPart(batch)
}

// removeEarlierRuns returns the waiting runs of the connections in batch, which must precede it. Letting
// its segments wait instead would keep a connection in the queue for as long as it sends, however little.
func (q *WriteQueue) removeEarlierRuns(batch *peerpb.Batch) []Run {
	connections := map[protocol.ConnectionID]bool{}
	for segment, rest, err := protocol.CutSegment(batch.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
		if _, connectionSize := q.backlog.getSizes(&segment); connectionSize > 0 {
			connections[segment.Connection] = true
		}
	}
	if len(connections) == 0 {
		return nil
	}
	return q.backlog.removeRuns(func(run *Run) bool { return connections[run.Connection] })
}

// pushSegment divides segment into runs of about Quantum bytes.
func (q *WriteQueue) pushSegment(source *queuedBatch, segment protocol.Segment, arrivedAt clock.Instant) {
	for rest, isFirst := segment.Items, true; isFirst || len(rest) > 0; isFirst = false {
		segment.Items, rest = rest, nil
		if len(segment.Items) > maxQueuedRunSize {
			if first, others, err := protocol.CutItems(segment.Items, Quantum); err == nil {
				segment.Items, rest = first, others
			}
		}
		source.runCount++
		q.backlog.pushRun(Run{Segment: segment, Cost: protocol.SegmentHeaderSize + len(segment.Items), ArrivedAt: arrivedAt, source: source})
	}
}

// LogWaitingWrites calls logPart for the waiting writes that the next entry may take.
func (q *WriteQueue) LogWaitingWrites(now clock.Instant, logPart func(*peerpb.Batch)) {
	var runs []Run
	for freeSize := q.window.getFreeSize(); !q.backlog.isEmpty() && (freeSize > 0 || !q.isContended); freeSize -= runs[len(runs)-1].Cost {
		runs = append(runs, q.backlog.popRun())
	}
	q.logRuns(runs, now, logPart)
}

// logRuns makes one part of the consecutive runs of one batch.
func (q *WriteQueue) logRuns(runs []Run, now clock.Instant, logPart func(*peerpb.Batch)) {
	for len(runs) > 0 {
		source, count, size := runs[0].source, 0, 0
		for ; count < len(runs) && runs[count].source == source; count++ {
			size += runs[count].Cost
		}
		part := NewBatchPart(source.Batch, 0, make([]byte, 0, size))
		for i := range count {
			part.Segments = protocol.AppendSegment(part.Segments, runs[i].Segment)
		}
		if source.runCount -= count; source.runCount == 0 {
			part.Id, part.DividedBatchId, q.size = source.Id, 0, q.size-len(source.Segments)
		}
		// The gateway has failed an older batch. After a longer wait, a run could outlast the tombstone of its session.
		if now.Sub(runs[0].ArrivedAt) < RequestTimeout {
			q.window.pendingSize += size
			logPart(part)
		}
		runs = runs[count:]
	}
}

// NewBatchPart returns a batch with some segments of source, which are applied as if they were in that. id is 0 unless it is the last part.
func NewBatchPart(source *peerpb.Batch, id uint64, segments []byte) *peerpb.Batch {
	part := &peerpb.Batch{
		Id: id, Segments: segments, Kind: source.Kind, Gateway: source.Gateway,
		IsRemote: source.IsRemote, RegionId: source.RegionId, HasBulk: source.HasBulk,
	}
	if id == 0 {
		part.DividedBatchId = cmp.Or(source.Id, source.DividedBatchId)
	}
	return part
}

// RecordProposal takes a new entry, whose parts have bulkSize bytes by GetBulkSize.
func (q *WriteQueue) RecordProposal(bulkSize int) LoggedEntry {
	return q.window.recordProposal(bulkSize)
}

// RecordApply takes an entry that was applied latency after its proposal.
func (q *WriteQueue) RecordApply(entry LoggedEntry, latency time.Duration) {
	q.window.recordApply(entry, latency, !q.backlog.isEmpty())
}

// RecordApplyTime takes the time for which the leader has applied an entry of size bytes.
func (q *WriteQueue) RecordApplyTime(size int, duration time.Duration) {
	q.window.recordApplyTime(size, duration)
}

// GetBulkSize returns what part, which may be nil, takes from the window.
func GetBulkSize(part *peerpb.Batch) int {
	if part.GetHasBulk() {
		return len(part.Segments)
	}
	return 0
}
