package regional

// A request that only joins a queue starts no log write, because the holder's release would have
// to wait for that write. It shares the entry of the next other command, and keeps its order.
// Its caller waits for that release anyway (journal/deferred-waiters.md).

import (
	"cmp"
	"time"
)

const (
	maxWaiterDeferral = 4 * time.Millisecond
	// maxDeferredWaiters is below the number of unanswered requests at which a gateway paces its
	// batches, which would delay the release too.
	maxDeferredWaiters = 8
)

// deferWaiters reports whether the pending commands should wait for another one, and then schedules a flush.
// The answer can change with each applied entry, since that may release a lock.
func (r *Replica) deferWaiters() bool {
	leader, budget := r.leadership, maxDeferredWaiters
	if r.state.MayNeedReclaim() { // The entry may hand on the locks of an ended session.
		return false
	}
	for _, command := range leader.pendingCommands {
		count := r.state.CountBlockedAcquires(command.GetBatch(), budget)
		if count == 0 {
			return false
		}
		budget -= count
	}
	now := r.environment.Now()
	if leader.deferredUntil = cmp.Or(leader.deferredUntil, now.Add(maxWaiterDeferral)); now >= leader.deferredUntil {
		return false
	}
	r.environment.ScheduleFlush(leader.deferredUntil.Sub(now))
	return true
}
