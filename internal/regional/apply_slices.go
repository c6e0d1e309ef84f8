package regional

// While full entries, bulk writes, remote writes or import chunks wait for the log, each applied entry makes room for another. A pass that
// went on proposing and applying them would leave the other requests unread in its mailbox, and then log
// those behind a full window. So such a pass applies one slice, and the next pass proposes (journal/apply-slices.md).

import (
	"time"

	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// maxTimeoutScanDuration is how long a tick should search for timeouts. The suspensions that it finds take as long again to apply.
const maxTimeoutScanDuration = 8 * time.Millisecond

// getNextBudgetShift takes the duration of the last search. A leader that lacks processors thus postpones
// probes and suspensions, which only delays waiters, and has time for the renewals that keep locks.
func getNextBudgetShift(shift int, duration time.Duration) int {
	if duration < maxTimeoutScanDuration/4 {
		return max(shift-1, 0)
	}
	for ; duration > maxTimeoutScanDuration; duration /= 2 {
		shift++
	}
	return min(shift, lockstate.MaxBudgetShift)
}

// flushMember reports whether the leader must read its mailbox before it proposes or applies more.
func (r *Replica) flushMember() (isSliceOver bool) {
	r.member.SetMaxFlushSize(r.applyMeter.GetPipelineSize())
	if r.leadership == nil || !r.hasLogBacklog() {
		r.member.Flush()
		return r.member.IsApplySliceOver()
	}
	sliceSize := r.applyMeter.GetSliceSize()
	return r.member.FlushUpTo(sliceSize) >= sliceSize || r.member.IsApplySliceOver()
}

// isEarlyApplyBehind reports whether the last proposal may be applied before its commit, and has not been.
func (r *Replica) isEarlyApplyBehind() bool {
	proposals := r.leadership.proposals
	return len(proposals) > 0 && proposals[len(proposals)-1].mayApplyEarly && proposals[len(proposals)-1].index > uint64(r.member.GetStatePosition().Index)
}

func (r *Replica) hasLogBacklog() bool {
	leader := r.leadership
	return r.isEntryFull() || leader.writes.Size() > 0 || !leader.imports.IsEmpty()
}
