package lockstate

// Holders and waiters often fail together, and a grant to a dead waiter blocks its
// lock for up to another TTL. So shortly before a holder expires, the leader asks
// its waiters to renew. Those that do not are passed over, and queue again if they
// are alive.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	// probeTimeout covers the longest WAN round trip, and the ticks that a renewal
	// waits for at the gateway and the leader.
	probeTimeout = 440 * time.Millisecond
	// probeLeadTime lets a probe time out no later than the holder expires, even if
	// it is sent a few ticks late.
	probeLeadTime = 500 * time.Millisecond
	// minProbeInterval bounds the probes of a session that waits for many holders.
	minProbeInterval = 250 * time.Millisecond
)

func (t *Table) probeWaiters(holder sessionSlot, context *Context) {
	for lockIndex := range iterateList(t.sessions.get(holder).urgentLocks, func(index lockSlot) lockSlot { return t.locks.get(index).holderLinks.next }) {
		for waiterIndex := range iterateQueue(t.waiters.pages, t.locks.get(lockIndex).waiters) {
			index := t.waiters.get(waiterIndex).session
			known := &t.presences[index]
			if known.probeDeadline != 0 || known.route.Gateway == 0 || context.Now.Sub(known.renewedAt) < minProbeInterval || !t.isEligible(waiterIndex) {
				continue
			}
			known.probeDeadline = context.Now.Add(probeTimeout)
			t.scheduleCheck(index, known.probeDeadline)
			t.requestRenewal(index, context)
		}
	}
}

// disconnectSilentSession also asks for a renewal, whose answer tells a client that
// was only slow to send its acquisitions again.
func (t *Table) disconnectSilentSession(index sessionSlot, context *Context) {
	t.markDisconnected(index)
	t.requestRenewal(index, context)
}

func (t *Table) requestRenewal(index sessionSlot, context *Context) {
	if route := t.presences[index].route; context.Output != nil && route.Gateway != 0 {
		context.event = meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC}
		context.Output.SendResponse(route, &context.event)
	}
}
