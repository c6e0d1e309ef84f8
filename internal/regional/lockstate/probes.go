package lockstate

// An offer or a probe asks an acquisition for its ACQUIRE. The leader proposes the suspension of one that stays
// silent. That costs a live waiter only its turn, so none of this is replicated. The leader probes
//   - the waiters behind an offer, so that the dead ones time out together (Guard PROBE_TOGETHER);
//   - a multi-lock acquisition or a writer that keeps the room of a lock from another acquisition, repeatedly;
//   - the waiters of a holder that is about to expire, since they often fail with it.

import (
	"cmp"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/regional/locktable"
)

// reprobeInterval is the time between the probes of a waiter that nothing else would make ask again.
const reprobeInterval = time.Second

// acquisitionProbe is what a leader knows about the client of one waiting acquisition.
type acquisitionProbe struct {
	// revision identifies the acquisition, because slots are reused.
	revision protocol.Token
	// heardAt is when this leader applied the last ACQUIRE, or 0.
	heardAt clock.Instant
	// sentAt is when the earliest unanswered probe was sent, or 0.
	sentAt clock.Instant
	// deadline is 0 unless an unanswered probe has a timeout, and clock.Never once the suspension is proposed.
	deadline clock.Instant
	// lateDelay is the delay of the last answer if that exceeded protocol.ProbeTimeout, and else 0.
	lateDelay time.Duration
	// roundTrip extends the timeout. It is 0 unless the last two answers were late.
	roundTrip time.Duration
	// checkTime is 0, or the time of the acquisition's entry in waiterSchedule.
	checkTime clock.Instant
	// sessionRequestID is 0 unless deadline is for another waiter's probe. Any later request of the session then answers it.
	sessionRequestID uint64
	// isSuspensionSent is set while the event of a suspension may be unanswered.
	isSuspensionSent bool
}

// getDeadline restarts the timeout at the end of a stalled commit, until which the leader may have held the probe back,
// and at the end of a pause, during which it has read no answer.
// A stall that starts after the first deadline does not count, so that frequent ones cannot keep a dead waiter.
func (p *acquisitionProbe) getDeadline(context *Context) clock.Instant {
	if context.StallEnd == 0 || context.StallStart > p.deadline {
		return p.deadline
	}
	return max(p.deadline, context.StallEnd.Add(protocol.ProbeTimeout+p.roundTrip)) // Guard PROBE_OUTLASTS_STALL.
}

// probePages grows by at most one page at a time. A new leader would otherwise copy a slice of many megabytes repeatedly.
type probePages [][]acquisitionProbe

func (p *probePages) ensureRecord(index lockstore.WaiterSlot) *acquisitionProbe {
	const pageLength = 1024
	for int(index/pageLength) >= len(*p) {
		*p = append(*p, nil)
	}
	page, offset := &(*p)[index/pageLength], int(index%pageLength)
	if index >= pageLength && *page == nil {
		*page = make([]acquisitionProbe, pageLength)
	}
	for offset >= len(*page) { // A small table has a short first page.
		*page = append(*page, acquisitionProbe{})
	}
	return &(*page)[offset]
}

// sessionProbe is the last probe of a native session with many waiters.
type sessionProbe struct {
	sentAt clock.Instant
	// lastRequestID is that of the session at sentAt.
	lastRequestID uint64
}

// getProbe accepts any waiter of the acquisition. The next call may invalidate the result.
func (r *currentRules) getProbe(index lockstore.WaiterSlot) *acquisitionProbe {
	index = r.records.GetFirstWaiter(index)
	probe := r.probes.ensureRecord(index)
	if revision := r.records.Waiters.Get(index).Revision; probe.revision != revision {
		*probe = acquisitionProbe{revision: revision}
	}
	return probe
}

func (r *currentRules) restartProbes() {
	r.probes, r.sessionProbes, r.waiterSchedule, r.retentions = nil, nil, waiterSchedule{}, retentionSchedule{}
}

// recordAnswer follows an ACQUIRE that leaves its acquisition waiting. A first late answer is tested
// with another probe: a pause must not extend the timeout, but a long round trip must, or the waiter would starve.
func (r *currentRules) recordAnswer(key lockstore.WaiterKey) {
	context := r.table.getContext()
	if context.Output == nil {
		return
	}
	index := r.records.FindWaiter(key)
	if r.records.Waiters.Get(index).State != lockstore.StateQueued {
		r.scheduleWaiterCheck(index, context.Now.Add(staleTimeout))
	}
	probe := r.getProbe(index)
	probe.sessionRequestID = 0
	sentAt, previousDelay, isSuspensionSent := probe.sentAt, probe.lateDelay, probe.isSuspensionSent
	probe.heardAt, probe.sentAt, probe.deadline, probe.isSuspensionSent = context.Now, 0, 0, false
	switch delay := context.Now.Sub(sentAt); {
	case sentAt == 0:
	case delay < protocol.ProbeTimeout:
		probe.lateDelay, probe.roundTrip = 0, 0
	case previousDelay == 0:
		probe.lateDelay, probe.sentAt = delay, context.Now
		probe.isSuspensionSent = isSuspensionSent
		r.sendProbeEvent(index, 0)
	default:
		probe.lateDelay, probe.roundTrip = delay, min(delay, previousDelay, r.table.getTTL(key.Session)/2)
		if isSuspensionSent { // This may answer the earlier event of the suspension, so the next answer is measured too.
			probe.lateDelay, probe.sentAt = previousDelay, sentAt
		}
	}
}

