package flowcontrol

import (
	"cmp"
	"hash/crc64"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxQueuedRunSize is the size above which a segment is divided. A gateway's single run is smaller.
const maxQueuedRunSize = 2 * Quantum

var gatewayHashTable = crc64.MakeTable(crc64.ECMA)

// batchBacklog holds the batches that wait at a leader. It divides them, so that identities take turns, and
// hands them out in parts. Only a batch's last part has its ID, which completes it at the gateway.
type batchBacklog struct {
	backlog
	// size is the memory of the batches that have runs in backlog. Of those, remoteCount have IsRemote, and bulkCount HasBulk.
	size, remoteCount, bulkCount int
	// remoteSize is the part of size that has IsRemote.
	remoteSize int
	// pushedCount is the last queuedBatch.sequenceNumber.
	pushedCount uint64
	// unstarted has the batches of which no run has left.
	unstarted map[batchKey]bool
}

type batchKey struct {
	gateway string
	id      uint64
}

// queuedBatch is a batch of which runCount runs still wait.
type queuedBatch struct {
	*peerpb.Batch
	runCount       int
	sequenceNumber uint64
}

// pushBatch reports false for a batch with no segment. If isByGateway, an identity's gateways take
// turns, and not its connections. Thousands of those would give nearly every request a part of its own.
func (b *batchBacklog) pushBatch(batch *peerpb.Batch, isByGateway bool, arrivedAt clock.Instant) (isQueued bool) {
	key := batchKey{batch.Gateway, batch.Id}
	if b.unstarted[key] { // Its gateway has sent it again, because a later batch has overtaken it.
		return true
	}
	b.pushedCount++
	source, flowID := &queuedBatch{Batch: batch, sequenceNumber: b.pushedCount}, protocol.ConnectionID(crc64.Checksum([]byte(batch.Gateway), gatewayHashTable))
	for segment, rest, err := protocol.CutSegment(batch.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
		if !isByGateway {
			flowID = segment.Connection
		}
		b.pushSegment(source, flowID, segment, arrivedAt)
	}
	if source.runCount > 0 {
		if b.countBatch(batch, 1); b.unstarted == nil {
			b.unstarted = map[batchKey]bool{}
		}
		b.unstarted[key] = batch.Id != 0
	}
	return source.runCount > 0
}

func (b *batchBacklog) countBatch(batch *peerpb.Batch, sign int) {
	if b.size += sign * len(batch.Segments); batch.IsRemote {
		b.remoteCount, b.remoteSize = b.remoteCount+sign, b.remoteSize+sign*len(batch.Segments)
	}
	if batch.HasBulk {
		b.bulkCount += sign
	}
}

// pushSegment divides segment into runs of about Quantum bytes.
func (b *batchBacklog) pushSegment(source *queuedBatch, flowID protocol.ConnectionID, segment protocol.Segment, arrivedAt clock.Instant) {
	for rest, isFirst := segment.Items, true; isFirst || len(rest) > 0; isFirst = false {
		segment.Items, rest = rest, nil
		if len(segment.Items) > maxQueuedRunSize {
			if first, others, err := protocol.CutItems(segment.Items, Quantum); err == nil {
				segment.Items, rest = first, others
			}
		}
		source.runCount++
		b.pushToFlow(flowID, Run{Segment: segment, Cost: protocol.SegmentHeaderSize + len(segment.Items), ArrivedAt: arrivedAt, source: source})
	}
}

// popRuns returns the next runs, until they have minSize bytes, and their size.
func (b *batchBacklog) popRuns(minSize int) (runs []Run, size int) {
	for ; size < minSize && !b.isEmpty(); size += runs[len(runs)-1].Cost {
		runs = append(runs, b.popRun())
	}
	return runs, size
}

// popRemoteRuns is popRuns for the batches that have IsRemote. Beside local ones, it takes no turn from any flow.
func (b *batchBacklog) popRemoteRuns(minSize int) (runs []Run, size int) {
	if b.size == b.remoteSize || minSize <= 0 {
		return b.popRuns(minSize)
	}
	runs = b.removeRuns(func(run *Run) bool {
		isSelected := run.source.IsRemote && size < minSize
		if isSelected {
			size += run.Cost
		}
		return isSelected
	})
	return runs, size
}

// sortRunsByBatch lets joinRuns make one part of each batch. It keeps each connection's order, which is that of its batches.
func sortRunsByBatch(runs []Run) {
	slices.SortStableFunc(runs, func(first, second Run) int {
		return cmp.Compare(first.source.sequenceNumber, second.source.sequenceNumber)
	})
}

// joinRuns calls takePart with one part for the consecutive runs of each batch. runs have been removed from the backlog.
func (b *batchBacklog) joinRuns(runs []Run, now clock.Instant, takePart func(*peerpb.Batch)) {
	for len(runs) > 0 {
		source, count, size := runs[0].source, 0, 0
		for ; count < len(runs) && runs[count].source == source; count++ {
			size += runs[count].Cost
		}
		delete(b.unstarted, batchKey{source.Gateway, source.Id})
		part := NewBatchPart(source.Batch, 0, make([]byte, 0, size))
		for i := range count {
			part.Segments = protocol.AppendSegment(part.Segments, runs[i].Segment)
		}
		if source.runCount -= count; source.runCount == 0 {
			part.Id, part.DividedBatchId = source.Id, source.DividedBatchId
			b.countBatch(source.Batch, -1)
		}
		// The gateway has failed an older batch. After a longer wait, a run could outlast the tombstone of its session.
		if now.Sub(runs[0].ArrivedAt) < RequestTimeout {
			takePart(part)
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
