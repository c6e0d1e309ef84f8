package lockstate

// Each replica derives the history of a table's grants from the entries that it applies (docs/design/grant-history.md).
// That is local knowledge. A block of events leaves the state only once no rollback or takeover can undo it.

import (
	"cmp"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// blockDuration is how long a block takes further events, unless a read waits for it.
	blockDuration = time.Second
	// awaitedBlockDuration keeps frequent reads from dividing a busy history into many segments, which would slow later reads.
	awaitedBlockDuration = 200 * time.Millisecond
	// maxPendingGrantSize bounds the memory of a group's closed blocks between two ticks, which spill them.
	// Beyond it, those of a history that exceeds its share become a gap.
	maxPendingGrantSize = 64 << 20
	// minIdleDuration is the time after which a history without events records that it had none.
	minIdleDuration = 4 * time.Second
	// idleScanBudget is the number of recorders that one CloseIdleBlocks visits.
	idleScanBudget = 128
	// heldScanBudget is the number of slots that one tick visits for grants from before the recording.
	heldScanBudget = 8192
)

// grantRecording is what the recorders of a state share.
type grantRecording struct {
	// wallTime is the last Entry.wall_time_us. It is replicated.
	wallTime int64
	// lastUpgradingAt is the wallTime at which the last view from before the end of an upgrade was replaced, or 0.
	lastUpgradingAt int64
	// lastIndex is that of the last entry. The leader had the lease of each policy at or after its leasedIndexes.
	lastIndex     uint64
	leasedIndexes [PolicyCount]uint64
	// recorderCount is the number of tables that have a recorder. busyRecorders includes those with work.
	recorderCount int
	busyRecorders []*grantRecorder
	// idleScanQueue has every recorder, and may have stopped ones.
	idleScanQueue []*grantRecorder
	finalWrites   []grantlog.Write
	pendingSize   int
	// spillCount counts the closed blocks with a spill.
	spillCount int
	// restoredSpills are those that a snapshot has named.
	restoredSpills []grantlog.Write
	// hasReads is set while any recorder may have reads.
	hasReads bool
	// hasFullBlock is set if the entry in progress has filled an open block.
	hasFullBlock bool
	// startedRecordings has the recordings that may follow revisions which only another replica has recorded.
	startedRecordings []StartedRecording
}

// StartedRecording is a history that this replica records after Revision.
type StartedRecording struct {
	Namespace string
	Settings  *meridianv1.HistorySettings
	Revision  int64
}

// grantRecorder implements locktable.GrantObserver for a table that has a history.
type grantRecorder struct {
	table    *Table
	settings *meridianv1.HistorySettings
	// open has the events since the last closed block. Its first one was at openedAt, or that is 0.
	open     pendingBlock
	openedAt clock.Instant
	closed   []pendingBlock
	// The events after firstRevision are recorded. Those up to finalRevision have left the state.
	firstRevision, finalRevision int64
	// rangeEnds has the last revision of each token range that has ended during an upgrade (unnamed_cursors.go).
	rangeEnds []int64
	// nextSlot continues the scan for grants up to firstRevision while isScanning is set.
	nextSlot           lockstore.LockSlot
	isScanning, isBusy bool
	// reads wait for blocks. readCounts adds those that the archive has.
	reads      []*HistoryRead
	readCounts map[protocol.IdentityID]int
	// closedSize is that of closed. closedAt is the wall time of the last closed block.
	closedSize      int
	closedAt        int64
	identity, label []byte
}

// pendingBlock is final once the log has committed lastIndex, a leader has had the lease at that entry
// or later, and the secondary has the changes up to dependency. That holds for a block without events too:
// a log that has lost entries would otherwise deny the grants in them.
type pendingBlock struct {
	block                 *peerpb.GrantBlock
	heldRecords           []byte
	lastIndex, dependency uint64
	// spill is nil while the block has its records (grant_spills.go).
	spill *grantlog.Spill
}

func (b *pendingBlock) getSize() int { return len(b.block.Records) + len(b.heldRecords) }

