package flowcontrol

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// maxRemoteCredit bounds WriteQueue.remoteCredit while no remote write waits. It covers a few batches of every region.
	maxRemoteCredit = 32 << 10
	// While remote writes wait or the queue is congested, a local write adds 1/remoteCreditDivisor of its size to the credit. That
	// keeps them from starving, and leaves the leader's own region up to eight ninths of its capacity.
	remoteCreditDivisor = 8
)

// WriteQueue decides in which order a leader logs the gateways' writes. A log is applied in order, so a request waits
// for all that was logged before it. Two kinds of writes therefore wait here, and enter the log only as a logWindow allows:
//
//   - bulk writes, while the group is contended;
//   - the writes of other regions beyond their credit, while some local ones are interactive.
//     Remote windows cover a long round trip, and would otherwise all be in front of a local request.
//
// The queue is fair among identities, and keeps each connection's order. The parts that use
// the window have HasBulk. The zero value is ready.
type WriteQueue struct {
	backlog     batchBacklog
	isContended bool
	// localUntil is interactiveTimeout after the last interactive write of the leader's region.
	localUntil clock.Instant
	// congestedUntil is overloadTimeout after the last write that waited for maxCommitDelay.
	congestedUntil clock.Instant
	// remoteCredit is the bytes of remote writes that may bypass the window. Local writes add to it as they are logged.
	remoteCredit int
	window       logWindow
}

// Size returns the bytes that wait.
func (q *WriteQueue) Size() int { return q.backlog.size }

// GetQueueSizes divides Size by origin.
func (q *WriteQueue) GetQueueSizes() QueueSizes {
	return QueueSizes{Local: q.backlog.size - q.backlog.remoteSize, Remote: q.backlog.remoteSize}
}

// SetDemand takes the group's current demand.
func (q *WriteQueue) SetDemand(demand Demand) { q.isContended = demand.isContended() }

// AddBatch takes a batch that arrived at the time now, and calls logPart for what is to be
// logged at once. isLogBehind says that a full entry already waits for the log.
func (q *WriteQueue) AddBatch(batch *peerpb.Batch, isLogBehind bool, now clock.Instant, logPart func(*peerpb.Batch)) {
	mustWait := batch.HasBulk && q.isContended
	if batch.IsRemote {
		mustWait = mustWait || q.backlog.remoteCount > 0 || len(batch.Segments) > q.remoteCredit && (isLogBehind || now < q.localUntil)
	} else if !batch.IsBackground {
		q.localUntil = now.Add(interactiveTimeout)
	}
	if mustWait && q.backlog.pushBatch(batch, batch.IsRemote, now) {
		return
	}
	if batch.IsRemote {
		q.remoteCredit = max(q.remoteCredit-len(batch.Segments), 0)
	} else {
		q.addRemoteCredit(len(batch.Segments), now)
	}
	if !q.backlog.isEmpty() {
		q.logRuns(q.removeEarlierRuns(batch), true, now, logPart)
	}
	q.window.pendingSize += GetBulkSize(batch)
	logPart(batch)
}

// addRemoteCredit takes size bytes of local writes. An overloading region's window shrinks, so its queue is empty at times.
func (q *WriteQueue) addRemoteCredit(size int, now clock.Instant) {
	if now < q.congestedUntil || q.backlog.remoteCount > 0 {
		size /= remoteCreditDivisor
	}
	if q.remoteCredit += size; q.backlog.remoteCount == 0 {
		q.remoteCredit = min(q.remoteCredit, maxRemoteCredit)
	}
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

// LogWaitingWrites calls logPart for the waiting writes that the next entry may take. That has room for freeEntrySize
// bytes. isApplyBehind says that the leader has yet to apply an entry that needs no commit for that. A further
// one would not keep it busier, and would only be in front of the sparse writes that arrive meanwhile.
func (q *WriteQueue) LogWaitingWrites(freeEntrySize int, isApplyBehind bool, now clock.Instant, logPart func(*peerpb.Batch)) {
	if q.backlog.remoteCount > 0 {
		runs, size := q.backlog.popRemoteRuns(q.remoteCredit)
		q.remoteCredit, freeEntrySize = q.remoteCredit-size, freeEntrySize-size
		q.logRuns(runs, false, now, logPart)
	}
	if q.isContended && q.backlog.bulkCount > 0 || now < q.localUntil {
		if isApplyBehind {
			return
		}
		freeEntrySize = min(freeEntrySize, q.window.getFreeSize())
	}
	runs, _ := q.backlog.popRuns(freeEntrySize)
	if q.backlog.remoteCount > 0 { // Each remote gateway has only one turn among all local connections of its identity.
		q.remoteCredit += sumLocalCosts(runs) / remoteCreditDivisor
	}
	q.logRuns(runs, true, now, logPart)
}

func sumLocalCosts(runs []Run) (cost int) {
	for index := range runs {
		if !runs[index].source.IsRemote {
			cost += runs[index].Cost
		}
	}
	return cost
}

func (q *WriteQueue) logRuns(runs []Run, usesWindow bool, now clock.Instant, logPart func(*peerpb.Batch)) {
	if sortRunsByBatch(runs); len(runs) > 0 && now.Sub(runs[0].ArrivedAt) >= maxCommitDelay {
		q.congestedUntil = now.Add(overloadTimeout)
	}
	q.backlog.joinRuns(runs, now, func(part *peerpb.Batch) {
		part.HasBulk = usesWindow
		q.window.pendingSize += GetBulkSize(part)
		logPart(part)
	})
}

// RecordProposal takes a new entry of size bytes, whose parts have bulkSize by GetBulkSize.
func (q *WriteQueue) RecordProposal(size, bulkSize int) LoggedEntry {
	return q.window.recordProposal(size, bulkSize)
}

// RecordApply takes an entry that was applied latency after its proposal.
func (q *WriteQueue) RecordApply(entry LoggedEntry, latency time.Duration) {
	q.window.recordApply(entry, latency)
}

// RecordApplyTime takes the time for which the leader has applied an entry of size bytes.
func (q *WriteQueue) RecordApplyTime(size int, duration time.Duration) {
	q.window.speed.RecordApply(size, duration)
	q.window.overhead.applyTime += duration
}

// RecordBusyTime takes the duration of one of the leader's passes, with its applies.
func (q *WriteQueue) RecordBusyTime(duration time.Duration) { q.window.overhead.busyTime += duration }

// GetBulkSize returns what part, which may be nil, takes from the window.
func GetBulkSize(part *peerpb.Batch) int {
	if part.GetHasBulk() {
		return len(part.Segments)
	}
	return 0
}
