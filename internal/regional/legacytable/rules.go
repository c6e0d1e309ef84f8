package legacytable

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// Table applies the commands of formats 1 to 5 to a store. Only probe.go uses a clock, and it changes no record by that.
type Table struct {
	*lockstore.Store
	// Version is the format version of the state that has the table.
	version   *uint32
	tentative tentativeWaiters
	host      Host
	// probes is indexed by session slot.
	probes            []sessionProbe
	skippedTurnBuffer []byte

	// These are empty between commands.
	pendingLocks      []lockstore.LockSlot
	grantEvents       []grantEvent
	reservationEvents []lockstore.WaiterKey
}

// Host is what one replica knows and does locally.
type Host struct {
	// SendEvent sends event to a session, if the replica leads.
	SendEvent func(index lockstore.SessionSlot, event *meridianv1.Response)
	// ScheduleCheck makes a leader call CheckProbe for a session no later than checkTime.
	ScheduleCheck func(index lockstore.SessionSlot, checkTime clock.Instant)
	// StartPlaceholderExpiry follows the retention of a grant.
	StartPlaceholderExpiry func(index lockstore.LockSlot, formerHolder lockstore.SessionSlot)
}

// New requires a store that is completely loaded.
func New(records *lockstore.Store, version *uint32, host Host) *Table {
	t := &Table{Store: records, version: version, host: host}
	t.rebuildTentativeWaiters()
	return t
}

// grantLock makes a new grant of key.lock, whose token is the current revision.
// The caller advances the revision once for all locks of the acquisition.
func (t *Table) grantLock(key lockstore.WaiterKey, value lockstore.CellSlot) {
	if holder := t.Sessions.Get(key.Session); holder.HasEnded || holder.IsRevoked {
		invariant.Failf("lock %q is granted to session %016x, which has ended or is revoked", t.GetLockName(key.Lock), holder.ID)
	}
	t.SetHolder(key, t.Revision, value)
	t.PrioritizeElection(key.Lock)
}
