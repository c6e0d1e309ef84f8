package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// legacyRules connects package legacytable to a Table, until the upgrade entry for format 6.
type legacyRules struct {
	table   *Table
	records *legacytable.Table
	// command is reused across requests.
	command legacytable.Command
}

func newLegacyRules(table *Table, version *uint32) *legacyRules {
	r := &legacyRules{table: table}
	r.records = legacytable.New(table.Store, version, legacytable.Host{
		SendEvent: func(index lockstore.SessionSlot, event *meridianv1.Response) {
			table.sendEvent(index, table.liveness.get(index).route, event, 0)
		},
		ScheduleCheck: table.scheduleCheck, StartPlaceholderExpiry: r.startPlaceholderExpiry,
	})
	return r
}

func (r *legacyRules) startCommand(c *call) *legacytable.Command {
	next := &r.command
	next.Identity, next.Request, next.Response = c.identity, c.request, &c.response
	next.MaxTTLMilliseconds, next.Version, next.IsRemote = c.view.DurationMs, c.version, c.isRemote
	return next
}

func (r *legacyRules) admitCommand(c *call) (index lockstore.SessionSlot, isNew bool) {
	if index, isNew = r.records.AdmitCommand(r.startCommand(c), c.route.Connection); index != 0 {
		r.records.RecordCommand(index, isNew)
	}
	return index, isNew
}

func (r *legacyRules) executeCommand(c *call, index lockstore.SessionSlot) (isRenewal bool) {
	r.records.ExecuteCommand(&r.command, index)
	if c.response.Status == meridianv1.Status_STATUS_QUEUED {
		r.table.recordRoute(index, c)
		r.records.RetestClient(index, &r.command, c.Now)
	}
	if c.request.MinHoldMs != 0 {
		// Every replica must ignore the field, as release 0.6.0 does. Only release 0.7.0 has logged such a request.
		c.reject(
			meridianv1.Status_STATUS_RETRY,
			"a minimum hold needs format version %d, but the group has version %d",
			CurrentRulesVersion,
			c.version,
		)
	}
	return !r.command.SkipsRenewal()
}

func (r *legacyRules) forceRelease(c *call) bool { return r.records.RevokeHolder(r.startCommand(c)) }

func (r *legacyRules) revokeGrant(index lockstore.LockSlot) { r.records.MarkRevoked(index) }

func (r *legacyRules) closeConnection(index lockstore.SessionSlot, now clock.Instant) {
	if r.records.MarkDisconnected(index); r.records.AwaitsReconnection(index) {
		r.table.scheduleCheck(index, now)
	}
}

func (r *legacyRules) disconnectSession(index lockstore.SessionSlot) {
	r.records.DisconnectUnresponsiveSession(index)
}

func (r *legacyRules) reclaimSessions(isUrgent bool, budget int) int {
	return r.records.ReclaimSessions(isUrgent, budget)
}

func (r *legacyRules) sendEvents() {
	r.records.SendEvents(r.table.getContext().Now, r.table.isServing())
}

func (r *legacyRules) recordRenewal(c *call, index lockstore.SessionSlot) {
	// The sender of a single-use RENEW awaits none of the session's acquisitions.
	if !c.request.SingleUse || c.request.Operation != meridianv1.Operation_OPERATION_RENEW {
		r.records.AnswerProbe(index)
	}
}

func (r *legacyRules) restartProbes() { r.records.StopProbeTimeouts() }

func (r *legacyRules) probeWaiter(index lockstore.WaiterSlot, isSilent bool) {
	if isSilent {
		r.records.ProbeWaiter(index, r.table.getContext().Now)
	}
}

func (r *legacyRules) checkWaiters(index lockstore.SessionSlot, due *timeouts) {
	t, now := r.table, r.table.getContext().Now
	if deadline := min(t.getInactivityTime(index), r.records.CheckProbe(index, now)); now < deadline {
		t.scheduleRoundedCheck(index, deadline, now)
	} else if r.records.NeedsDisconnection(index) {
		due.unresponsive = append(due.unresponsive, index)
	}
	if t.checkBecameStale(index, now) && r.records.MayBecomeStale(index) {
		due.stale = append(due.stale, index)
	}
}

func (r *legacyRules) isHidden(index lockstore.LockSlot) bool {
	return r.records.IsTentative(index) || r.records.IsRetained(index)
}

func (r *legacyRules) isEligible(index lockstore.WaiterSlot) bool { return r.records.IsEligible(index) }

func (r *legacyRules) findCandidate(index lockstore.LockSlot, label string) (record *lockstore.Waiter, skippedCount int) {
	for record := range r.records.IterateVisibleQueue(index) {
		if r.records.IsNamedSuccessor(record, label) {
			return record, skippedCount
		}
		skippedCount++
	}
	return nil, skippedCount
}

func (r *legacyRules) getVisibleWaiters() scannable[lockstore.Waiter] {
	return r.records.GetVisibleWaiters()
}

// startPlaceholderExpiry counts the last validation of the retained grant at index as its placeholder's last renewal.
func (r *legacyRules) startPlaceholderExpiry(index lockstore.LockSlot, formerHolder lockstore.SessionSlot) {
	t, context := r.table, r.table.getContext()
	revoked, placeholder := t.getRevokedGrant(index), t.Locks.Get(index).Holder
	validatedAt := t.getValidityEnd(revoked, formerHolder).Add(-context.Drift.AddMargin(t.getTTL(formerHolder)))
	t.resetLiveness(placeholder, context.Now)
	known := t.liveness.get(placeholder)
	known.renewedAt, known.validatedAt = validatedAt, validatedAt
	known.recordedAt = min(revoked.appliedAt, context.Now) // A follower sees no validations.
}

// isTentative reports whether the lock, which may be 0, has a tentative grant. Only formats 3 to 5 have those.
func (t *Table) isTentative(index lockstore.LockSlot) bool {
	return t.legacy != nil && t.legacy.records.IsTentative(index)
}

// countTentativeGrants returns the number of a session's tentative grants.
func (t *Table) countTentativeGrants(index lockstore.SessionSlot) uint32 {
	if t.legacy == nil {
		return 0
	}
	return uint32(len(t.legacy.records.ListTentativeGrants(index)))
}

// hasTentativeGrants reports whether any grant of the table is tentative.
func (t *Table) hasTentativeGrants() bool {
	return t.legacy != nil && t.legacy.records.HasTentativeGrants()
}
