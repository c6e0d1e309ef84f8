package lockstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// scanInterval is the time between scans of a table whose sessions all renew on
// time. Check times are rounded down to a scan, so no timeout that affects a lock is delayed.
const scanInterval = 250 * time.Millisecond

// Renewals that are more frequent than maxNeededRenewalsPerTTL are reported as redundant.
const maxNeededRenewalsPerTTL = 20

// sessionLiveness is what one replica knows about a session's client. It is not
// replicated, and affects only responses and what the leader proposes.
type sessionLiveness struct {
	// recordedAt is when this replica last learned of a renewal (renewals.go). A follower
	// uses only this time and revokedAt.
	recordedAt clock.Instant
	// revokedAt is when this replica applied the forced release of the session, or 0.
	revokedAt clock.Instant
	// renewedAt is no earlier than the send time of any request that extended the client's deadline.
	renewedAt clock.Instant
	// heardAt is the last request, or when the client could first reach this leader if that is later.
	heardAt clock.Instant
	// sharedAt is when this leader shared or proposed the last renewal that it acknowledged, or 0.
	sharedAt clock.Instant
	route    Route
	// validatedAt is, on a leader, no earlier than the send time of any VALIDATE_TOKEN that got a validity.
	validatedAt clock.Instant
	// isInherited is set while the last renewal is from an earlier term.
	isInherited bool
	// needsLoggedRenewal is set while a replica of the previous release may have marked the session.
	needsLoggedRenewal bool
	// isExpiring is set once this leader has decided to expire the session.
	isExpiring bool
	// hasProbedWaiters is set once the waiters for the session's locks were probed.
	hasProbedWaiters bool
	// probeDeadline is 0 unless the session has an unanswered probe.
	probeDeadline clock.Instant
	// earlyAcquireID is not 0 while that probe is one that preceded a release (probe_early.go).
	// earlyNotificationCount is that of its tentative grant, or 0.
	earlyAcquireID, earlyNotificationCount uint64
	// withdrawalTime is 0 until a scan finds a tentative grant, and again after the session's next command.
	withdrawalTime clock.Instant
	// earliestStaleTime is clock.Never while the client may be too slow for probes.
	earliestStaleTime clock.Instant
	// retestDeadline is clock.Never from a missed probe until the client queues again.
	retestDeadline  clock.Instant
	retestAcquireID uint64
	// skipsMultiLockProbes lasts from a multi-lock acquisition's return after a missed probe until the session has no waiter.
	// A multi-lock acquisition keeps no turn, so recurring delay spikes would starve it.
	skipsMultiLockProbes bool
	// awaitsMultiLockReturn lasts from a timeout of a session with a multi-lock waiter until it queues such an acquisition again.
	awaitsMultiLockReturn bool
}

func (p *sessionLiveness) recordRenewal(now clock.Instant) {
	p.renewedAt, p.heardAt, p.isInherited, p.hasProbedWaiters, p.probeDeadline = now, now, false, false, 0
}

func (t *Table) resetLiveness(index sessionSlot, firstCheckTime clock.Instant) {
	for int(index) >= len(t.liveness) {
		t.liveness, t.checkTimes = append(t.liveness, sessionLiveness{}), append(t.checkTimes, clock.Never)
	}
	t.liveness[index] = sessionLiveness{}
	t.scheduleCheck(index, firstCheckTime)
}

// renewLiveness reports whether the client may be told that it is renewed.
func (t *Table) renewLiveness(index sessionSlot, c *call) bool {
	known := &t.liveness[index]
	known.recordRenewal(c.Now)
	known.sharedAt = max(known.sharedAt, c.SharedAt)
	// A renewal that precedes the last command may be from a gateway that the client has left.
	if c.request.Id >= t.sessions.get(index).lastRequestID || known.route.Gateway == 0 {
		known.route = c.route
	}
	if c.isLogged {
		known.recordedAt, known.needsLoggedRenewal = c.Now, false
	}
	return !known.isExpiring
}

