package routing

import (
	"time"

	"github.com/cinderholt/meridian/internal/actor"
)

const (
	// A link is slow while a batch has been unanswered for slowLatency, which is
	// four of the longest healthy round trips.
	slowLatency = time.Second
	// The window of a slow link is what it delivered in about the last
	// deliveryPeriod, so a full window takes that long to drain.
	deliveryPeriod = 2 * time.Second
	minSlowWindow  = 16 << 10
	// A window that an overloaded leader has reduced grows by one part in
	// windowGrowthDivisor per tick, so it doubles in about a second.
	windowGrowthDivisor = 64
)

// adaptiveWindow is the window for a remote group's reads or writes. It is
// remoteWindow without evidence against that, so a healthy link takes any burst.
type adaptiveWindow struct {
	isSlow bool
	// deliveredCost sums the answered batches, with exponential decay.
	deliveredCost int
	// overloadReduction is subtracted from remoteWindow.
	overloadReduction int
}

func (w *adaptiveWindow) getSize() int {
	size := remoteWindow - w.overloadReduction
	if w.isSlow {
		return min(size, max(w.deliveredCost, minSlowWindow))
	}
	return size
}

func (w *adaptiveWindow) recordDelivery(cost int) { w.deliveredCost += cost }

// recordOverload takes a leader's refusal of a whole batch, releases included.
// It closes the window, so that the gateway refuses acquires instead.
func (w *adaptiveWindow) recordOverload(pendingCost int) {
	w.overloadReduction = max(w.overloadReduction, remoteWindow-max(pendingCost/priorityWindowFactor, minWriteWindow))
}

// tick takes the age of the oldest unanswered request, or 0.
func (w *adaptiveWindow) tick(oldestAge time.Duration) {
	w.isSlow = oldestAge >= slowLatency
	w.deliveredCost -= w.deliveredCost / int(deliveryPeriod/actor.TickInterval)
	w.overloadReduction = max(w.overloadReduction-(remoteWindow-w.overloadReduction)/windowGrowthDivisor, 0)
}
