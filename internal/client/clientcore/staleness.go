package clientcore

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// interruptionTimeout is how long a watch may take to resume before it is stale.
	interruptionTimeout = 2 * time.Second
	// minWatchCheckInterval bounds the rate of passes over all watches.
	minWatchCheckInterval = 100 * time.Millisecond
)

// watchCall is the part that the watches of a lock and of a prefix have in common.
type watchCall struct {
	call
	// isEstablished is set by the first state or update.
	isEstablished, isStale bool
	// staleAt is 0 unless the watch is interrupted.
	staleAt clock.Instant
}

type watchOperation interface {
	getWatchCall() *watchCall
	// markStale tells the application that the watch, which was current, is stale.
	markStale()
}

// watchMonitor detects the watches that no gateway can report as stale.
type watchMonitor struct {
	// calls has the established watches.
	calls callList
	// heardAt is the time of the last input. hasPinged is set if a PING has followed it.
	heardAt   clock.Instant
	hasPinged bool
	// checkAt is 0 unless a watch may be interrupted.
	checkAt clock.Instant
}

func (w *watchCall) getWatchCall() *watchCall { return w }

// acceptResponse takes an OK.
func (w *watchCall) acceptResponse(response *meridianv1.Response) {
	w.isStale, w.staleAt = response.Stale, 0
	w.isEstablished = w.isEstablished || response.State != nil || response.PrefixUpdate != nil
}

func (w *watchCall) recordInterruption() {
	if w.isEstablished && w.staleAt == 0 {
		if w.staleAt = w.core.now.Add(interruptionTimeout); w.core.watches.checkAt == 0 {
			w.core.watches.checkAt = w.staleAt
		}
	}
}

// retryOrFinish implements operation.handleUnavailable.
func (w *watchCall) retryOrFinish(err error, waitsForAvailability bool) (shouldRetry bool) {
	if shouldRetry = w.isEstablished || waitsForAvailability; !shouldRetry {
		w.finish(err)
	}
	return shouldRetry
}

// Cancel ends the watch with cause, unless it has ended.
func (w *watchCall) Cancel(cause error) {
	w.sendUnwatch()
	w.finish(cause)
}

// sendUnwatch ends the watch that the latest transmission may have made.
func (w *watchCall) sendUnwatch() {
	if w.id != 0 {
		w.core.sendRequest(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: w.id})
	}
}

func (m *watchMonitor) recordInput(now clock.Instant) { m.heardAt, m.hasPinged = now, false }

func (m *watchMonitor) getInactivityDeadline() clock.Instant {
	if m.hasPinged {
		return m.heardAt.Add(protocol.MaxWatchLag)
	}
	return m.heardAt.Add(protocol.MaxWatchLag / 2)
}

func (m *watchMonitor) getNextDeadline() clock.Instant {
	switch {
	case m.calls.head == nil:
		return clock.Never
	case m.checkAt == 0:
		return m.getInactivityDeadline()
	default:
		return min(m.checkAt, m.getInactivityDeadline())
	}
}

func (c *Core) interruptWatches() {
	for _, call := range c.watches.calls.collect() {
		call.operation.(watchOperation).getWatchCall().recordInterruption()
	}
}

// checkWatches must be called at watchMonitor.getNextDeadline.
func (c *Core) checkWatches() {
	monitor := &c.watches
	isUnresponsive := c.now.Sub(monitor.heardAt) >= protocol.MaxWatchLag
	if isUnresponsive {
		monitor.recordInput(c.now) // Starts the next period.
	} else if c.now >= monitor.getInactivityDeadline() {
		monitor.hasPinged = true
		c.SendPing()
	}
	if !isUnresponsive && (monitor.checkAt == 0 || c.now < monitor.checkAt) {
		return
	}
	nextStaleAt := clock.Never
	for _, call := range monitor.calls.collect() {
		operation := call.operation.(watchOperation)
		switch watch := operation.getWatchCall(); {
		case watch.isStale:
		case isUnresponsive || watch.staleAt != 0 && watch.staleAt <= c.now:
			watch.isStale = true
			operation.markStale()
		case watch.staleAt != 0:
			nextStaleAt = min(nextStaleAt, watch.staleAt)
		}
	}
	if monitor.checkAt = 0; nextStaleAt != clock.Never {
		monitor.checkAt = max(nextStaleAt, c.now.Add(minWatchCheckInterval))
	}
}
