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
	// watchPingDelay is the age of watchMonitor.confirmedAt that causes a PING.
	watchPingDelay = time.Second
	// minWatchCheckInterval bounds the rate of passes over all watches.
	minWatchCheckInterval = 100 * time.Millisecond
)

// watchCall is the part that the watches of a lock and of a prefix have in common.
type watchCall struct {
	call
	// isEstablished is set by the first state or update.
	isEstablished, isStale bool
	// isStaleAtGateway is the flag of the last OK.
	isStaleAtGateway bool
	// staleAt is 0 unless the watch is interrupted.
	staleAt clock.Instant
}

type watchOperation interface {
	getWatchCall() *watchCall
	// markStale tells the application that the watch, which was current, is stale.
	markStale()
	// handleLagEnd follows a timely round trip on a connection that was lagging.
	handleLagEnd()
}

// watchMonitor detects the watches that no gateway can report as stale.
type watchMonitor struct {
	// calls has the established watches.
	calls callList
	// confirmedAt is the latest send time of an answered PING or watch request. The gateway has read every earlier
	// request, and all that it wrote before then has arrived. The arrival time of pushed input proves neither.
	confirmedAt clock.Instant
	// isLagging is set while confirmedAt is protocol.MaxWatchLag old. No watch is current then.
	isLagging bool
	// pingID is 0 unless the PING that was sent at pingedAt is unanswered.
	pingID   uint64
	pingedAt clock.Instant
	// checkAt is 0 unless a watch may be interrupted.
	checkAt clock.Instant
}

func (w *watchCall) getWatchCall() *watchCall { return w }

// acceptResponse takes an OK.
func (w *watchCall) acceptResponse(response *meridianv1.Response) {
	w.core.confirmRoundTrip(w.sentAt)
	w.isStale, w.isStaleAtGateway, w.staleAt = response.Stale || w.core.watches.isLagging, response.Stale, 0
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
		w.completeCall(err)
	}
	return shouldRetry
}

// Cancel ends the watch with cause, unless it has ended.
func (w *watchCall) Cancel(cause error) {
	w.sendUnwatch()
	w.completeCall(cause)
}

// sendUnwatch ends the watch that the latest transmission may have made.
func (w *watchCall) sendUnwatch() {
	if w.id != 0 {
		w.core.sendRequest(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: w.id})
	}
}

// addWatch takes an established watch. Without watches, nothing has kept isLagging up to date.
func (m *watchMonitor) addWatch(watch *watchCall) {
	if m.calls.head == nil {
		m.isLagging = watch.core.now >= m.getLagDeadline()
	}
	m.calls.moveToBack(&watch.call)
}

func (m *watchMonitor) getLagDeadline() clock.Instant { return m.confirmedAt.Add(protocol.MaxWatchLag) }

func (m *watchMonitor) getNextDeadline() clock.Instant {
	deadline := clock.Never
	if m.calls.head == nil {
		return deadline
	}
	if m.pingID == 0 {
		deadline = m.confirmedAt.Add(watchPingDelay)
	}
	if !m.isLagging {
		deadline = min(deadline, m.getLagDeadline())
	}
	if m.checkAt != 0 {
		deadline = min(deadline, m.checkAt)
	}
	return deadline
}

// confirmRoundTrip takes the send time of a request that a gateway has answered.
func (c *Core) confirmRoundTrip(sentAt clock.Instant) {
	monitor, wasLagging := &c.watches, c.watches.isLagging
	monitor.confirmedAt = max(monitor.confirmedAt, sentAt)
	if monitor.isLagging = c.now >= monitor.getLagDeadline(); wasLagging && !monitor.isLagging {
		for _, call := range monitor.calls.collect() {
			call.operation.(watchOperation).handleLagEnd()
		}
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
	if monitor.pingID == 0 && c.now >= monitor.confirmedAt.Add(watchPingDelay) {
		c.SendPing()
		monitor.pingID, monitor.pingedAt = c.lastRequestID, c.now
	}
	startsLagging := !monitor.isLagging && c.now >= monitor.getLagDeadline()
	monitor.isLagging = monitor.isLagging || startsLagging
	if !startsLagging && (monitor.checkAt == 0 || c.now < monitor.checkAt) {
		return
	}
	nextStaleAt := clock.Never
	for _, call := range monitor.calls.collect() {
		operation := call.operation.(watchOperation)
		switch watch := operation.getWatchCall(); {
		case watch.isStale:
		case startsLagging || watch.staleAt != 0 && watch.staleAt <= c.now:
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
