package global

import (
	"maps"
	"time"

	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// moveBatchInterval is the least time between batches. A lone step is not delayed.
const moveBatchInterval = 50 * time.Millisecond

// moveBatcher collects the steps of moves for the leader's next entry.
type moveBatcher struct {
	// pending is nil if no step is waiting.
	pending *delegation.MoveBatchCommand
	// queuedAt is keyed by the encoded step.
	queuedAt   map[string]clock.Instant
	proposedAt clock.Instant
}

// submitCommand proposes command or, if it is the step of a move, adds it to the next
// batch. Like proposeCommand, it drops a repetition.
func (l *leader) submitCommand(command *delegation.Command) {
	key, batch := string(protocol.Marshal(command)), l.moves.pending
	if _, isRecent := l.moves.queuedAt[key]; isRecent {
		return
	}
	if batch == nil {
		batch = &delegation.MoveBatchCommand{}
	}
	if l.promises.State().AddToBatch(batch, command) {
		l.moves.pending, l.moves.queuedAt[key] = batch, l.environment.Now()
	} else {
		l.proposeCommand(command)
	}
}

func (l *leader) proposeMoveBatch() (needsFlush bool) {
	now, moves := l.environment.Now(), &l.moves
	maps.DeleteFunc(moves.queuedAt, func(_ string, queuedAt clock.Instant) bool { return now.Sub(queuedAt) >= proposalRetryInterval })
	if moves.pending == nil || now.Sub(moves.proposedAt) < moveBatchInterval {
		return false
	}
	l.proposeCommand(&delegation.Command{Action: &delegation.Command_MoveBatch{MoveBatch: moves.pending}})
	moves.pending, moves.proposedAt = nil, now
	return true
}
