package lockstate

// A client that sees a gap in a session's notification counts repeats all of that session's waiting acquisitions.
// So the leader shows a gap only for a notification that will not arrive:
//   - It numbers the events as it sends them, because an offer overtakes the grants that wait for a secondary.
//     The visible count is the replicated one less those grants, so a later leader shows the ones that were never sent.
//   - The answer to a renewal overtakes events in the transport, so it omits the count while one may be in transit.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// eventTransitTimeout is the age at which the transport discards a queued event.
	eventTransitTimeout = 3 * time.Second
	// A session with up to maxCheaplyRepeatedWaiters waiters risks a false gap, to learn of a lost event sooner.
	maxCheaplyRepeatedWaiters = 8
)

// getVisibleCount converts a replicated count of the session.
func (t *Table) getVisibleCount(index lockstore.SessionSlot, replicatedCount uint64) uint64 {
	return replicatedCount - t.delayedNotificationCounts[t.Sessions.Get(index).Incarnation] // Guard COUNT_OMITS_DELAYED.
}

// numberNotification precedes the sending of event, which has a replicated count or 0.
func (t *Table) numberNotification(index lockstore.SessionSlot, event *meridianv1.Response) {
	if event.NotificationCount != 0 {
		event.NotificationCount = t.getVisibleCount(index, event.NotificationCount)
		known := t.liveness.get(index)
		known.notifiedAt, known.isNotificationSent = t.getContext().Now, true
	}
}

func (t *Table) delayNotification(route Route, event *meridianv1.Response, dependency uint64) {
	if t.delayedNotificationCounts == nil {
		t.delayedNotificationCounts = map[uint64]uint64{}
	}
	t.delayedNotificationCounts[event.Incarnation]++
	t.delayOutput(delayedOutput{dependency: dependency, route: route, response: protocol.Marshal(event), incarnation: event.Incarnation})
}

// endNotificationDelay raises the visible count. It does nothing for the incarnation 0.
func (t *Table) endNotificationDelay(incarnation uint64) {
	if t.delayedNotificationCounts[incarnation] > 1 {
		t.delayedNotificationCounts[incarnation]--
	} else {
		delete(t.delayedNotificationCounts, incarnation)
	}
}

// numberDelayedNotification runs between commands, when every counted event has been sent, delayed or dropped.
func (t *Table) numberDelayedNotification(event *meridianv1.Response) {
	t.endNotificationDelay(event.Incarnation)
	event.NotificationCount = 0
	if index := t.FindLiveSession(event.SessionId, event.Incarnation); index != 0 {
		event.NotificationCount = t.Sessions.Get(index).NotificationCount
		t.numberNotification(index, event)
	}
}

// getReportedCount returns the count for the answer to a renewal, or 0 to omit it.
func (t *Table) getReportedCount(index lockstore.SessionSlot, c *call) uint64 {
	// That answer waits for no commit.
	if c.UncommittedSince != 0 && t.liveness.get(index).notifiedAt >= c.UncommittedSince { // Guard EARLY_RENEWAL_COUNT
		return 0
	}
	// Further events show any gap themselves, except to a gateway that polls: they may go to other gateways.
	record, known := t.Sessions.Get(index), t.liveness.get(index)
	isInTransit := known.isNotificationSent && c.Now.Sub(known.notifiedAt) < eventTransitTimeout
	if isInTransit && record.WaiterCount > maxCheaplyRepeatedWaiters && !c.request.UnlessHolding { // Guard COUNT_AFTER_TRANSIT.
		return 0
	}
	return t.getVisibleCount(index, record.NotificationCount)
}
