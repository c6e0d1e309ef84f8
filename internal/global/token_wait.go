package global

import (
	"cmp"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxAdminCallDelay is the longest wait for which a call is left unanswered, so that its gateway repeats it.
const maxAdminCallDelay = protocol.AdminCallTimeout / 2

// maxGrowingRangeDelay bounds that wait if the namespace's range grows meanwhile. It leaves time for the gateway's next repetition.
const maxGrowingRangeDelay = protocol.AdminCallTimeout - wallClockQueryInterval

// getTokenWait returns how long a move or creation of the namespace called name must wait.
// A new leader waits for its first readings. Voters that have no plausible wall clocks stop no move.
func (l *leader) getTokenWait(name string, wallClock int64) time.Duration {
	if l.promises.State().HasTokenCursor() {
		return 0
	}
	if wallClock == 0 {
		return max(l.wallClocks.startedAt.Add(maxAdminCallDelay).Sub(l.environment.Now()), 0)
	}
	// A restore exceeds the tokens that the highest median allows, so a step back does not withdraw them.
	if l.recordMedian(wallClock); l.promises.State().GetTokenWait(name, l.highestMedian) == 0 {
		return 0
	}
	return l.promises.State().GetTokenWait(name, wallClock)
}

// isAwaitingTokens reports whether command starts a move that the wall clock does not allow yet.
func (l *leader) isAwaitingTokens(command *delegation.Command, wallClock int64) bool {
	move := command.GetStartMove()
	return move != nil && l.getTokenWait(move.Namespace, wallClock) > 0
}

// admitTokenRange is false if call opens a token range that the wall clock does not allow yet. It has then rejected or dropped the call.
func (l *leader) admitTokenRange(call *peerpb.AdminCall) bool {
	state, name := l.promises.State(), cmp.Or(call.Request.GetMoveNamespace().GetName(), call.Request.GetCreateNamespace().GetName())
	isDuplicateName := call.Request.GetCreateNamespace() != nil && directory.FindNamespace(state.Directory, name) != nil
	if name == "" || isDuplicateName || state.Restoring {
		return true
	}
	wallClock := l.getWallClock()
	wait := l.getTokenWait(name, wallClock)
	if wait > maxAdminCallDelay || wait > 0 && wallClock != 0 && state.GetGrowingRangeWait(name, wallClock) > maxGrowingRangeDelay {
		l.replyToAdminCall(call, &delegation.Rejection{
			Status: meridianv1.Status_STATUS_FAILED_PRECONDITION, RetryAfter: time.Second,
			Message: fmt.Sprintf("the tokens of namespace %q are ahead of the voters' wall clocks, so it can get a new range only in %s", name, wait.Round(time.Second)),
		})
	}
	return wait == 0
}