// RecordsGrants reports whether any table has a history.
func (s *State) RecordsGrants() bool { return s.grants.recorderCount > 0 }

// EntryStamp is what a leader adds to an entry for the history, as in statepb.Entry.
type EntryStamp struct {
	WallTime         int64
	UnleasedPolicies uint32
}

// startGrantEntry precedes the commands of each entry.
func (s *State) startGrantEntry(entry *statepb.Entry, index uint64) {
	s.grants.wallTime, s.grants.lastIndex = cmp.Or(entry.WallTimeUs, s.grants.wallTime), index
}

// finishGrantEntry follows them, because a directory among them may drop a table that the lease does not cover.
func (s *State) finishGrantEntry(entry *statepb.Entry, index uint64) {
	for policy := range s.grants.leasedIndexes {
		if entry.UnleasedPolicies&(1<<policy) == 0 && entry.PreviousVersion < CurrentRulesVersion { // An upgrade entry has no stamp.
			s.grants.leasedIndexes[policy] = index
		}
	}
	if s.grants.hasFullBlock {
		s.grants.hasFullBlock = false
		for _, r := range s.grants.busyRecorders {
			if len(r.open.block.Records) >= grantlog.MaxBlockSize {
				r.closeBlock()
			}
		}
	}
}

// followHistorySettings follows each change of t.Namespace, before a new range of tokens raises the revision.
func (t *Table) followHistorySettings(isRestored bool) {
	settings := t.Namespace.History
	if t.recorder != nil && grantlog.NewHistoryID("", settings) != grantlog.NewHistoryID("", t.recorder.settings) {
		t.stopRecorder()
	}
	switch r := t.recorder; {
	case settings == nil || t.current == nil:
	case r == nil:
		t.startRecorder(isRestored)
	case !settings.EqualVT(r.settings):
		r.settings = settings
		r.closeBlock()
	}
}

func (t *Table) startRecorder(isRestored bool) {
	recording, settings := &t.shared.grants, t.Namespace.History
	first := &peerpb.GrantBlock{After: int64(t.Revision), StartedAtUs: recording.wallTime, GapCause: meridianv1.GapCause_GAP_CAUSE_NOT_REPLICATED}
	floor, _ := directory.GetTokenRange(t.Namespace)
	switch isNewTable := t.worklist == nil && !isRestored; {
	case isRestored:
	case !isNewTable:
		first.GapCause = meridianv1.GapCause_GAP_CAUSE_NOT_ENABLED
	case t.StartIndex != t.Namespace.TableId: // A move has delivered it.
	case settings.IsFromCreation && settings.StartIndex == t.StartIndex:
		first.GapCause = meridianv1.GapCause_GAP_CAUSE_UNSPECIFIED
	default:
		first.GapCause = meridianv1.GapCause_GAP_CAUSE_TAKEOVER
	}
	if !isRestored && t.worklist == nil && t.StartIndex == t.Namespace.TableId {
		// The floor is no event, and a range with it stores the cause. An activated copy has had events above it.
		first.After = max(first.After, int64(floor)-1)
	}
	r := &grantRecorder{
		table: t, settings: settings, open: pendingBlock{block: first}, firstRevision: first.After, finalRevision: first.After,
		isScanning: true, readCounts: map[protocol.IdentityID]int{},
	}
	t.recorder, t.current.records.GrantObserver = r, r
	recording.recorderCount, recording.idleScanQueue = recording.recorderCount+1, append(recording.idleScanQueue, r)
	r.markBusy()
	if first.GapCause == meridianv1.GapCause_GAP_CAUSE_NOT_REPLICATED || first.GapCause == meridianv1.GapCause_GAP_CAUSE_TAKEOVER {
		recording.startedRecordings = append(recording.startedRecordings, StartedRecording{t.Namespace.Name, settings, first.After})
	}
}

