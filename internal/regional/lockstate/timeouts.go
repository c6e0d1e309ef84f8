package lockstate

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// probeLeadTime lets a probe time out no later than the holder expires, even if it is sent a few ticks late.
	probeLeadTime = 500 * time.Millisecond
	// staleTimeout is how long a request shows that its client is alive.
	staleTimeout = 250 * time.Millisecond
	// tickBudget is the number of records that the scans of one tick visit for each purpose, in all tables together.
	tickBudget = 1 << 14
	// eventCost is the part of a budget that a probe or a suspension takes.
	eventCost = 8
	// maxProbeOverrun is the number of further visits, for the starts of the queues only.
	maxProbeOverrun = 2 * tickBudget
)

// appendTimeoutCommands appends the commands for the sessions, waiters and retained grants whose time has
// run out. The leader must propose them: the expiring sessions are no longer renewed.
//
// A renewal does not update checkTimes, which is only a lower bound on each
// session's next timeout. The scan reads 8 bytes for most sessions.
func (t *Table) appendTimeoutCommands(commands []*statepb.Command, context *Context, budget int) []*statepb.Command {
	if t.IsFrozen() {
		t.publishDueVacancies(context)
		return commands
	}
	t.setScanTime(clock.Never)
	t.publishDueVacancies(context)
	t.deleteExpiredSubscriptions(budget)
	t.refreshAge()
	due := timeouts{probeBudget: budget, minProbeBudget: budget * 3 / 4, suspensionBudget: budget}
	if t.scheduleScan(t.checkDueSessions(context, &due)); t.current != nil {
		t.current.checkDueWaiters(budget, &due)
	}
	if len(due.stale) > 0 {
		commands = append(
			commands,
			&statepb.Command{Kind: &statepb.Command_SetStale{SetStale: t.buildSessionList(due.stale)}},
		)
	}
	if len(due.silent) > 0 {
		list := &statepb.AcquisitionList{
			Namespace:    t.Namespace.Name,
			TableId:      t.Namespace.TableId,
			Acquisitions: due.silent,
		}
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_Suspend{Suspend: list}})
	}
	if len(due.unresponsive) > 0 {
		commands = append(
			commands,
			&statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: t.buildSessionList(due.unresponsive)}},
		)
	}
	expired := slices.Concat(due.expiredLeaders, due.expired)
	if len(expired) > 0 { // Sessions are reclaimed in this order.
		commands = append(
			commands,
			&statepb.Command{Kind: &statepb.Command_Expire{Expire: t.buildSessionList(expired)}},
		)
	}
	if t.current != nil {
		commands = t.current.appendRetentionCommand(t.current.appendValidityCommand(commands), budget)
	}
	return t.appendTrimCommand(commands, context.Now)
}

// checkDueSessions checks at most tickBudget sessions, because all those of a new leader are due together. The next call
// continues behind them, or sessions that are due at each tick would postpone the expiry of the others.
func (t *Table) checkDueSessions(context *Context, due *timeouts) (nextScanTime clock.Instant) {
	start, checkCount := min(t.scanStart, len(t.checkTimes)), 0
	t.scanStart, nextScanTime = 0, clock.Never
	for _, part := range [...]struct{ start, end int }{{start, len(t.checkTimes)}, {0, start}} {
		for offset, checkTime := range t.checkTimes[part.start:part.end] {
			index := part.start + offset
			switch {
			case checkTime > context.Now:
				nextScanTime = min(nextScanTime, checkTime)
			case checkCount == tickBudget:
				t.scanStart = index
				return 0
			default:
				t.checkSession(lockstore.SessionSlot(index), context, due)
				checkCount++
			}
		}
	}
	return nextScanTime
}

func (t *Table) checkSession(index lockstore.SessionSlot, context *Context, due *timeouts) {
	record, known := t.Sessions.Get(index), t.liveness.get(index)
	t.checkTimes[index] = clock.Never
	switch {
	case record.ID == 0 || record.HasEnded:
	case context.Now < t.getExpiryTime(index, context.Drift) && record.LockCount+record.WaiterCount == 0:
		t.scheduleIdleCheck(index, context)
	case context.Now < t.getExpiryTime(index, context.Drift):
		t.checkUnexpiredSession(index, context, due)
		t.rules.checkWaiters(index, due)
	case t.LeadsElection(index):
		known.isExpiring, due.expiredLeaders = true, append(due.expiredLeaders, index)
	default:
		known.isExpiring, due.expired = true, append(due.expired, index)
	}
}

