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
	// renewedAt is no earlier than the send time of any request that extended
	// the client's deadline. On a follower, that holds only if isMarked is set.
	renewedAt clock.Instant
	route     Route
	// validatedAt is, on a leader, no earlier than the send time of any VALIDATE_TOKEN that got a validity.
	validatedAt clock.Instant
	// renewalIndex is the last entry that renewed the session, or 0 if a snapshot or a move covers it.
	renewalIndex uint64
	// isMarked is set while the session is renewed only through the log (marks.go).
	isMarked bool
	// isReported is set once this leader has logged the session's current silence.
	isReported bool
	// isInherited is set on a leader while other replicas may have an earlier renewedAt.
	isInherited bool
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
}

func (p *sessionLiveness) recordRenewal(now clock.Instant) {
	p.renewedAt, p.isReported, p.hasProbedWaiters, p.probeDeadline = now, false, false, 0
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
	// A renewal that precedes the last command may be from a gateway that the client has left.
	if c.request.Id >= t.sessions.get(index).lastRequestID || known.route.Gateway == 0 {
		known.route = c.route
	}
	if c.isLogged {
		known.renewalIndex, known.isMarked, known.isInherited = c.AppliedIndex, false, false
	}
	return !known.isExpiring
}

// renewAllLiveness gives every session a full TTL. It is for a replica that may
// have missed renewals that another leader acknowledged.
func (t *Table) renewAllLiveness(now clock.Instant) {
	for i := range t.liveness {
		known := &t.liveness[i]
		known.recordRenewal(now)
		known.validatedAt = now
		known.isInherited = known.isInherited || known.isMarked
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

func (t *Table) renewSessions(c *call) {
	request := c.request
	c.response.ValidityMs = c.leaseMilliseconds
	c.response.Redundant = true
	c.response.Renewals = make([]uint64, min(len(request.SessionIds), len(request.Incarnations)))
	for i := range c.response.Renewals {
		index := t.findLiveSession(request.SessionIds[i], request.Incarnations[i])
		if index == 0 {
			continue
		}
		if t.needsLoggedRenewal(index, c) {
			c.deferToLog()
			return
		}
		wasRecent := c.Now.Sub(t.liveness[index].renewedAt) < t.getTTL(index)/maxNeededRenewalsPerTTL
		if record := t.sessions.get(index); record.identity == c.identity && !record.isRevoked && t.renewLiveness(index, c) {
			c.response.Redundant = c.response.Redundant && wasRecent
			c.response.Renewals[i] = record.notificationCount + 1
		}
	}
}

func (t *Table) getTTL(index sessionSlot) time.Duration {
	return clock.FromMilliseconds(t.sessions.get(index).ttlMilliseconds)
}

func (t *Table) getExpiryTime(index sessionSlot, drift clock.Drift) clock.Instant {
	return t.liveness[index].renewedAt.Add(drift.Stretch(t.getTTL(index)))
}

// getSilenceTime returns when a session's waiters stop being eligible, unless it is renewed.
func (t *Table) getSilenceTime(index sessionSlot) clock.Instant {
	known := &t.liveness[index]
	return min(known.renewedAt.Add(t.getTTL(index)/2), cmp.Or(known.probeDeadline, clock.Never), cmp.Or(known.withdrawalTime, clock.Never))
}

// appendTimeoutCommands appends the commands that expire the sessions whose TTL
// has run out, and disconnect waiters that have been silent for half of theirs or
// have not answered a probe. The leader must propose them: the expiring sessions
// are no longer renewed. It also reports the sessions that have missed a renewal.
//
// A renewal does not update checkTimes, which is only a lower bound on each
// session's next timeout. The scan reads 8 bytes for most sessions.
func (t *Table) appendTimeoutCommands(commands []*statepb.Command, context *Context, version uint32, repeats *repeatBudget) []*statepb.Command {
	if t.IsFrozen() {
		return commands
	}
	t.setScanTime(clock.Never)
	earliestCheckTime := clock.Never
	var expiredLeaders, expired, silent, overdue, stale []sessionSlot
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
			if t.checkUnexpiredSession(index, context) && (record.waiterCount > 0 || record.firstTentativeToken != 0) && !record.isDisconnected {
				silent = append(silent, index)
			}
			if version >= markVersion && t.checkRenewalOverdue(index, context.Now, repeats) {
				overdue = append(overdue, index)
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
	if len(overdue) > 0 {
		commands = append(commands, t.buildSilenceReport(overdue, context, version))
	}
	if len(stale) > 0 {
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_SetStale{SetStale: t.buildSessionList(stale)}})
	}
	if len(silent) > 0 {
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: t.buildSessionList(silent)}})
	}
	if len(expired) > 0 {
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_Expire{Expire: t.buildSessionList(expired)}})
	}
	return commands
}

// checkUnexpiredSession sends the probes that are due, and schedules the next check.
func (t *Table) checkUnexpiredSession(index sessionSlot, context *Context) (isSilent bool) {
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
	silenceTime := t.getSilenceTime(index)
	if context.Now < silenceTime {
		nextCheckTime = min(nextCheckTime, silenceTime)
	}
	t.scheduleRoundedCheck(index, nextCheckTime, context.Now)
	return context.Now >= silenceTime
}

// checkRenewalOverdue reports whether a session has missed a renewal and is due for a silence report,
// and schedules the next check for that.
func (t *Table) checkRenewalOverdue(index sessionSlot, now clock.Instant, repeats *repeatBudget) bool {
	known, delay := &t.liveness[index], getReportDelay(t.getTTL(index))
	if reportTime := known.renewedAt.Add(delay); now < reportTime {
		t.scheduleRoundedCheck(index, reportTime, now)
		return false
	}
	mayRepeat := repeats.takeReport(now)
	if mayRepeat {
		delay = min(delay, repeatInterval)
	}
	t.scheduleRoundedCheck(index, now.Add(delay), now) // It may also be renewed now, and then be silent again.
	return mayRepeat || !known.isReported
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
	return t.roundDownToScan(now.Add(getReportDelay(ttl)))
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
