package clientcore

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// A namespace session repeats its waiters in slices, because a change of leader shows a gap to all sessions at once.
const (
	gapRepairInterval = 100 * time.Millisecond
	// A slice has the greater of minGapRepairSliceSize and 1/gapRepairSliceCount of the waiters.
	minGapRepairSliceSize = 32
	gapRepairSliceCount   = 16
)

// gapRepair has the waiters that a namespace session must send again, because it has missed a notification.
type gapRepair struct {
	namespaceSession *namespaceSession
	// waiters keeps its order at a further gap, so that frequent gaps starve none.
	waiters  []*Acquisition
	isListed map[*Acquisition]bool
	// lastRequestID was sent before the latest gap. hasNewGap is set until waiters includes those of that gap.
	lastRequestID uint64
	hasNewGap     bool
	sliceSize     int
	dueAt         clock.Instant
	// lastRepeated is the last waiter of the previous slice, or nil if that was not full and has ended the repair.
	lastRepeated *Acquisition
}

// recordGap repeats nothing before the end of the frame, so that the answers to that frame's offers are sent first.
// After a takeover, flow control can delay a client's other waiters by several round trips.
func (c *Core) recordGap(a *namespaceSession) {
	if a.gapRepair == nil {
		a.gapRepair = &gapRepair{namespaceSession: a, dueAt: c.now, isListed: map[*Acquisition]bool{}}
		c.gapRepairs, c.gapRepairAt = append(c.gapRepairs, a.gapRepair), c.now
	}
	a.gapRepair.lastRequestID, a.gapRepair.hasNewGap = c.lastRequestID, true
}

func (c *Core) repairGaps() {
	c.gapRepairAt = clock.Never
	c.gapRepairs = slices.DeleteFunc(c.gapRepairs, func(repair *gapRepair) bool {
		if c.now >= repair.dueAt {
			repair.addWaiters()
			if c.repeatWaiters(repair); repair.lastRepeated == nil {
				repair.namespaceSession.gapRepair = nil
				return true
			}
		}
		c.gapRepairAt = min(c.gapRepairAt, repair.dueAt)
		return false
	})
}

func (r *gapRepair) addWaiters() {
	if !r.hasNewGap {
		return
	}
	for _, call := range r.namespaceSession.commands.collect() {
		if acquisition, ok := call.operation.(*Acquisition); ok && acquisition.Wait && !r.isListed[acquisition] {
			r.isListed[acquisition], r.waiters = true, append(r.waiters, acquisition)
		}
	}
	r.hasNewGap, r.sliceSize = false, max(minGapRepairSliceSize, len(r.waiters)/gapRepairSliceCount)
}

// repeatWaiters sends one slice, unless the previous one is unanswered. A new connection sends all waiters anyway.
func (c *Core) repeatWaiters(r *gapRepair) {
	r.dueAt = c.now.Add(gapRepairInterval)
	if r.lastRepeated != nil && r.lastRepeated.links[coreLink].list == &c.awaiting { // Guard GAP_REPAIR_AWAITS_ANSWER.
		return
	}
	r.lastRepeated = nil
	count := 0
	for ; len(r.waiters) > 0 && count < r.sliceSize; r.waiters = r.waiters[1:] {
		waiter := r.waiters[0]
		delete(r.isListed, waiter)
		if c.waiters[waiter.acquireID] == waiter && waiter.phase == phaseAcquiring && waiter.id <= r.lastRequestID && c.disconnectCause == nil {
			c.transmit(&waiter.call)
			if count++; count == r.sliceSize {
				r.lastRepeated = waiter
			}
		}
	}
}