// renewAllLiveness gives every session a full TTL. It is for a replica that may
// have missed renewals that another leader acknowledged.
func (t *Table) renewAllLiveness(now clock.Instant) {
	for i := range t.liveness {
		known := &t.liveness[i]
		known.recordRenewal(now)
		known.recordedAt, known.validatedAt = now, now
		known.withdrawalTime = 0
	}
}

// cancelExpiry is for a session whose proposed expiry cannot take effect any more.
func (t *Table) cancelExpiry(index sessionSlot) {
	t.liveness[index].isExpiring = false
	t.scheduleCheck(index, 0)
}

// scheduleCheck makes appendTimeoutCommands check a session no later than checkTime.
func (t *Table) scheduleCheck(index sessionSlot, checkTime clock.Instant) {
	t.checkTimes[index] = min(t.checkTimes[index], checkTime)
	t.scheduleScan(checkTime)
}

func (t *Table) scheduleScan(scanTime clock.Instant) {
	if scanTime < t.nextScanTime {
		t.setScanTime(scanTime)
	}
}

func (t *Table) getTTL(index sessionSlot) time.Duration {
	return clock.FromMilliseconds(t.sessions.get(index).ttlMilliseconds)
}

func (t *Table) getExpiryTime(index sessionSlot, drift clock.Drift) clock.Instant {
	return max(t.liveness[index].renewedAt.Add(drift.Stretch(t.getTTL(index))), t.getEarliestExpiryTime(t.getTTL(index), drift))
}

// getCertainValidity returns how long, on a client's clock, no leader expires a session.
//
// A later leader counts from sharedAt or later, but its clock may have run fast since then while
// this one ran slow. That uses up the whole allowance for drift.
func (t *Table) getCertainValidity(index sessionSlot, now clock.Instant) time.Duration {
	known := &t.liveness[index]
	if known.isExpiring || known.sharedAt == 0 {
		return 0
	}
	return max(t.getTTL(index)-now.Sub(known.sharedAt), 0)
}

// getInactivityTime returns when a session's waiters stop being eligible, unless it is renewed.
func (t *Table) getInactivityTime(index sessionSlot) clock.Instant {
	known := &t.liveness[index]
	return min(known.heardAt.Add(t.getTTL(index)/2), cmp.Or(known.probeDeadline, clock.Never), cmp.Or(known.withdrawalTime, clock.Never))
}

// appendTimeoutCommands appends the commands that expire the sessions whose TTL
// has run out, and disconnect waiters that have been unresponsive for half of theirs or
// have not answered a probe. The leader must propose them: the expiring sessions
// are no longer renewed.
//
// A renewal does not update checkTimes, which is only a lower bound on each
// session's next timeout. The scan reads 8 bytes for most sessions.
func (t *Table) appendTimeoutCommands(commands []*statepb.Command, context *Context, version uint32) []*statepb.Command {
	if t.IsFrozen() {
		return commands
	}
	t.setScanTime(clock.Never)
	earliestCheckTime := clock.Never
	var expiredLeaders, expired, unresponsive, stale []sessionSlot
	for i, checkTime := range t.checkTimes {
		if checkTime > context.Now {
			earliestCheckTime = min(earliestCheckTime, checkTime)
			continue
		}
		index := sessionSlot(i)
		record, known := t.sessions.get(index), &t.liveness[index]
		t.checkTimes[index] = clock.Never
		switch {
		case record.id == 0 || record.hasEnded:
		case context.Now < t.getExpiryTime(index, context.Drift) && record.lockCount+record.waiterCount == 0:
			t.scheduleIdleCheck(index, context)
		case context.Now < t.getExpiryTime(index, context.Drift):
			if t.checkUnexpiredSession(index, context) && (record.waiterCount > 0 || record.firstTentativeToken != 0) &&
				(!record.isDisconnected || t.awaitsReconnection(index)) {
				unresponsive = append(unresponsive, index)
			}
			if version >= tentativeGrantVersion && t.checkBecameStale(index, context.Now) {
				stale = append(stale, index)
			}
		case t.leadsElection(index):
			known.isExpiring, expiredLeaders = true, append(expiredLeaders, index)
		default:
			known.isExpiring, expired = true, append(expired, index)
		}
	}
	t.scheduleScan(earliestCheckTime)
	// Sessions are reclaimed in this order.
	expired = slices.Concat(expiredLeaders, expired)
	if len(stale) > 0 {
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_SetStale{SetStale: t.buildSessionList(stale)}})
	}
	if len(unresponsive) > 0 {
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: t.buildSessionList(unresponsive)}})
	}
	if len(expired) > 0 {
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_Expire{Expire: t.buildSessionList(expired)}})
	}
	return t.appendTrimCommand(commands, context.Now)
}