// stopRecorder is called during an entry with a directory, so all earlier entries are committed. It discards
// the blocks that are not final: the next owner may have granted their locks meanwhile.
func (t *Table) stopRecorder() {
	r := t.recorder
	if r == nil {
		return
	}
	r.closeBlock()
	isTransferred := t.IsFrozen() && !t.MayUnfreeze
	r.releaseBlocks(func(pending *pendingBlock) bool { return isTransferred || r.isServed(pending) })
	t.shared.grants.pendingSize -= r.closedSize
	t.shared.grants.uncountSpills(r.closed)
	for _, read := range r.reads {
		read.Reject(t.getContext(), meridianv1.Status_STATUS_RETRY, "the namespace has changed its owner or its history")
	}
	r.closed, r.closedSize, r.reads, r.isScanning = nil, 0, nil, false
	t.recorder, t.current.records.GrantObserver = nil, nil
	t.shared.grants.recorderCount--
}

func (r *grantRecorder) markBusy() {
	if recording := &r.table.shared.grants; !r.isBusy {
		r.isBusy, recording.busyRecorders = true, append(recording.busyRecorders, r)
	}
}

// ObserveStart implements locktable.GrantObserver.
func (r *grantRecorder) ObserveStart(index lockstore.LockSlot) {
	record := grantlog.Record{HasStart: true, GrantedAt: r.table.shared.grants.wallTime}
	r.describeGrant(&record, index)
	r.appendEvent(&record)
}

// ObserveEnd implements locktable.GrantObserver.
func (r *grantRecorder) ObserveEnd(index lockstore.LockSlot, cause meridianv1.EndCause) {
	t := r.table
	record := grantlog.Record{
		Token: int64(t.Locks.Get(index).Token), EndRevision: int64(t.Revision), EndCause: cause,
		GrantedAt: r.open.block.StartedAtUs, EndedAt: t.shared.grants.wallTime,
	}
	if record.Token > r.open.block.After {
		record.Name = t.GetLockName(index)
	} else {
		r.describeGrant(&record, index)
		record.GrantedAt = r.estimateStart(index)
	}
	r.appendEvent(&record)
}

// describeGrant sets texts that the next call overwrites.
func (r *grantRecorder) describeGrant(record *grantlog.Record, index lockstore.LockSlot) {
	t := r.table
	granted := t.Locks.Get(index)
	holder := t.Sessions.Get(granted.Holder)
	r.identity = lockstore.AppendBytes(r.identity[:0], t.Cells.Pages, holder.IdentityName)
	r.label = lockstore.AppendBytes(r.label[:0], t.Cells.Pages, holder.Label)
	record.Token, record.Mode, record.Slot = int64(granted.Token), granted.Mode, granted.Slot
	record.Name, record.Identity, record.Label = t.GetLockName(index), r.identity, r.label
}

// estimateStart undoes the allowance for drift in the table's age.
func (r *grantRecorder) estimateStart(index lockstore.LockSlot) int64 {
	t := r.table
	return t.shared.grants.wallTime - t.getContext().Drift.AddMargin(t.Locks.Get(index).StartAge.GetTimeUntil(t.Age)).Microseconds()
}

func (r *grantRecorder) appendEvent(record *grantlog.Record) {
	context, block := r.table.getContext(), r.open.block
	block.Records = grantlog.AppendRecord(block.Records, grantlog.GetBase(block), record)
	if r.openedAt == 0 {
		r.openedAt = context.Now
		r.markBusy()
	}
	if len(block.Records) >= grantlog.MaxBlockSize {
		r.table.shared.grants.hasFullBlock = true
	}
}