func (r *currentRules) sendProbeEvent(index lockstore.WaiterSlot, notificationCount uint64) {
	r.probeCount++
	record := r.records.Waiters.Get(index)
	r.sendToAcquisition(record.WaiterKey, record.Sender, &meridianv1.Response{
		Event: meridianv1.Event_EVENT_RESYNC, AcquireId: record.AcquireID, NotificationCount: notificationCount,
	})
}

// sendProbe starts the timeout of an acquisition, unless that is running. NotificationCount is 0 except for an offer.
func (r *currentRules) sendProbe(index lockstore.WaiterSlot, notificationCount uint64) {
	r.startProbeTimeout(index)
	r.sendProbeEvent(index, notificationCount)
}

func (r *currentRules) startProbeTimeout(index lockstore.WaiterSlot) {
	if probe, now := r.getCurrentProbe(index), r.table.getContext().Now; probe.deadline == 0 {
		probe.sentAt, probe.deadline = cmp.Or(probe.sentAt, now), now.Add(protocol.ProbeTimeout+probe.roundTrip)
		r.scheduleWaiterCheck(index, probe.deadline)
	}
}

// getCurrentProbe is getProbe, after it has ended a timeout that another request of the session has answered.
func (r *currentRules) getCurrentProbe(index lockstore.WaiterSlot) *acquisitionProbe {
	probe := r.getProbe(index)
	if probe.sessionRequestID != 0 && probe.sessionRequestID != r.records.Sessions.Get(r.records.Waiters.Get(index).Session).LastRequestID {
		probe.sentAt, probe.deadline, probe.sessionRequestID = 0, 0, 0
	}
	return probe
}

func (r *currentRules) sendOffer(offered locktable.Event) {
	index := r.records.FindWaiter(offered.Key)
	if index != 0 && r.records.Waiters.Get(index).State == lockstore.StateOffered {
		r.sendProbe(index, offered.NotificationCount)
		r.probeQueues(index)
	} else {
		r.sendRepetitionRequest(offered) // The same command has withdrawn the offer, but its count must leave no gap.
	}
}

func (r *currentRules) sendSuspension(suspended locktable.Event) {
	if index := r.records.FindWaiter(suspended.Key); index != 0 {
		r.getProbe(index).isSuspensionSent = true
	}
	r.sendRepetitionRequest(suspended)
}

// sendRepetitionRequest names the acquisition, so that its client repeats no other. Guard SUSPENSION_NAMED.
func (r *currentRules) sendRepetitionRequest(reported locktable.Event) {
	r.sendToAcquisition(reported.Key, reported.Sender, &meridianv1.Response{
		Event: meridianv1.Event_EVENT_RESYNC, AcquireId: reported.Key.AcquireID, NotificationCount: reported.NotificationCount,
		Stale: reported.Kind == locktable.EventSuspended,
	})
}

// probeQueues probes the waiters that follow the last offer of a lock, and would need offers themselves.
func (r *currentRules) probeQueues(offered lockstore.WaiterSlot) {
	for _, index := range r.records.GetAcquisition(offered) {
		lockIndex := r.records.Waiters.Get(index).Lock
		if _, last := r.records.GetOffers(lockIndex); last != index {
			continue
		}
		for range protocol.ProbeDepth {
			if index = r.records.Waiters.Get(index).QueueLinks.Next; index == r.records.Locks.Get(lockIndex).Waiters {
				break
			}
			r.probeWaiter(index, false)
		}
	}
}

func (r *currentRules) probeWaiter(index lockstore.WaiterSlot, isSilent bool) {
	if !isSilent && !r.records.NeedsOffer(index) || !r.records.IsResponsive(index) {
		return
	}
	if probe := r.getCurrentProbe(index); probe.deadline == 0 && r.table.getContext().Now.Sub(probe.heardAt) >= staleTimeout && !r.shareProbe(index) {
		r.sendProbe(index, 0)
	}
}

// shareProbe reports whether it has started the waiter's timeout under a recent, unanswered probe of its session. Otherwise
// the caller must send one. A native client answers for all of its waiters, of which thousands may be due. Guard PROBE_SHARED.
func (r *currentRules) shareProbe(index lockstore.WaiterSlot) bool {
	record, now := r.records.Waiters.Get(index), r.table.getContext().Now
	owner := r.records.Sessions.Get(record.Session)
	if record.IsSingleUse || owner.WaiterCount <= maxCheaplyRepeatedWaiters {
		return false
	}
	if last := r.sessionProbes[record.Session]; last.lastRequestID == owner.LastRequestID && now.Sub(last.sentAt) < staleTimeout {
		r.startProbeTimeout(index)
		r.getProbe(index).sessionRequestID = owner.LastRequestID
		return true
	}
	if r.sessionProbes == nil {
		r.sessionProbes = map[lockstore.SessionSlot]sessionProbe{}
	}
	r.sessionProbes[record.Session] = sessionProbe{now, owner.LastRequestID}
	return false
}

