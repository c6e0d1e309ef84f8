package lockstate

import (
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/regional/locktable"
)

// Table is one namespace at one replica: its replicated state, and this replica's
// tracking of clients and time. The tracking (liveness.go, feed.go) affects only
// responses, and the commands that a leader proposes.
type Table struct {
	*lockstore.Store
	// rules is current or legacy. The other is nil.
	rules   tableRules
	current *currentRules
	legacy  *legacyRules
	shared  *sharedState
	// startTime is the log's time at which the table had the age 0.
	startTime time.Duration
	transferTimes

	// liveness and checkTimes are indexed by session slot.
	liveness   livenessPages
	checkTimes []clock.Instant
	// voterRecords has, on a leader, what each other voter has recorded for each session (ages.go).
	voterRecords []clock.Instant
	// Invariant: nextScanTime <= every element of checkTimes.
	nextScanTime clock.Instant
	// scanStart is the session at which the last scan reached its limit, or 0.
	scanStart int
	watchers  *watchers
	// lastIncarnation is that of the latest feed.
	lastIncarnation uint64
	tombstoneAges   tombstoneAges

	// revokedGrants includes every grant that is revoked, or retained after that.
	revokedGrants []revokedGrant

	// worklist is nil until the state has listed the table, at heapIndex in its scans.
	worklist  *worklist
	heapIndex int
	// scanPhase spreads the scans of a group's tables evenly over scanInterval.
	scanPhase time.Duration

	// requestCount is local knowledge: followers do not see reads.
	requestCount uint64
	// isActive is true while the worklist has the table as active. It last checked at checkedRequestCount.
	isActive                                    bool
	checkedRequestCount, activationRequestCount uint64

	// recorder is nil unless the namespace has a history.
	recorder *grantRecorder
	// tracker is nil unless the table has a secondary.
	tracker *changeTracker
	// delayed has a leader's outputs that wait for a secondary.
	delayed delayedOutputHeap
	// firstDelayedAt is no later than the delayedAt of any of them.
	firstDelayedAt clock.Instant
	// delayedNotificationCounts counts the events in delayed, by the incarnation of their session.
	delayedNotificationCounts map[uint64]uint64
	// isCopying and isCopyDue are set while copyingTables has the table as waiting, and as due.
	isCopying, isCopyDue bool
	// isDropped is set once the applied directory has removed or replaced the table.
	isDropped bool

	// changedNames is empty between commands.
	changedNames []string
}

// sharedState is what the tables of a State share.
type sharedState struct {
	// version is the format version.
	version uint32
	clock   logClock
	// view is the applied directory: this group, its namespaces, and the
	// namespaces that are moving to it.
	view *meridianv1.Directory
	// fastTiming is from the applied directory.
	fastTiming directory.LeaseTiming
	// region is that of the group, in the applied directory.
	region protocol.RegionID
	// context is that of the entry, the reads or the scan in progress.
	context *Context
	// nextSetCheck is when a leader next compares the records of election sets with its registry.
	nextSetCheck clock.Instant
	copying      copyingTables
	// uncheckedChangeSize sums the sizes of the changes that were listed since limitListedChanges last checked.
	uncheckedChangeSize int
	// delayedSize sums the sizes of the delayed outputs.
	delayedSize int
	// delayedCount numbers them in the order of their arrival.
	delayedCount uint64
	// dividedBatches has the batches with delayed responses whose last part is not yet executed.
	dividedBatches map[batchKey]*delayedBatch
	grants         grantRecording
	// watchCapacity has the memory of the feeds of all tables (watch_limit.go).
	watchCapacity lockstore.GroupCapacity
	// samplers has the sampling windows of the group's tables.
	samplers  []*contentionSampler
	durations locktable.Durations
	entryWork locktable.EntryWork
}

// newTable requires records that are completely loaded. It gives every session a full TTL.
func newTable(records *lockstore.Store, shared *sharedState, now clock.Instant) *Table {
	t := &Table{Store: records, shared: shared, startTime: shared.clock.time - records.Age}
	t.Region = shared.region
	for index := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		t.resetLiveness(index, 0)
	}
	t.indexRevokedGrants()
	t.selectRules(&shared.version)
	t.renewAllLiveness(now)
	t.OnLockChange = t.recordChange
	t.OnSessionEnd = func(index lockstore.SessionSlot) {
		t.worklist.addReclaimable(t)
		t.recordEndedHolder(index)
	}
	return t
}

func (t *Table) getContext() *Context { return t.shared.context }

// isServing reports whether this replica leads, and has the table's lease.
func (t *Table) isServing() bool {
	return t.getContext().Output != nil && t.getContext().getLeaseMilliseconds(t) > 0
}

// Capture returns an immutable copy of the table.
func (t *Table) Capture() *lockstore.TableCapture {
	t.refreshAge()
	return t.Store.Capture()
}

// GetName returns the name of the table's namespace.
func (t *Table) GetName() string { return t.Namespace.Name }

// CheckInvariants returns the first invariant that a table violates. It visits every record, so only tests call it.
func (s *State) CheckInvariants() error {
	for _, table := range s.tables {
		if table.current == nil {
			continue
		}
		if err := table.current.records.CheckInvariants(); err != nil {
			return fmt.Errorf("namespace %s: %w", table.Namespace.Name, err)
		}
	}
	return nil
}

// LockCount returns the number of locks that have a grant or waiters, plus that of their additional grants.
func (t *Table) LockCount() int { return t.Locks.GetCount() }

// RequestCount returns the writes and reads that this replica has executed in the table.
func (t *Table) RequestCount() uint64 { return t.requestCount }