// closeBlock ends the open block at the table's revision.
func (r *grantRecorder) closeBlock() {
	t, pending := r.table, r.open
	recording, block := &t.shared.grants, pending.block
	block.Last, block.EndedAtUs, pending.lastIndex = max(int64(t.Revision), block.After), recording.wallTime, recording.lastIndex
	if t.tracker != nil {
		pending.dependency = t.tracker.changedIndex
	}
	next := &peerpb.GrantBlock{After: block.Last, StartedAtUs: block.EndedAtUs, GapCause: meridianv1.GapCause_GAP_CAUSE_NOT_REPLICATED}
	if block.Last == block.After {
		next.StartedAtUs, next.GapCause = block.StartedAtUs, block.GapCause
	}
	if len(block.Records) > 64<<10 {
		next.Records = make([]byte, 0, len(block.Records)+len(block.Records)/8) // Growing it would copy megabytes during a request.
	}
	r.open, r.openedAt = pendingBlock{block: next}, 0
	if recording.pendingSize > maxPendingGrantSize && r.closedSize > maxPendingGrantSize/max(len(recording.busyRecorders), 1) {
		pending.block, pending.heldRecords = &peerpb.GrantBlock{After: block.Last, Last: block.Last}, nil
		recording.startedRecordings = append(recording.startedRecordings, StartedRecording{t.Namespace.Name, r.settings, block.Last})
	}
	r.closed, recording.pendingSize = append(r.closed, pending), recording.pendingSize+pending.getSize()
	r.closedSize, r.closedAt = r.closedSize+pending.getSize(), recording.wallTime
	r.markBusy()
}

// closeGrantBlock does nothing unless the table has a history, and revisions in no closed block.
func (t *Table) closeGrantBlock() {
	if t.recorder != nil && int64(t.Revision) > t.recorder.open.block.After {
		t.recorder.closeBlock()
	}
}

// isServed reports whether the events of pending precede any takeover, and outlast it if they concern the secondary.
func (r *grantRecorder) isServed(pending *pendingBlock) bool {
	t := r.table
	if t.tracker != nil && min(pending.dependency, t.tracker.changedIndex) > t.tracker.releasedIndex { // Guard GRANTS_AWAIT_SECONDARY.
		return false
	}
	return t.Namespace.SuspendedGroup == "" && pending.lastIndex <= t.shared.grants.leasedIndexes[t.Namespace.Policy] // Guard GRANTS_AWAIT_LEASE.
}

func (r *grantRecorder) releaseBlocks(isFinal func(*pendingBlock) bool) {
	recording, count := &r.table.shared.grants, 0
	for ; count < len(r.closed) && isFinal(&r.closed[count]); count++ {
		pending := &r.closed[count]
		recording.finalWrites = append(recording.finalWrites, r.buildWrite(pending))
		r.finalRevision, r.closedSize = pending.block.Last, r.closedSize-pending.getSize()
	}
	recording.uncountSpills(r.closed[:count])
	r.closed = slices.Delete(r.closed, 0, count)
}

// scanHeldGrants records grants whose starts no replica may have, and returns what is left of budget.
func (r *grantRecorder) scanHeldGrants(budget int) int {
	t := r.table
	end := min(r.nextSlot+lockstore.LockSlot(budget), t.Locks.GetCapacity())
	t.refreshAge()
	for index, granted := range t.Locks.Iterate(r.nextSlot, end) {
		if granted.Holder != 0 && int64(granted.Token) <= r.firstRevision {
			record := grantlog.Record{GrantedAt: r.estimateStart(index)}
			r.describeGrant(&record, index)
			r.open.heldRecords = grantlog.AppendRecord(r.open.heldRecords, grantlog.Base{}, &record)
		}
	}
	budget -= int(end-min(r.nextSlot, end)) + 1
	r.nextSlot, r.isScanning = end, end < t.Locks.GetCapacity()
	r.closeBlock()
	return budget
}

// RestartGrantScans follows the loss of the archive.
func (s *State) RestartGrantScans() {
	for _, table := range s.tables {
		if r := table.recorder; r != nil {
			r.restartScan()
			s.grants.startedRecordings = append(s.grants.startedRecordings, StartedRecording{table.Namespace.Name, r.settings, r.finalRevision})
		}
	}
}

// RestartGrantScan follows the loss of a final block of the history id.
func (s *State) RestartGrantScan(id grantlog.HistoryID) {
	if table := s.tablesByName[id.Namespace]; table != nil && table.recorder != nil && grantlog.NewHistoryID(id.Namespace, table.recorder.settings) == id {
		table.recorder.restartScan()
	}
}