// checkUnexpiredSession probes the waiters for the locks of a session that is about to expire, and schedules the next
// check.
func (t *Table) checkUnexpiredSession(index lockstore.SessionSlot, context *Context, due *timeouts) {
	nextCheckTime := t.getExpiryTime(index, context.Drift)
	if probeTime := nextCheckTime.Add(-probeLeadTime); context.Now < probeTime {
		nextCheckTime = probeTime
	} else if known := t.liveness.get(index); !known.hasProbedWaiters && due.probeBudget < due.minProbeBudget {
		nextCheckTime = context.Now
	} else if !known.hasProbedWaiters {
		known.hasProbedWaiters = true
		t.probeWaiters(index, context.Now, due)
	}
	t.scheduleRoundedCheck(index, nextCheckTime, context.Now)
}

// probeWaiters precedes the expiry of holder. A native client that answers is granted its lock directly then.
func (t *Table) probeWaiters(holder lockstore.SessionSlot, now clock.Instant, due *timeouts) {
	for lockIndex := range t.IterateHeldLocks(t.Sessions.Get(holder).UrgentLocks) {
		// Thousands of readers may expire together, so each visits only the start of the queue.
		depth, isExclusive := 0, t.Locks.Get(lockIndex).Mode == protocol.ModeExclusive
		for index := range t.IterateLockQueue(t.GetHead(lockIndex)) {
			if depth, due.probeBudget = depth+1, due.probeBudget-1; depth > protocol.ProbeDepth && (!isExclusive || due.probeBudget < 0) {
				break
			}
			owner := t.Waiters.Get(index).Session
			known := t.liveness.get(owner)
			isSilent := t.Sessions.Get(owner).IsStale || now.Sub(known.heardAt) >= staleTimeout
			known.postponeStaleTime(now, isSilent)
			t.rules.probeWaiter(index, isSilent)
		}
		if due.probeBudget--; due.probeBudget < -maxProbeOverrun {
			return // The other waiters get offers, which take one round trip longer.
		}
	}
}

// postponeStaleTime lets a waiting session be granted directly when a holder expires. A probe follows if it isSilent.
// It must answer that before the next postponement, or a wave of expiries would keep a dead session from becoming stale.
func (p *sessionLiveness) postponeStaleTime(now clock.Instant, isSilent bool) {
	if !p.hasUnansweredProbe() {
		p.postponedAt, p.wasProbed = now, isSilent
	}
}

func (p *sessionLiveness) hasUnansweredProbe() bool { return p.wasProbed && p.heardAt < p.postponedAt }

func (p *sessionLiveness) getStaleTime() clock.Instant {
	if p.hasUnansweredProbe() {
		return p.postponedAt.Add(staleTimeout)
	}
	if p.postponedAt == 0 {
		return p.heardAt.Add(staleTimeout)
	}
	return max(p.heardAt, p.postponedAt.Add(probeLeadTime)).Add(staleTimeout)
}

// maxSilence bounds every postponement. The session may be granted any lock for which it waits meanwhile.
const maxSilence = 2 * staleTimeout

// checkBecameStale reports whether a waiting session must be logged as stale.
func (t *Table) checkBecameStale(index lockstore.SessionSlot, now clock.Instant) bool {
	record, known := t.Sessions.Get(index), t.liveness.get(index)
	if record.WaiterCount == 0 || record.IsStale {
		return false
	}
	t.scheduleCheck(index, t.roundDownToScan(now.Add(scanInterval)))
	staleTime := known.getStaleTime()
	if limit := known.heardAt.Add(maxSilence); t.current != nil && staleTime > limit {
		staleTime = limit // Guard POSTPONEMENT_BOUNDED.
		t.scheduleCheck(index, limit)
	}
	return now >= staleTime
}

// needsRepeatedProbe reports whether a session that is not stale must be heard again to outlast its postponement.
func (p *sessionLiveness) needsRepeatedProbe(now clock.Instant) bool {
	return now.Sub(p.heardAt) >= staleTimeout && !p.hasUnansweredProbe() && p.getStaleTime() > p.heardAt.Add(maxSilence)
}