// checkUnexpiredSession sends the probes that are due, and schedules the next check.
func (t *Table) checkUnexpiredSession(index sessionSlot, context *Context) (isUnresponsive bool) {
	nextCheckTime := t.getExpiryTime(index, context.Drift)
	if probeTime := nextCheckTime.Add(-probeLeadTime); context.Now < probeTime {
		nextCheckTime = probeTime
	} else if known := &t.liveness[index]; !known.hasProbedWaiters {
		known.hasProbedWaiters = true
		t.probeWaiters(index, context)
	}
	if t.sessions.get(index).firstTentativeToken != 0 {
		t.startProbeTimeout(index, context.Now) // A renewal or a new term has stopped it.
		known := &t.liveness[index]
		known.withdrawalTime = cmp.Or(known.withdrawalTime, context.Now.Add(withdrawalTimeout))
	}
	if t.awaitsReconnection(index) {
		t.startProbeTimeout(index, context.Now)
	}
	inactivityTime := t.getInactivityTime(index)
	if context.Now < inactivityTime {
		nextCheckTime = min(nextCheckTime, inactivityTime)
	}
	t.scheduleRoundedCheck(index, nextCheckTime, context.Now)
	return context.Now >= inactivityTime
}

// scheduleRoundedCheck uses the last regular scan before checkTime, unless that has passed.
func (t *Table) scheduleRoundedCheck(index sessionSlot, checkTime, now clock.Instant) {
	if rounded := t.roundDownToScan(checkTime); rounded > now {
		checkTime = rounded
	}
	t.scheduleCheck(index, checkTime)
}

// scheduleIdleCheck is for a session with no lock and no waiter. Clients abandon
// such sessions all the time, and nobody waits for them, so their expiries are
// rounded up and share one command.
func (t *Table) scheduleIdleCheck(index sessionSlot, context *Context) {
	latestExpiryTime := t.getExpiryTime(index, context.Drift).Add(scanInterval)
	t.scheduleCheck(index, min(t.roundDownToScan(latestExpiryTime), t.getFirstCheckTime(context.Now, t.getTTL(index))))
}

// getFirstCheckTime precedes every timeout of a session that sends a command at now or later.
func (t *Table) getFirstCheckTime(now clock.Instant, ttl time.Duration) clock.Instant {
	return t.roundDownToScan(now.Add(ttl / 2))
}

func (t *Table) roundDownToScan(instant clock.Instant) clock.Instant {
	return instant.Add(-((time.Duration(instant) + t.scanPhase) % scanInterval))
}

func (t *Table) buildSessionList(indexes []sessionSlot) *statepb.SessionList {
	list := &statepb.SessionList{Namespace: t.namespace.Name, TableId: t.namespace.TableId}
	for _, index := range indexes {
		record := t.sessions.get(index)
		list.SessionIds, list.Incarnations = append(list.SessionIds, record.id), append(list.Incarnations, record.incarnation)
	}
	return list
}