// probeBlockingWaiter probes the waiter, which may be 0, if it has been silent for interval.
// Otherwise checkWaiter will, provided that it still blocks another.
func (r *currentRules) probeBlockingWaiter(index lockstore.WaiterSlot, interval time.Duration) {
	if index == 0 || r.records.Waiters.Get(index).State != lockstore.StateQueued {
		return
	}
	switch probe := r.getCurrentProbe(index); {
	case probe.deadline == clock.Never:
	case !r.records.IsResponsive(index): // It would be suspended at its turn, with no timeout.
		probe.deadline = r.table.getContext().Now
		r.scheduleWaiterCheck(index, probe.deadline)
	case probe.deadline != 0:
	case r.table.getContext().Now.Sub(probe.heardAt) >= interval:
		r.sendProbe(index, 0)
	default:
		r.scheduleWaiterCheck(index, probe.heardAt.Add(interval))
	}
}

func (r *currentRules) checkWaiters(sessionIndex lockstore.SessionSlot, due *timeouts) {
	t, now := r.table, r.table.getContext().Now
	if t.Sessions.Get(sessionIndex).WaiterCount == 0 {
		return
	}
	record := t.Sessions.Get(sessionIndex)
	switch inactivityTime := t.getInactivityTime(sessionIndex); {
	case now < inactivityTime:
		t.scheduleRoundedCheck(sessionIndex, inactivityTime, now)
	case record.IsDisconnected && record.SingleUseWaiterCount == 0:
	case due.suspensionBudget <= 0:
		t.scheduleCheck(sessionIndex, now)
	default:
		due.suspensionBudget -= int(record.WaiterCount)
		if !record.IsDisconnected || t.HasSessionWaiter(sessionIndex, r.records.IsResponsive) {
			due.unresponsive = append(due.unresponsive, sessionIndex)
		}
	}
	switch {
	case int(record.WaiterCount) <= int(record.SingleUseWaiterCount) || record.IsStale:
	case t.checkBecameStale(sessionIndex, now):
		due.stale = append(due.stale, sessionIndex)
	case t.liveness.get(sessionIndex).needsRepeatedProbe(now):
		r.probeSession(sessionIndex)
	}
}

// probeSession asks for the ACQUIRE of one waiter, with no timeout.
func (r *currentRules) probeSession(sessionIndex lockstore.SessionSlot) {
	for index := range r.records.IterateSessionWaiters(sessionIndex) {
		r.sendProbeEvent(index, 0)
		return
	}
}

// checkWaiter depends only on the replicated state and on r.probes, so it also continues the work of an earlier leader.
func (r *currentRules) checkWaiter(index lockstore.WaiterSlot, due *timeouts) {
	t, now, record := r.table, r.table.getContext().Now, r.table.Waiters.Get(index)
	if record.State == lockstore.StateSuspended {
		r.checkDeferredWaiter(index)
		return
	}
	switch probe := r.getCurrentProbe(index); {
	case probe.deadline == 0 && record.State == lockstore.StateOffered:
		r.sendProbe(index, 0)
		r.probeQueues(index)
	case probe.deadline == 0 && r.records.IsBlocking(index):
		r.probeBlockingWaiter(index, reprobeInterval)
	case probe.deadline == 0:
	case now < probe.getDeadline(t.getContext()):
		r.scheduleWaiterCheck(index, probe.getDeadline(t.getContext()))
	default:
		probe.deadline, probe.sessionRequestID = clock.Never, 0
		due.silent = append(due.silent, &statepb.Acquisition{
			SessionId: t.Sessions.Get(record.Session).ID, AcquireId: record.AcquireID,
			Name: string(t.GetLockName(record.Lock)), LastRequestId: record.LastRequestID,
		})
	}
}

// checkDeferredWaiter asks for the ACQUIRE of a suspended waiter that may have had to outlast an unknown minimum hold.
func (r *currentRules) checkDeferredWaiter(index lockstore.WaiterSlot) {
	t, context, record := r.table, r.table.getContext(), r.table.Waiters.Get(index)
	if record.MinHoldMilliseconds == 0 || !t.HasPredecessor {
		return
	}
	checkTime := t.getTimeAtAge(clock.FromMilliseconds(record.MinHoldMilliseconds))
	if context.Now >= checkTime {
		r.sendProbeEvent(index, 0)
		checkTime = clock.Never
	}
	r.scheduleWaiterCheck(index, min(checkTime, context.Now.Add(reprobeInterval))) // The entry may outlast the waiter.
}
