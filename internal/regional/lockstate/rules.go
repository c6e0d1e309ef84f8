package lockstate

import (
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// tableRules is the part of a Table that depends on the format version. currentRules
// implements it from format 6 on, and legacyRules for earlier formats.
type tableRules interface {
	// The methods of this group change the replicated state.

	// admitCommand returns the session of a session command, or 0 after answering it.
	admitCommand(c *call) (index lockstore.SessionSlot, isNew bool)
	// executeCommand sets the response, and reports whether the command renews its session.
	executeCommand(c *call, index lockstore.SessionSlot) (isRenewal bool)
	// forceRelease reports whether the request names a grant.
	forceRelease(c *call) bool
	revokeGrant(index lockstore.LockSlot)
	// closeConnection follows a gateway's DISCONNECT, and disconnectSession the leader's timeout.
	closeConnection(index lockstore.SessionSlot, now clock.Instant)
	disconnectSession(index lockstore.SessionSlot)
	// reclaimSessions returns what is left of budget.
	reclaimSessions(isUrgent bool, budget int) int

	// The methods of this group change only what one replica knows.

	// sendEvents follows every command.
	sendEvents()
	recordRenewal(c *call, index lockstore.SessionSlot)
	// restartProbes is for a leader whose probes and offers may have been lost.
	restartProbes()
	// probeWaiter asks a waiter to show that it is alive, unless it is known to be. isSilent is set if its session has
	// been.
	probeWaiter(index lockstore.WaiterSlot, isSilent bool)
	// checkWaiters adds the timeouts that affect all waiters of a session, and schedules the check for later ones.
	checkWaiters(index lockstore.SessionSlot, due *timeouts)

	// The methods of this group are queries.

	// isHidden reports whether readers see no holder of a lock that has one.
	isHidden(index lockstore.LockSlot) bool
	// IsEligible reports whether a waiter would get its turn.
	isEligible(index lockstore.WaiterSlot) bool
	// findCandidate returns the first waiter that a release to label would accept, or nil, and the number of those that it has passed.
	findCandidate(index lockstore.LockSlot, label string) (record *lockstore.Waiter, skippedCount int)
	// getVisibleWaiters returns the waiters that a listing shows.
	getVisibleWaiters() scannable[lockstore.Waiter]
}

// timeouts collects what one scan of a table finds.
type timeouts struct {
	expiredLeaders, expired, unresponsive, stale []lockstore.SessionSlot
	silent                                       []*statepb.Acquisition
	// Each budget is the number of waiters that the scan may still visit for one purpose.
	probeBudget, suspensionBudget int
	// Below minProbeBudget, the probes for further holders are left to the next tick.
	minProbeBudget int
}

// selectRules must follow the loading of the table's records, and each change of the state's version.
func (t *Table) selectRules(version *uint32) {
	if !t.HasHeader && t.legacy == nil {
		t.legacy = newLegacyRules(t, version)
		t.rules = t.legacy
	}
	if *version < CurrentRulesVersion || t.current != nil {
		return
	}
	if !t.HasHeader {
		t.legacy.records.ConvertRecords()
	}
	t.legacy, t.current = nil, newCurrentRules(t)
	t.rules = t.current
	for index := range lockstore.SessionSlot(t.liveness.length) {
		t.scheduleCheck(index, 0)
	}
}
