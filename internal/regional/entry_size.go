package regional

// A replica answers no heartbeat and no renewal while it applies an entry, and a confirmation waits for the committed
// ones. So a backlog enters the log in entries of a bounded apply time, however slow the machine (journal/renewals-in-overload.md).

import (
	"slices"

	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// maxFullEntrySize is the size at which an entry of a fast machine takes no more commands.
	maxFullEntrySize = 128 << 10
	// These bound the pipeline of full entries. Smaller ones are paced.
	minUnappliedEntries = 2
	maxUnappliedEntries = 16
)

func (r *Replica) getFullEntrySize() int { return min(r.applyMeter.GetEntrySize(), maxFullEntrySize) }

// recordApplyTime follows the apply of an entry of size bytes. proposed is nil unless this leader has proposed it.
func (r *Replica) recordApplyTime(size int, proposed *proposal) {
	// A small log window gives short entries, which must be able to enlarge it.
	isLong, usesWindow := size >= LongEntrySize, proposed != nil && proposed.entry.HasBulk()
	if !isLong && !usesWindow {
		return
	}
	duration := r.environment.Now().Sub(r.context.Now)
	if isLong {
		r.placement.speed.recordApply(size, duration)
		r.applyMeter.RecordApply(size, duration)
	}
	if proposed != nil {
		r.leadership.writes.RecordApplyTime(size, duration)
	}
}

// isEntryFull reports whether the pending commands fill an entry.
func (r *Replica) isEntryFull() bool { return r.leadership.pendingSize >= r.getFullEntrySize() }

func (r *Replica) isPipelineFull() bool {
	proposals, size := r.leadership.proposals, 0
	for i := range proposals {
		size += proposals[i].size
	}
	return len(proposals) >= maxUnappliedEntries || len(proposals) >= minUnappliedEntries && size >= r.applyMeter.GetPipelineSize()
}

// divideLongBatch replaces the pending command at index with two, if it is a batch of writes that would take too long
// to apply. Only the last part has the ID, which completes the batch at its gateway.
func (r *Replica) divideLongBatch(index int) {
	leader, maxSize := r.leadership, r.applyMeter.GetEntrySize()
	command := leader.pendingCommands[index]
	batch := command.GetBatch()
	if len(batch.GetSegments()) <= maxSize || batch.Kind != peerpb.BatchKind_BATCH_KIND_WRITE {
		return
	}
	rest := batch.Segments
	for err := error(nil); len(batch.Segments)-len(rest) < maxSize; {
		if _, rest, err = protocol.CutSegment(rest); err != nil || len(rest) == 0 {
			return
		}
	}
	first := newBatchCommand(flowcontrol.NewBatchPart(batch, 0, batch.Segments[:len(batch.Segments)-len(rest)]))
	last := newBatchCommand(flowcontrol.NewBatchPart(batch, batch.Id, rest))
	leader.pendingSize += first.SizeVT() + last.SizeVT() - command.SizeVT()
	leader.pendingCommands = slices.Replace(leader.pendingCommands, index, index+1, first, last)
}

func newBatchCommand(batch *peerpb.Batch) *statepb.Command {
	return &statepb.Command{Kind: &statepb.Command_Batch{Batch: batch}}
}