func (r *grantRecorder) restartScan() {
	r.firstRevision, r.nextSlot, r.isScanning = r.finalRevision, 0, true
	r.markBusy()
}

func (r *grantRecorder) isBlockDue(now clock.Instant) bool {
	if slices.ContainsFunc(r.reads, func(read *HistoryRead) bool { return read.revision > r.open.block.After }) {
		return len(r.open.block.Records) < grantlog.MinSegmentSize || now.Sub(r.openedAt) >= awaitedBlockDuration
	}
	return r.openedAt != 0 && now.Sub(r.openedAt) >= blockDuration
}

// TickGrantRecorders closes the blocks that are due.
func (s *State) TickGrantRecorders(context *Context) {
	s.context = context
	budget := heldScanBudget
	for _, r := range s.grants.busyRecorders {
		if r.isScanning && budget > 0 {
			budget = r.scanHeldGrants(budget)
		}
		if r.table.recorder == r && r.isBlockDue(context.Now) {
			r.closeBlock()
		}
	}
}

// CloseIdleBlocks lets some of the histories without recent events record that. A later gap then does not start at their last event.
func (s *State) CloseIdleBlocks() {
	recording := &s.grants
	for range min(len(recording.idleScanQueue), idleScanBudget) {
		r := recording.idleScanQueue[0]
		t := r.table
		if recording.idleScanQueue[0], recording.idleScanQueue = nil, recording.idleScanQueue[1:]; t.recorder != r {
			continue
		}
		recording.idleScanQueue = append(recording.idleScanQueue, r)
		// Another group may be granting the locks of a frozen table. Guard IDLE_NEEDS_OWNERSHIP.
		isServing := !t.IsFrozen() && r.isServed(&pendingBlock{lastIndex: recording.lastIndex})
		if !r.isBusy && isServing && max(recording.wallTime-r.closedAt, r.closedAt-recording.wallTime) >= minIdleDuration.Microseconds() {
			r.open.block.IdleUntilUs = recording.wallTime
			r.closeBlock()
		}
	}
}

// GrantWork is what the archive has to do. Reads follow Writes.
type GrantWork struct {
	Writes []grantlog.Write
	// Spills are not final. Each is followed by a write with its Spill and without records, unless its block is discarded.
	// One from a snapshot has no records either.
	Spills  []grantlog.Write
	Reads   []*HistoryRead
	Started []StartedRecording
}

// HasGrantWork is false if TakeGrantWork and TickGrantRecorders have nothing to do.
func (s *State) HasGrantWork() bool { return len(s.grants.busyRecorders)+len(s.grants.finalWrites) > 0 }

// TakeGrantWork returns the blocks that are final while the log has committed commitIndex, and the reads that need no other.
func (s *State) TakeGrantWork(context *Context, commitIndex uint64) (work GrantWork) {
	recording := &s.grants
	recording.hasReads = false
	recording.busyRecorders = slices.DeleteFunc(recording.busyRecorders, func(r *grantRecorder) bool {
		r.releaseBlocks(func(pending *pendingBlock) bool {
			return pending.lastIndex <= commitIndex && r.isServed(pending) // Guard GRANTS_AWAIT_COMMIT.
		})
		work.Reads = r.takeReadyReads(context, work.Reads)
		recording.hasReads = recording.hasReads || len(r.reads) > 0
		r.isBusy = r.openedAt != 0 || r.isScanning || len(r.closed)+len(r.reads) > 0
		return !r.isBusy
	})
	for _, write := range recording.finalWrites {
		recording.pendingSize -= len(write.Block.Records) + len(write.HeldRecords)
	}
	work.Writes, work.Started, recording.finalWrites, recording.startedRecordings = recording.finalWrites, recording.startedRecordings, nil, nil
	work.Spills, recording.restoredSpills = recording.restoredSpills, nil
	work.Spills = append(work.Spills, recording.spillBlocks()...) // Guard GRANTS_SPILLED.
	return work
}
