package regional

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/lockstate"
	"github.com/cinderholt/meridian/internal/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/peerpb"
)

const reportInterval = 250 * time.Millisecond

// moveState is a leader's progress in surrendering namespaces. Only the freeze
// is replicated, so a new leader starts each stream again.
type moveState struct {
	viewIndex         uint64
	outgoing          []*outgoingMove
	epochsRequestedAt clock.Instant
}

type outgoingMove struct {
	move  *meridianv1.Move
	table *lockstate.Table
	// stream is nil if the table stays in this group or is deleted.
	stream         *exportStream
	isFreezeQueued bool
	reportedAt     clock.Instant
	// reportedChunkCount chunks were acknowledged at progressReportedAt.
	reportedChunkCount int
	progressReportedAt clock.Instant
}

func (r *Replica) advanceMoves() {
	state := &r.leadership.moves
	if index := r.state.View().Index; state.viewIndex != index {
		state.viewIndex = index
		r.refreshOutgoingMoves()
	}
	for _, outgoing := range state.outgoing {
		r.advanceMove(outgoing, r.environment.Now())
	}
}

func (r *Replica) refreshOutgoingMoves() {
	var current []*outgoingMove
	frozenAt := map[uint64]clock.Instant{}
	for _, table := range r.state.Tables() {
		move := table.Namespace().Move
		if move == nil {
			continue
		}
		outgoing := r.findOutgoingMove(table.Namespace().Name, move.Id)
		if outgoing == nil {
			outgoing = &outgoingMove{move: move, table: table}
			if move.DestinationGroup != "" && move.DestinationGroup != r.group {
				outgoing.stream = &exportStream{}
			}
		}
		current, frozenAt[move.Id] = append(current, outgoing), r.frozenAt[move.Id]
	}
	r.leadership.moves.outgoing, r.frozenAt = current, frozenAt
}

func (r *Replica) findOutgoingMove(namespace string, moveID uint64) *outgoingMove {
	moves := r.leadership.moves.outgoing
	index := slices.IndexFunc(moves, func(m *outgoingMove) bool { return m.move.Id == moveID && m.table.Namespace().Name == namespace })
	if index < 0 {
		return nil
	}
	return moves[index]
}

func (r *Replica) advanceMove(outgoing *outgoingMove, now clock.Instant) {
	table, stream := outgoing.table, outgoing.stream
	if stream != nil {
		r.advanceStream(outgoing, now)
	}
	if !table.IsFrozen() {
		// Waiting for the first copy keeps the freeze short, and shows that the
		// destination is reachable.
		if !outgoing.isFreezeQueued && (stream == nil || stream.isDelivered()) {
			outgoing.isFreezeQueued = true
			r.queueCommand(&statepb.Command{Kind: &statepb.Command_Freeze{
				Freeze: &statepb.Freeze{Namespace: table.Namespace().Name, MoveId: outgoing.move.Id},
			}})
		}
		if stream != nil && stream.acknowledgedCount > outgoing.reportedChunkCount && now.Sub(outgoing.progressReportedAt) >= reportInterval {
			outgoing.reportedChunkCount, outgoing.progressReportedAt = stream.acknowledgedCount, now
			r.sendNamespaceReport(peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPYING, table.Namespace())
		}
		return
	}

	if r.frozenAt[outgoing.move.Id] == 0 {
		r.frozenAt[outgoing.move.Id] = now
	}
	isDeletion := outgoing.move.DestinationGroup == ""
	mayHaveHolders := table.LockCount() > 0 && now.Sub(r.frozenAt[outgoing.move.Id]) <= r.getLongestSessionWait()
	if stream != nil && !stream.isComplete || isDeletion && mayHaveHolders || now.Sub(outgoing.reportedAt) < reportInterval {
		return
	}
	outgoing.reportedAt = now
	r.sendNamespaceReport(peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_SURRENDERED, table.Namespace())
}

func (r *Replica) requestEpochs(now clock.Instant) {
	state := &r.leadership.moves
	if now.Sub(state.epochsRequestedAt) < reportInterval {
		return
	}
	state.epochsRequestedAt = now
	for _, table := range r.state.Tables() {
		if table.NeedsEpoch() {
			r.sendNamespaceReport(peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_EPOCH_NEEDED, table.Namespace())
		}
	}
}

func (r *Replica) sendNamespaceReport(kind peerpb.NamespaceReportKind, namespace *meridianv1.Namespace) {
	report := &peerpb.NamespaceReport{
		Kind: kind, Group: r.group, Namespace: namespace.Name, Epoch: namespace.Epoch, MoveId: namespace.Move.GetId(),
	}
	r.sendToVoters(&peerpb.Envelope{Body: &peerpb.Envelope_NamespaceReport{NamespaceReport: report}})
}
