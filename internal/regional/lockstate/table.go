package lockstate

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Table is one namespace at one replica: its replicated state, and this replica's
// tracking of clients and time. The tracking (liveness.go, feed.go) affects only
// responses, and the commands that a leader proposes.
type Table struct {
	rules
	transferTimes

	// liveness and checkTimes are indexed by session slot.
	liveness   []sessionLiveness
	checkTimes []clock.Instant
	// voterRecords has, on a leader, what each other voter has recorded for each session (ages.go).
	voterRecords []clock.Instant
	// Invariant: nextScanTime <= every element of checkTimes.
	nextScanTime clock.Instant
	watchers     *watchers
	// lastIncarnation is that of the latest feed.
	lastIncarnation uint64
	tombstoneAges   tombstoneAges

	// revokedGrants includes every lock with isRevoked.
	revokedGrants []revokedGrant

	// worklist is nil until the state has listed the table, at heapIndex in its scans.
	worklist  *worklist
	heapIndex int
	// scanPhase spreads the scans of a group's tables evenly over scanInterval.
	scanPhase time.Duration

	// requestCount is local knowledge: followers do not see reads.
	requestCount uint64

	// changedNames is empty between commands.
	changedNames []string
}

func newTable() *Table {
	t := &Table{}
	t.initialize(t.recordChange)
	t.onSessionEnd = func(index sessionSlot) {
		t.worklist.addReclaimable(t)
		t.recordEndedHolder(index)
	}
	return t
}

// Namespace returns the table's entry in the applied directory.
func (t *Table) Namespace() *meridianv1.Namespace { return t.namespace }

// Size returns the bytes that the table counts against its group's capacity.
func (t *Table) Size() int { return t.size }

// LockCount returns the number of locks that have a holder or waiters.
func (t *Table) LockCount() int { return t.locks.getCount() }

// RequestCount returns the writes and reads that this replica has executed in the table.
func (t *Table) RequestCount() uint64 { return t.requestCount }
